# The report of a departed key split the proposal

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Two survivors offered different hashes for good, and the status showed no difference.
- **Cause.** A running node kept the pledge of a key that had left the validator set, while a restarted one refused it.
- **Fix.** A node drops the reports of keys in neither the current nor the next set. The status lists the reporters.
- **Cost.** None.
- **Test.** `the_report_of_a_key_that_has_left_the_table_is_dropped`.
