# Concurrent runs of `pay` of two releases, or with a common key, paid one invoice twice

- **Found by** an independent, model-run test of the fix for [corrected amounts](broker-concurrent-corrected-amount-pays-twice.md), which had caused the first case. That release's drafts could not be signed either.
- **Cause.** A first row had a secondary id without its amount, and that of `1e56fed8` includes the amount. A reference's later rows had only the latter.
- **Fix.** [Locks](../invoice-locks.md) cover every row, and conflict with all ids of the earlier kind. Before block version 5, `pay` uses the earlier ids. A signer accepts either.
- **Cost.** Before version 5, concurrent runs with different keys and different amounts or spellings both pay, as in `1e56fed8`. Equal rows take a second round.
- **Test.** `run_and_a_row_of_the_previous_release_with_another_key_pay_an_invoice_once`, `draft_of_the_previous_release_is_signed_and_paid`, `files_that_share_a_paid_row_do_not_both_pay_another_amount`,
  `concurrent_files_that_share_keys_settle_only_rows_of_one_file`.
