# With 15 s blocks, a short offer had expired when it was signed

- **Found by** an independent, model-run test of the profile `k51`.
- **Cause.** Rust counted the validity of an offer or a draft from the last final block, which is up to 55 s old.
- **Fix.** It adds that block's age, and pads the retention within its last paid day. A file's draft still counts from that block.
- **Test.** `validity_of_a_draft_does_not_count_from_an_old_block`.
