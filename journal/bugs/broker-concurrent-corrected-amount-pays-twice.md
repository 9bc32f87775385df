# Concurrent runs paid an invoice with two amounts and two keys

- **Found by** an independent, model-run test of brokers' files. An export and its correction both exited with 0.
- **Cause.** The secondary id covered the amount and the exact reference, while the search that it protects covers every amount and ASCII copies.
- **Fix.** The first payment of a reference takes a lock id without the amount. Rows with that reference and other content follow after another look-up. [The options](../row-identity.md#corrected-amounts) explain why.
- **Cost.** A file with one reference and several amounts takes one more round. It needs block version 5, since [locks](../invoice-locks.md) have replaced that id.
- **Test.** `concurrent_runs_with_another_amount_or_spelling_pay_an_invoice_once`, `rows_that_share_a_lock_id_are_all_paid`.
