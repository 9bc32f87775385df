# A node below its checkpoint omits `is_after_confirmed_recovery`

- **Found by** a model's reading of the status without an engine.
- **Cause.** Only the engine read the chain's recoveries, and such a node starts none.
- **Fix.** It replays its stored blocks once, in an engine that it never polls.
- **Test.** `a_pending_payment_settles_and_its_receipt_needs_the_confirmation`.
