# A key that retired under `c5a38ba` still signed on the old network in two cases

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** The lost nodes returned, a survivor ran its old configuration, and the same funds were final on both networks.

**Cause.** [The inference](operator-retirement-of-c5a38ba-forgotten.md) skipped a trusted original, although `retire` may have run in a copy.
It also missed a key that was replaced on the successor before the upgrade, because only configured keys got a `successor` record.

**Fix.** `key-state` records that a key has run with storage format 2, and the inference then applies at every start, on a trusted disk too.
A start on a successor writes the record for every key of its log.

**Tests.** `a_key_that_retired_in_a_copy_under_c5a38ba_is_retired_in_the_original`,
`a_key_that_ran_on_a_successor_only_under_c5a38ba_is_retired_in_an_empty_directory` and
`an_original_that_is_upgraded_before_its_successor_is_retired_at_every_later_start`.

**Cost.** For such a key, [a wrong inference](retire-same-name-successor-retires-live-key.md) needs only a restart, and no restore.

**A successor that is not upgraded yet.** Each start looks for successors of format 1 or 2 beside the key, the genesis file and the data directory, where
the manual creates them (`a_founder_of_a_successor_that_only_c5a38ba_has_run_is_retired_in_an_empty_directory`).
A retirement under `9b2e6f3` had never reached `key-state`, and now does when its directory is opened.

## Why no fix is possible

For a successor elsewhere: `retire` of `c5a38ba` changes only the data directory and writes a report to a path of the operator's choice. With an empty
or earlier directory, every file that the configuration leads to is the same as if the key had never retired, and the returning lost nodes know
nothing of it. A key that has only lost its disk must sign again. The changelog has the upgrade step, and
`a_retirement_of_c5a38ba_applies_before_its_log_or_the_successors_was_opened` is expected to fail.
