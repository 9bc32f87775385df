# A checkpoint disabled the replay

Found by an independent, model-run test of the operator's tools. A node that joined with `consensus.checkpoint` ignored `storage.replay_history`. By the
same rule, a signer just below its checkpoint waited for a snapshot above it, which never came if the network needed that signer.

Sync allowed a replay only once the checkpoint was stored. It also allows one once the epoch proofs lead to the checkpoint. The engine starts after the
replay has applied it.

An independent test of this fix found that an empty signer still waited, because it prefers a snapshot. It replays too once the peers' height has not
changed for 15 s plus four block intervals. In a running network the next snapshot arrives sooner than a replay of the whole history.

Test: `a_node_replays_to_its_checkpoint_if_configured_or_if_no_snapshot_contains_it`.

A review found that such a late engine did not get the stored tentative blocks. It does; that change has no test of its own.

No snapshot is written before the checkpoint, so a restart executes the stored blocks again. Leaked keys of an earlier epoch can make such a replay store a
branch that lacks the checkpoint. The node then reports none of it as final, and needs an empty directory.

**Cost.** Not measured.
