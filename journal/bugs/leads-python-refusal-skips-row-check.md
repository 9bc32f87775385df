# Python's keyless transfer skipped the check of rows after any refusal

- **Found by** an independent, model-run reading of the SDKs, and reproduced against a scripted node.
- **Symptom.** If every node refused the look-up of the row with a non-retryable error, and answered a repetition with `from_height`, the call paid without knowing an earlier row.
- **Cause.** One set held the nodes without the history and those that had refused. The Rust SDK continues only after `history_unavailable`.
- **Fix.** So does Python. After any other refusal it sends nothing.
- **Cost.** None.
- **Test.** `test_keyless_transfer_omits_the_check_of_its_row_only_for_missing_history`.
