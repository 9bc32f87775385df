# The receipt of a block that a recovery had discarded verified

- **Found by** an independent, model-run test of the clients and connectors.
- **Symptom.** After a recovery from backups, the receipt of an omitted payment was valid against a fresh checkpoint.
- **Cause.** A checkpoint is the start of an epoch, so the replaced signers still certified blocks above the base.
- **Fix.** A checkpoint lists its epoch's confirmed recoveries with their bases. Both verifiers refuse a proof above a base that lacks that recovery. With only the genesis, or an older checkpoint, no verifier can know of the recovery.
- **Cost.** Two more requests per checkpoint. One with such a recovery has version 3, which earlier releases refuse.
- **Test.** `test_clients_continue_and_a_receipt_needs_the_confirmation`. `test_checkpoint_from_before_a_recovery_refuses_the_receipt_of_a_discarded_block` is expected to fail.
