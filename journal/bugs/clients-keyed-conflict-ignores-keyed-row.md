# A keyed transfer that lost its slot did not look for a keyed row

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Both the row and the transfer settled.

**Cause.** The search ran only after `guard_conflict`, but a new signature after `conflict` also has a later `read_height`.

**Fix.** Every further signature of a call searches from its first transaction's `read_height`.

**Test.** The second case of `keyed_payment_does_not_repeat_a_concurrent_row_of_another_lane` and
`test_keyed_payment_does_not_repeat_a_concurrent_keyed_row`.

**Cost.** One filtered history scan per new signature.
