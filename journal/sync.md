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

## The rules of sync, in detail

Twice a second a node asks one peer for its stored height, and for its hash at the lower of their two heights. The engine
fetches recent blocks by itself. Sync starts if the peer is over 24 heights above the committed block, or if it is above that
block and the engine commits nothing for 3 s. A claim alone only causes requests: the node reports `syncing` once it has
verified a commit certificate above its own, and until it has caught up or no peer is ahead any more. If under half of the
peers are ahead, a lag of up to 24 heights counts for only 5 s without progress.

| Job | When | What it fetches |
|---|---|---|
| Replay | By default | Commit certificates with up to 128 headers each, then compressed runs of blocks |
| Snapshot | Half of the peers have pruned the next block, or offer an empty node their second snapshot or a later one; or five replays failed; or the history lacks `consensus.checkpoint` | The chain of epoch proofs, the headers above the stored block, then the newest certified snapshot |
| Backfill | The node is not behind, and an old block is missing or damaged | Up to 32 certified ranges at once, compressed, in [this order](../docs/storage.md#backfill) |
| Fork search | A peer has another hash at a common height | The first differing height, by bisection, and its certificate. If that is valid, the node [halts](../docs/protocol.md#f-final) |

Every byte is checked against a certified header before it is stored, so sync needs no rules of any block version. A peer
that sends anything else is penalized. Synced blocks have no `vote_risk` until a later block establishes one.

After 20 s without power in a burst, a region of 200 nodes needed about 17 s to catch up.

A node whose history lacks `consensus.checkpoint` runs no engine. It replays only after epoch proofs have led to that boundary, and only with
`storage.replay_history` or if no snapshot above the boundary exists. An empty node waits for one while the network advances.

A snapshot leaves a gap. So beside it, a node with a history tries to replay from any peer that claims its next block. Once that
delivers, the node drops the snapshot, and returns to it if the replay is not twice as fast as the network over 30 s.

A node installs a snapshot only if certified headers lead from its stored block to the snapshot, or to the next epoch boundary.
Peers keep them when they [prune](../docs/storage.md#pruning). If they start at another block, the node halts. If no peer has them, it stays
`syncing` and logs why: connect it to a node with older blocks, or start it with an empty data directory.

Items travel in pieces of 8 KiB to 2 MiB, [at the link's rate](sync-rate.md). A peer that a hedge has overtaken is asked last for five minutes. With a quarter of the
peers faulty, each [delays sync by under 5 s](sync-against-faulty-peers.md) in the tests' virtual time. A peer keeps serving a replaced snapshot until a minute after its last
request. The requests are Borsh values on the network's request channel, listed in
`crates/nilvara-core/src/sync/protocol.rs`.
