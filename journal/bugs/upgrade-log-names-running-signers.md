# The upgrade log named running signers as missing

Found on real processes by an independent, model-run test of the upgrade from `9b2e6f3`.

**Symptom.** With one of four signers on a copy and one down, `missing_signers` named all three others.

**Cause.** It listed the signers without a report, but a trusted disk reports only if the quorum needs copies.

**Fix.** Until then, the list omits the signers that take part in the agreement. The same run now names only the stopped signer.

**Test.** `a_signer_that_proposes_is_missing_only_if_its_report_is_required`.

**Cost.** None.
