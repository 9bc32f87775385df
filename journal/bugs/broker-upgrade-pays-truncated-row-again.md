# A row that `9d47542` had paid from a truncated file was paid again

- **Found by** an independent, model-run test of brokers' files. `INV-100`, cut from `INV-1002`, did not block the complete file after the upgrade.
- **Cause.** That release marked such a row by its fee, and nothing read the mark any more.
- **Fix.** A look-up by reference also probes each prefix of the reference in the blocks before version 4, and reports the marked transfers. `pay` refuses a row with the same amount, unless the file lists both. A new key in the index would be cheaper, but existing indexes lack it, and a pruning node cannot rebuild its own.
- **Cost.** One probe for each character of a query, only for accounts with plain transactions on an upgraded network. A node of `1e56fed8` does not report the mark.
- **Test.** `row_that_an_earlier_release_has_paid_from_a_truncated_file_is_refused`.
