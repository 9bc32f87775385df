# An edited draft made an unpaid invoice read as paid

- **Found by** an independent, model-run test with a dishonest preparer, who gave a row the keyless id of another invoice.
- **Cause.** A signer cannot tell that id from a key's. `pay` then blamed `from_height`, and a transfer reads only the status of the row's id. A preparer could also shorten one row's deadline unseen.
- **Fix.** `pay` names the cause and advises a key, with which it pays. A draft's unscheduled rows must have one deadline.
- **Open.** A transfer still refuses the invoice as paid. Confirming that by reference was not built, since a wrong absence would turn a refusal into a second payment.
- **Test.** `row_whose_id_another_payment_has_taken_is_paid_with_a_key`. `transfer_pays_an_invoice_whose_row_id_another_payment_has_taken` is an expected failure.
