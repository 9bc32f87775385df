# Adjacent epoch proofs were never repaired

Found by an independent, model-run test of the operator's tools. A pruning node that had joined from a snapshot answered 500 for lost proofs, or stayed `syncing`.

**Cause.** Without the boundary's header, the repair of epoch N needed the proof of N + 1, and that of N + 1 needed N.

**Fix.** The repair verifies proofs from the last readable one until it reaches a boundary of the node's own history. It stores that proof first, and then the others.

**Test.** `adjacent_epoch_proofs_below_the_held_headers_are_repaired_only_from_the_own_history`.

**Cost.** The inner proofs of a gap are fetched twice. They rest on signatures alone, as they did when the node joined, so a quorum of leaked keys could
substitute one. The last table of the gap and all fetched blocks are still linked to the node's history by hashes.
