# An index run that cannot be rebuilt stops all merges

**Found by** an independent, model-run test of the core, as a lead from reading. It was shown in a test of the store, not on real processes.

**Cause.** The maintenance of both indexes ended at its first error. A damaged run whose block is damaged too, and held by no peer, failed every pass.
Runs then accumulated, each with an open file, until the node would have run out of descriptors.

**Fix.** Each step of the maintenance is postponed by itself, and merges leave out damaged runs.

**Test.** `an_index_run_that_cannot_be_rebuilt_does_not_stop_other_merges` fails without the fix.

**Cost.** Up to seven runs per level stay unmerged below the damaged one until it is rebuilt.
