# A key that retired under `c5a38ba` still signs on the old network in two cases (open)

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** The lost nodes returned, a survivor ran its old configuration, and the same funds were final on both networks.

**Cause.** [The inference](bug-operator-retirement-of-c5a38ba-forgotten.md) skips a trusted original, although `retire` may have run in a copy.
It also misses a key that was replaced on the successor before the upgrade, because only configured keys get a `successor` record.

**Not attempted.** A wider inference would also [retire more live keys](bug-retire-same-name-successor-retires-live-key.md).

**Tests.** `a_key_that_retired_in_a_copy_under_c5a38ba_is_retired_in_the_original` and
`a_key_that_ran_on_a_successor_only_under_c5a38ba_is_retired_in_an_empty_directory` are expected to fail.
