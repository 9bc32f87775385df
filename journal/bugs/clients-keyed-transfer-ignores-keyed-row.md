# A keyed transfer signed again after a row with another key had paid it

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The outcomes were `final`, `guard_conflict`, `final`.

**Cause.** After `guard_conflict`, a keyed call read only the reference's lane, but a keyed row is in its key's lane.

**Fix.** The call also searches by the lock, and fails on a match.

**Test.** `keyed_payment_does_not_repeat_a_concurrent_row_of_another_lane`,
`test_keyed_payment_does_not_repeat_a_concurrent_keyed_row`.

**Cost.** One filtered history scan per new signature.

**Remains.** A keyed call that starts after a row with another key is final makes its own payment. Finding that row would
take a scan of the account's whole history in every call.
