# A former key turns an original of `9b2e6f3` into a copy (open)

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** Two of four directories had their first start with a key that had once run in them. The upgrade then waited for every signer.

**Cause.** The store refuses only a key without a signing state in the log. Any commit then replaces the format file that proves the original.

**Not attempted**, for lack of time.

**Test.** `an_original_of_format_1_survives_a_start_with_its_former_key` is expected to fail.
