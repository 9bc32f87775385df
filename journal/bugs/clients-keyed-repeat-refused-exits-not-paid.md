# A repeated keyed transfer exited with 1 at a cut-off node

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The stale node refused the new signature for a missing balance or an old policy, although the key had paid.

**Cause.** Signing marked the run as the first attempt, so a refusal counted as "not paid".

**Fix.** With a key, a refusal is an unknown outcome. With a key or `--retry`, so is every failure but an invalid argument,
such as an unreadable key file.

**Test.** `refusal_of_a_keyed_transfer_is_an_unknown_outcome`, `retry_that_cannot_read_its_key_file_has_an_unknown_outcome`.

**Cost.** A keyed transfer that is truly refused exits with 3.
