# `cancel` missed the original of a mistyped id that arrived during its wait

Found by a model-run reading of the code, and reproduced on real processes.

**Symptom.** With a wrong digit in the sequence number, the no-op won a free slot, the payment settled, and the id read as cancelled.

**Cause.** The only search for a similar id preceded the wait.

**Fix.** The search is repeated after the no-op's outcome.

**Test.** `test_mistyped_id_whose_original_arrives_during_the_cancellation_is_refused`.

**Cost.** One more request.

**Remains.** An original that no node has received by then cannot be found. Only a checksum in the id could reveal that mistake.
`unsent_id_with_a_mistyped_sequence_number_does_not_read_as_cancelled` is expected to fail.
