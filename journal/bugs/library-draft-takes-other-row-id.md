# An edited draft made an unpaid invoice read as paid

- **Found by** an independent, model-run test with a dishonest preparer, who gave a row the keyless id of another invoice.
- **Cause.** A signer cannot tell that id from a key's. `pay` then blamed `from_height`, and a transfer read only the status of the row's id. A preparer could also shorten one row's deadline unseen.
- **Fix.** `pay` names the cause and advises a key, with which it pays. A draft's unscheduled rows must have one deadline. If the paid id has other content, both SDKs read its transaction, and go on only if that pays another invoice. So no absence can turn a refusal into a payment.
- **Cost.** One request before such a refusal. A node without that block still refuses.
- **Tests.** `row_whose_id_another_payment_has_taken_is_paid_with_a_key`, and `transfer_pays_an_invoice_whose_row_id_another_payment_has_taken` in both SDKs.
