# A post reported success for a hold in another currency

**Found by** an independent, model-run test of receipts and instructions.

**Symptom.** A customer posted its own hold of a worthless token. `instruction post --asset USD` then exited with 0.

**Cause.** Only the command compared the currency, and only with an open hold. Rust's `post_hold`, `draft decide` and the gateway took none.

**Fix.** `post_hold` takes the asset, and compares it with the open hold or the settled leg. The gateway and `draft decide` take an `asset`, which stays optional for existing callers. The command prints the currency. Cost: `post_hold` has another signature.

**Test.** `a_post_fails_for_a_hold_in_another_currency_also_after_its_sender_has_posted_it`, `the_draft_of_a_post_needs_an_open_hold_in_its_currency`.
