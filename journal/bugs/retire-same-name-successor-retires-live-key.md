# A successor of another network with the same name retires a live key

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** Two of four signers rehearsed a successor with their production keys and network name, and later restored production backups.
Both counted as retired, and finality stopped.

**Cause.** A regression: [the inferred retirement](operator-retirement-of-c5a38ba-forgotten.md) matched only the name and the timestamp.

**Fix.** `successor create` records in `key-state` which network has the block in the successor's name. A successor does not count if these
records lead from it, and from the node's network, to different first networks. The log names the file that causes an inferred retirement.

**Without that record.** A successor that `c5a38ba` or another operator has created counts [until a block refutes it](retire-upgrade-retires-live-key.md). Searching the chain for its block
was rejected without an implementation: the block can be uncommitted or belong to an intermediate successor, so its absence proves nothing.

**Tests.** `a_successor_with_a_recorded_lineage_retires_the_key_only_from_that_lineage`. For the open case,
`a_successor_of_another_network_with_the_same_name_retires_no_key` is expected to fail.

**Cost.** One small file for each successor.
