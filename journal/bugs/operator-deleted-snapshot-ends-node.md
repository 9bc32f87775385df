# A deleted snapshot file ended the running node

Found by an independent, model-run test of the operator's tools.

**Symptom and cause.** The node exited at its next snapshot, because deleting the oldest one failed with ENOENT, and any failed write
stops the store.

**Fix.** Every deletion of a snapshot, index run, segment or cache file succeeds if the file is gone already. It has no cost.

**Test.** `deleted_snapshots_and_index_runs_do_not_stop_the_store`.
