# A sender without an account was told that it cannot pay a fee of 0

Seen by an independent, model-run test.

**Symptom.** With an `operation_fee` of 0, the refusal read "the sender's native balance is 0 minor units, but this fee and its pending fees total 0".

**Cause.** A missing account and an unfunded fee shared one error.

**Fix.** `UnknownSender` says that the account is missing, and that any currency creates it.

**Test.** `network_without_fees_admits_every_existing_account`.

**Cost.** None. The API's code stays `unfunded_fee`.
