# A data directory of `af1f9fb` does not start (not fixed)

Found on real processes by an independent, model-run test of the storage.

**Symptom.** A node without weight joined under `af1f9fb`, and exited under `44f728f` with "the signing state is not in format 2" (2 of 2 runs).
Directories of `c5a38ba` and of four commits from `3c66df8` on started.

**Cause** (from reading). `5bbd508` added fields to the stored `VoteBasis`, and `split_vote_basis` does not decode the layout before it.

**Fix and test.** None, because no release wrote that layout.

**Cost.** Such a node needs an empty data directory, which counts as a restore.
