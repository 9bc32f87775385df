# A wrong directory at the first start after `c5a38ba` made the original untrusted

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** Two of four signers upgraded with an empty directory, signed nothing, and returned to their originals. Finality did not resume.

**Cause.** An unsigned state took the marker if no other log had it, and `c5a38ba` leaves none in `key-state`.

**Fix.** An unsigned state on an untrusted disk never takes the marker.

**Test.** `an_original_stays_trusted_after_a_first_start_with_a_wrong_directory`.

**Cost.** None known.
