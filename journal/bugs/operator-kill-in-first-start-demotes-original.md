# A kill in the first upgraded start lost the trust

Found by an independent, model-run test of the operator's tools.

**Symptom.** An original directory counted as a copy.

**Cause.** `format`, whose ctime proves an original, was replaced before the trust was stored.

**Fix.** The first commit replaces it, after its records are durable.

**Test.** `an_original_stays_trusted_if_its_first_start_ends_before_the_marker_is_stored`.

`tests/scenarios/test_interrupted_upgrade.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.

**Cost.** Not measured.
