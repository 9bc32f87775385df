# Leaders on slow links

## Problem

With a quarter of 64 real nodes at 15 Mbit/s, the other nodes' clients had a p99 of 6.3 s, against 3.7 s without slow nodes. A slow node
should slow only itself.

Simulated links reproduced it in two of five seeds: 32 nodes, one region at 15 Mbit/s, and one burst of 12,000/s. I expected gossip trees
through slow nodes. The proposals showed two other causes:

1. Slow leaders in a row proposed nothing in time, and one height took 3.5 s.
2. Four slow leaders in a row won their heights, but with 4,000 to 7,000 transactions each, because gossip had not reached them. The next
   fast leader found 40,000 waiting.

## Options

| Option | Verdict |
|---|---|
| Skip a leader that has prepared neither the tip nor its parent | Written, and dropped unmeasured: it needs no message, but misses the second cause |
| A lagging leader stays silent | Not built: each costs 0.5 s, and three in a row 3 s |
| It clears `is_signing` in its heartbeat | Not built: it still signs |
| It sets `is_lagging` in its heartbeat, and is skipped | Chosen |

A node lags for `2Δ` after its transactions arrived late while most of its links had a queue. Peers that only withhold cause no queue. A
change of the flag triggers a heartbeat.

| p99 of the other nodes' clients (s) | Before | After |
|---|---|---|
| Simulated, five seeds | 3.8, 4.6, 6.2, 6.3, 3.8 | 3.5, 3.5, 3.6, 4.2, 3.7 |
| 64 real nodes, one run | 6.3 | 3.7 |

"After" also has [fewer duplicates](overload.md#duplicates), which were not measured apart. The clients of the slow nodes gain little.

## The price

Abstaining honest leaders raise an attacker's share of the heights. So the flag counts only outside backoff, and while over two thirds of the
weight sign without it. A 25% attacker then has rank 0 at under 37.5% of the heights, as if those nodes were down.

A temporary patch made 10 of 24 simulated honest nodes lag throughout, which is the worst case. Three seeds of 300 s, with the delays of 800 nodes:

| Attack | p99 (s), none lags | Ten lag | Attacker's weight, ten lag |
|---|---|---|---|
| `combined`, ordinary delays | 10.2, 8.7, 10.5 | 10.3, 9.5, 11.6 | At most 25.2% |
| `censor`, chosen delays | 35.7, 32.1, 30.2 | 39.6, 28.1, 31.7 | At most 25.9% |

## What remains

If the quorum needs the slow nodes, nothing throttles the origins, whose peers are mostly fast. In [one simulated case](liveness-check.md), three of 12 honest
nodes have 4 Mbit/s and a quarter withholds. The slow nodes lacked up to 35,000 transactions of a block, and took up to 44 s to fetch them. Four seeds stalled for 87 to
110 s, against 164 to 180 s before these changes. Without load, the longest stall was 12 s. A limit on such payloads is untried.

## Abstaining although the quorum needs the slow nodes

With two of six nodes at 1 Mbit/s, the other four are just under a quorum, so the slow ones proposed. They proposed late, and up to 3,900 transactions that the limit of the fast nodes did not cover. Signers
prepared two blocks at most heights, and committed none. The flag now counts while over 60% of the weight signs without it, which raises a 25% attacker's share of the draws to at most 42%.

The longest stall in `simulate --nodes 6 --network links --delays ordinary --rate 1000 --duration 70s --fault '10s bandwidth 1Mbit 0-1'`, seeds 0 to 11, each row on top of the previous one:

| Rule | Median (s) | Worst (s) |
|---|---|---|
| Fixed timeouts | 14.5 | 35.9 |
| [Measured view timeouts](view-timeouts.md) | 15.9 | 29.6 |
| A leader replaces a block without a certificate by an empty one after `4Δ` | 14.8 | 29.2 |
| A lagging node uses the longest view timeouts (with a newer gossip) | 18.4 | 43.5 |
| **Abstaining at 60%** | 7.3 | 10.6 |
