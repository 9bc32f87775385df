# A key replacement without `previous_key_file` looked complete

Found by an independent, model-run test of the operator's tools.

**Symptom.** The node was ready and `is_handover_pending` was false, which is the manual's condition for a completed handover. The old key still had 25% of the weight, and did not sign.

**Cause.** The field considered only a configured previous key.

**Fix.** It is also true while any other key of the data directory has weight and does not sign. The node stays ready, because it cannot tell this mistake from a lost key.

**Test.** `test_handover_stays_pending_without_previous_key_file`.

**Cost.** After the loss of a key, the field is true until that key's weight has aged out.
