# The block tree and the state per block

## Support

Adding a vote to every ancestor costs time in proportion to the unfinalized depth. Instead, a block of the best chain
stores the work outside its subtree, so a vote on the tip changes one counter. The fork choice runs again only from the
lowest fork whose side branch gained support. A randomized test compares both with their recursive definitions.

Measured with `cargo run --release -p nilvara-consensus --example vote_cost` on one core of a heavily loaded 32-core VM,
three alternating runs each, in nanoseconds:

| Hash map keys | New vote | Duplicate vote | Idle poll | Block of 801 votes by 800 miners |
|---|---|---|---|---|
| Hashed as a byte slice | 195, 223, 220 | 72, 77, 78 | 666, 711, 740 | 203,000 to 224,000 |
| Hashed as two integers | 148, 197, 205 | 34, 53, 52 | 311, 517, 531 | 149,000 to 224,000 |

The aim was 100 ns per new vote, which this misses. In a 10-node simulation, the integer keys cut the whole run by 12 to
29%. Comparing vote hashes by an integer prefix, together with grouping late votes by parent, cut it by 6 to 13%.

## State

Each block has its own immutable state, with the large parts shared. The alternative, one state at the final block and
a walk over the tentative ancestors, is quadratic in a stall, and needs a second code path for snapshots. Here a
snapshot is the encoding of one block's state, with zeros for the block's own hash, since the header commits to it.

Included votes are stored as the last eight bytes of their hashes. The first eight would be sorted already, but the
puzzle forces their leading bits to zero.

## Votes on losing branches

Validating a losing branch would make a block's validity depend on data that a syncing node never sees. An uncle header
only has to show that the vote was mined after a recent ancestor, at a work that the chain itself used. A lower work
would multiply rewards, and a higher one would raise the variance of the signer weights.

## Lost honest work

The chain cannot measure work that it never included, and timestamps do not reveal it once retargeting has adapted. A
long gap between certified heights is visible to every node alike, so the work in such a gap is assumed to be the
attacker's. This is conservative: a stall without any attacker can keep the old table until the gap leaves the window.

## Block version 3

The chain no longer grows without certificates, so the support counters and the estimate of lost work above are gone. A vote on an uncle
must meet the work of the ancestor at its height, which replaces the rule on the uncle's own `vote_work`. More than `C` votes of one height
are invalid, rather than weightless: one check then bounds weight, rewards and the stored fingerprints.

### Size

`9b2e6f3` kept 20,000 keys for each of 24 epochs, or 23 MB, and a 1% miner with single-use keys passed the 8 MiB of a response. Now the
closed epochs divide 65,536 entries of 36 bytes, and drop keys below 1/40,000. Two open epochs keep up to 8,192 keys each. A floor alone
was rejected: at 1/10,000 it allows 11.5 MB. The price is that only the 2,730 largest keys of an epoch earn weight.

| Encoded weights of 800 miners, 24 epochs | Bytes |
|---|---|
| With a 25% attacker whose keys have one vote each | 0.86 million |
| With keys just large enough to be kept | 2.49 million |

With every list at its limit, including `C` votes on each of 32 heights, the whole state has about 7 MB (computed).

### Time

`cargo run --release -p nilvara-consensus --example validation_cost`, one run of 6,000 blocks with 600 votes of 800 miners, on one core of an
overloaded 32-core VM. It excludes decoding and signatures.

| | Median | p99 |
|---|---|---|
| Validation | 0.21 ms | 3 ms |
| Assembly, on the leader only | 1 ms | 7 ms |

The p99 includes preemption, and the 1.3% of these blocks that hash a snapshot or build a table.

## Rules C1 to C4 in block version 4

1. A block carries `k` new votes on its *quorum block*: its grandparent if `2T ≤ Δ` and the parent has version 4, so that collecting votes delays no height, and otherwise its parent.
   Unless it starts an epoch, it also carries the parent's prepare certificate, which names its epoch. Any key may sign a block.
2. The *tip* is the highest prepared block that extends the committed one, then that with most votes, then the smallest hash. Miners complete the votes that its child needs, and then vote on the tip.
3. A block includes up to `C` late votes of the last 32 heights, also on *uncles*, the blocks that lost, and a chain at most `C` per height. Each earns a reward and weight.
   If `2T ≤ Δ`, none is on the parent's height, or a leader could use up the next quorum.
4. A miner stops at `C` votes on its tip.

A header at a snapshot height commits to the ledger and to all state that validation reads. The body hash covers signatures through their own hash, so [old blocks](../docs/storage.md#compaction) can drop them.
