# `cancel` missed the original of a mistyped id that arrived during its wait

Found by a model-run reading of the code, and reproduced on real processes.

**Symptom.** With a wrong digit in the sequence number, the no-op won a free slot, the payment settled, and the id read as cancelled.

**Cause.** The only search for a similar id preceded the wait.

**Fix.** The search is repeated after the no-op's outcome.

**Test.** `test_mistyped_id_whose_original_arrives_during_the_cancellation_is_refused`.

**Cost.** One more request.

**An original that no node has** is found in the journal by its digest, before anything is sent:
`journal_entry_reveals_a_mistyped_id_and_the_row_that_has_paid_it`, `test_journal_reveals_a_mistyped_sequence_number`.

## Why no fix is possible

Without the journal, only the transaction's bytes connect its digest with its sequence number. A mistyped id and the id of an unsent
transaction for that slot look the same. A checksum would [break deployed clients](../transaction-ids.md#mistyped-ids).
`unsent_id_with_a_mistyped_sequence_number_does_not_read_as_cancelled` is expected to fail.

A second model has checked this argument.
