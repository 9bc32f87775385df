# A node installed another history's snapshot at its checkpoint's height

Found on real processes by an independent, model-run test of sync with a checkpoint.

**Symptom.** An empty node had the right checkpoint at height 80, and a near peer with a fork below it. It installed that peer's snapshot of
height 80, stayed `syncing`, and halted after a restart.

**Cause.** A snapshot at a boundary had its own proof, from any peer and by the keys of the closed epoch. Nothing compared it with that epoch's proof.

**Fix.** The verified epoch proof is the proof of a snapshot at its boundary, with or without a checkpoint.

**Test.** `a_snapshot_of_another_branch_at_the_height_of_the_checkpoint_is_not_installed`.

A review noted that the store still accepted such a snapshot, although sync can no longer deliver one. It now refuses it too:
`a_snapshot_of_another_branch_than_its_epoch_proof_is_refused`.

**Cost.** None. A directory that has already installed such a snapshot must be moved aside.

**Rerun on real nodes.** All three joiners stored the checkpoint's block. After a restart they had the honest peer's final height, but still
reported `syncing` when the run ended five seconds later.
