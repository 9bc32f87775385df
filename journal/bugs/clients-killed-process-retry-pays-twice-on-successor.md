# The retry for a killed SDK process paid again on a successor

Found on real processes by an independent, model-run test of the clients on pruned nodes and successor networks.

**Symptom.** The retry succeeded with default options, and the recipient had twice the amount.

**Cause.** The check for payments of a replaced network read only journal entries. The `returned-*` records were read only for the current network.

**Fix.** For a retry, `find_foreign_entry` also reads the unlocked records of other networks. The outcome is unknown, not an
ambiguous retry, whose advice to count the payments in this network's history would lead to a second payment.

**Test.** `returned_record_of_the_predecessor_blocks_only_retries` and `test_file_of_the_predecessor_blocks_only_identical_payments`.

**Cost.** Two more directory listings per retry on a successor.
