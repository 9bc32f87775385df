# A configured reference rate let a key with a third finalize a second history

Found on real nodes by an independent, model-run test of the [fix for restored nodes](consensus-restore-stalls-above-60-percent.md), which caused it.

**Symptom.** 36% of the weight lost its disks while 27.5% was down. A key with 36.5% reported an old height, and the empty nodes resumed on 64% of the reports.
A payment that was final at a `signer_risk` of 7.9e-31 then read `unknown`.

**Cause.** With any value of `consensus.reference_hash_rate`, rule R2 ignored the large key, while outcomes stated a risk that covers it.

**Fix.** A reporting key with a third counts, whatever the setting.

**Test.** `reference_hash_rate_does_not_exempt_a_reporting_key_with_a_third`.

**Cost.** No setting ends the stall beside such a key: `a_restored_node_resumes_beside_an_honest_key_with_a_third` is expected to fail. The restored node
receives the same reports whether that key is honest or hides a certificate.
