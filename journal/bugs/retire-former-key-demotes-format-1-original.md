# A former key turned an original of `9b2e6f3` into a copy

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** Two of four directories had their first start with a key that had once run in them. The upgrade then waited for every signer.

**Cause.** The store refuses only a key without a signing state in the log. Any commit then replaces the format file that proves the original.

**Fix.** Before that commit, every other key of the log gets a mark with the mark's own inode and birth time, and the key's signing state.
It stands for the format file until the key has a marker.

**Test.** `an_original_of_format_1_survives_a_start_with_its_former_key`.

**Cost.** One file per former key.
