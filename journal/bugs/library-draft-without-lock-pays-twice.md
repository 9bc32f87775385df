# A signed draft paid an invoice again despite the locks

- **Found by** an independent, model-run test of [the locks](../invoice-locks.md).
- **Cause.** A long-lived row saw a transfer's shared lock only inside the window. And a signer accepted a draft whose preparer had removed its lock, or replaced it by an id of `1e56fed8`.
- **Fix.** A long-lived batch needs a retention of every id that it conflicts with. From block version 5 on, a signer requires the lock, except in a file's draft that lasts only 256 heights.
- **Cost.** A third retention per row of a file's draft. Other unsigned drafts of `1e56fed8` with a reference must be prepared again after the activation.
- **Test.** `retained_draft_yields_to_a_transfer_that_has_left_the_window`, `a_long_lived_lock_needs_a_retention_of_each_mode_that_it_conflicts_with`, `draft_of_the_previous_release_is_signed_and_paid`, `retained_draft_yields_to_a_row_that_has_left_the_window`.
