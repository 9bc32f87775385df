# Naming a block's transactions, and spreading cold blocks

All figures are simulated as in `journal/vote-gossip.md`, with a poll every 5 ms. A time is that until 99% of the honest
nodes have the whole payload, before signature checks and execution.

## Short ids against sequence ranges

    cargo run --release -p nilvara-network --example propagation -- --vote-rate 0 --blocks 3 \
        --set 'payload_encoding="sequence_ranges"' [--lanes-per-broker 1] [--conflict-share 0]

800 nodes, blocks of 8,000 transactions, grouped by lane, which is the best order for ranges. A short id has 5 bytes and a
range 9.

| Encoding | Lanes | Double spends | Keys, kB/s per node | Payload p50 | Copies |
|---|---|---|---|---|---|
| Short ids | 1 million | 0.1% | 205 | 460 ms | 1.007 |
| Ranges | 1 million | 0.1% | 359 | 660 ms | 1.161 |
| Ranges | 300 | 0.1% | 20 | 675 ms | 1.132 |
| Ranges | 300 | none | 21 | 350 ms | 1.005 |

**Choice: short ids.** Ranges win only with few lanes and no conflicts. A range names a slot, not a transaction, so each
double spend makes some nodes download a whole chunk, one round trip later. Anyone can cause that for one fee.

A short id of 40 bits is enough because the salt is the block hash, and a collision costs only one chunk. No index by short
id is kept: the receiver scans its cache from the newest entry, at one multiplication and one lookup each.

## Cold blocks

    ... --vote-rate 0 --transaction-rate 0 --blocks 1 --cold-transactions 60000 [--nodes 200] [--seed 2]

| Change, 200 nodes | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Roots and keys in one frame of 300 kB | 2,445 ms | | |
| Keys in segments, relayed at once | 1,795 ms | | |
| Initial request window 4 instead of 16 | 1,855 ms | 2,100 ms | |
| Window 32 | 1,995 ms | 2,195 ms | |
| Window 8 (kept) | 1,770 ms | 2,075 ms | 2,545 ms |
| No keys for a cold block (reverted) | 1,875 ms | 2,355 ms | |
| Three of six outbound peers nearby (kept) | 1,770 ms | 1,885 ms | 1,775 ms |

The single frame waited for TCP slow start at every hop.

A timeline then showed that the first chunk crossed regions only after 700 ms, behind keys that nobody could use. Dropping
those keys made it slower: they had been opening the windows of all links in parallel, which chunks can do only hop by hop.
So slow start is the limit, not bandwidth (10.8 MB takes 86 ms at 1 Gbit/s), and shorter round trips are what helps. Nearby
peers also took 15 to 20 ms off votes.

At 800 nodes the first version took 2,745 ms, and this one 2,035, 1,970 and 1,885 ms for three seeds; 2,045 ms with 25%
withholding. That is at the 2 s target, not under it, and it depends on the model's initial window of 32 kB.
