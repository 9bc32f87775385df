# A node was ready while its retired previous key had weight

Found by an independent, model-run test of the operator's tools.

**Symptom.** `/v1/ready` returned 200, although the retired `previous_key_file` had 20% of the weight and did not sign.

**Cause.** The status of a retired node reported only the weight of `key_file`.

**Fix.** `own_weight_share` sums both keys, so the existing readiness check fails.

**Test.** `the_status_has_the_weight_of_a_retired_previous_key`.

**Cost.** None.
