# `find` and statements omitted a rejected row of a final batch

- **Found by** an independent, model-run test of brokers' files. `find --reference` exited with 1 for it, and likewise for an expired scheduled row.
- **Cause.** A final batch's event listed only its settled transfers, and the search dropped resolutions without any.
- **Fix.** The sender's statement lists the event's `rejected_transfers`, after the other entries, so that no `AcctSvcrRef` changes. The search reports them, and ended instructions, in a `rejected` copy of the event, so that no reader takes them for final.
- **Cost.** An earlier range of a statement can gain such rows with the upgrade. A recipient's statement, and Python's `find_transfers`, still omit them.
- **Test.** `search_by_reference_lists_a_rejected_row_of_a_final_batch_and_an_expired_one`, and `statement_lists_the_settled_payments_of_a_batch_and_charges_its_fee_payer`, which had expected the omission.
