# Each byte once, at the link's rate, and behind live traffic

**Problem.** Seven bugs at the limits had three causes in the downloader:

| Cause | Showed as |
|---|---|
| A replay fetched 16 single blocks at a time, in pieces of half a second each | 4 blocks/s behind a round trip of 3.8 s. Three returning nodes raised everyone's p99 from 2.6 s to 6 to 8.5 s |
| A hedge was a second whole download, and only items up to 2 MiB earned time | A large block arrived up to five times |
| An attempt never ended while its peer sent anything | A peer that alone claimed an item held a replay or the backfill for hours |

## Design

`sync/downloader.rs` has the rule for every job.

| Part | Choice | Rejected |
|---|---|---|
| Rate | Two delay-based windows: one for the node's downlink, and one per peer for its uplink. An item has several pieces in flight | The downlink's window alone: the most urgent item would put all of it on one peer's uplink. A limit in the serving node: a release that asks for 2 MiB gets them as one frame. Neither was built |
| Round trips | A replay uses the backfill's compressed runs, of up to 32 blocks, and requests four proofs at once. The first window grows with a path above 400 ms | More single blocks: a peer takes 16 requests, which is 17 blocks/s from four peers at the delay bound (computed) |
| Hedges | A hedge fetches one piece, which shows the peer's rate and the item's length. It takes over if it would finish in half of the time | A plausible length from the header's transaction count: a transaction has 200 bytes or 20 kB. Pieces of one item from several peers: invalid data would have no sender |
| Deadline | An attempt has 15 s, plus about a second per 16 KiB up to the item's usual length. Its peer is then no source for 30 s | A fixed timeout fails on slow links. Without the 30 s, the 20 failures that end the wait of `/v1/ready` would take five minutes |

The serving side is unchanged, so both directions work with `1e56fed8`. A node of that release that catches up still fills its peers' links.

**Wrong guesses.**

- A window first grew whenever half of it was *requested*. Short items reserve more than they bring, so it grew without a queue, and the next long item caused one of 833 ms. It now grows with the received bytes.
- A run that no peer delivered was split into its first block and the rest. A stalling peer then delivered one block per timeout, which passed the probe's check of the pace. It is now split into single blocks.
- With the new downloader alone, the node behind 1.9 s reached the height of its peers' first statuses after 20 s, and finalized after 43 s. The engine had dropped the gossip that arrived while it was over 192 heights behind, so sync needed three more round trips.

## Loss

The first version took a response's delay for a queue, and [collapsed under loss](bugs/shares-sync-collapses-under-packet-loss.md). The worst p99 when three nodes return, from 2.6 s, one figure per run:

| Queueing delay from | A peer's window | p99 (s) |
|---|---|---|
| Responses | 64 kB, times 1.7 per round | 2.8 to 3.1 in six runs, and 3.9 |
| Packets | The same | 3.3, 3.5, 3.5, and 5.0 at a load of 576 |
| Packets (kept) | 64 kB, times 1.3 | 2.9, 2.9, 3.0, 3.1, 3.1, 3.3 |
| Packets | 24 kB, times 1.3 | 3.2, 3.3, 3.3, 3.3 |
| Packets, with a short queue counted three times instead of twice | 64 kB, times 1.3 | 3.0, 3.1 |

## Results

Real processes of a development build, on one 32-core machine with a load average of 40 to 370. "Before" is from the independent tests' runs of `1e56fed8`. Each figure is one run.

| Case | Required | Before | After |
|---|---|---|---|
| 3 of 12 nodes return, and the others have 25 Mbit/s: the worst p99 per 5 s, from 2.6 s | At most 0.5 s more | 6.2 to 8.5 s | 2.9, 2.9 s at a load below 80; 3.0, 3.1, 3.1, 3.3 s above |
| A node is down for 55 s behind a delay of 1.9 s: the time until it finalizes | 30 s | Over 170 s | 28 s; earlier versions 27 to 32 s |
| The same, until its tip is level | | | 20 and 24 s |
| 21.6 MB in large blocks at 25 Mbit/s | | 38 to 46 MB, 13 to 15 s | 9.2 and 9.4 MB, 3.7 and 3.9 s |
| A paused node holds 21.6 MB as committed | | 24 MB | 3.2 MB |
| 400,000 transfers without a cap, alternating with the previous build | | 103 MB; 3.0, 2.6, 3.2 s | 50 MB; 3.4, 3.2, 2.9 s |

Both requirements hold with little margin, and not on a very busy machine: one run had 0.7 s more p99, and one took 32 s. The last four rows precede the changes under "Loss". The 28 s are seven round trips: two for the link, one each for the status, the proofs and the blocks, and two until the node has fresh reports and a final block. A block that the gossip has missed costs one more.

On the tests' virtual clock, the replay of 1,490 blocks takes 1.3 s instead of 9.7 s. One faulty peer adds at most 4.5 s to a job, and six add 22 s, against 4.9 and 18 s before.
