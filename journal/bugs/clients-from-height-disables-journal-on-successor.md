# With `from_height`, a keyless retry paid again on a successor

Found on real processes by an independent, model-run test of the clients on pruned nodes and successor networks.

**Symptom.** The retry succeeded, and the recipient had twice the amount. Without `from_height`, the entry instead blocked every
transfer with its recipient and reference, in any amount.

**Cause.** One option waived two checks. Every wallet with keyed payments on a successor must set it, so it says nothing about a
journal entry. The check compared only file names.

**Fix.** The journal's check ignores `from_height`, and compares the saved transaction with the transfer. The outcome is unknown,
and the error names the file, whose deletion waives that one payment.

**Rejected.** Removing the entry when the error is reported: a retry loop would then pay on its second iteration.

**Test.** `entry_of_the_predecessor_blocks_only_identical_transfers_until_it_is_deleted` and
`test_file_of_the_predecessor_blocks_only_identical_payments`.

**Cost.** Each abandoned payment of a replaced network needs a manual step. Python raises `UnresolvedError` instead of `InvalidInputError`.
