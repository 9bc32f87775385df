# Sync

**Problem.** A node must catch up after a restart or a partition, or from an empty disk, from peers that may lie or
stall. At peak load the log grows by about 0.7 MB/s, so a day of history is 60 GB and replay alone cannot meet a
one-minute join.

| Option | Result |
|---|---|
| Feed old blocks through the engine, as if they were new | Not built. It verifies every transaction signature again (12 to 25 µs against about 2 µs to execute), and a lying peer can fill the block tree before any certificate shows the lie |
| Certificate first, then headers, then blocks | Chosen. One certificate check covers 128 blocks, each block is checked alone against a trusted header, and so blocks can come from many peers at once |
| Always start from a snapshot | Rejected. The skipped blocks hold the outcomes that the node's own broker is waiting for. Only an empty node prefers a snapshot |

**State root.** A Merkle trie costs a dozen hashes for each changed balance, in every block. Headers instead commit to
a flat snapshot every `snapshot_interval` heights. The cost is that no single balance has a proof, which receipts do not
need: they prove a transfer and its result.

**Claims are not trusted.** A peer's claimed height only triggers a request. Otherwise one lying peer could silence a signer.
[The state machine](sync-state-machine.md) has the current triggers.

**Test.** `crates/nilvara-core/src/sync/tests` alters each byte of each response in turn. The leader's signature is
not covered by the block hash, so sync verifies it separately; without that a peer could plant a block that every later
peer would refuse.

`storage.replay_history` keeps the full replay for audits.
