# Gossip in a burst, with a region down

## Problem

On 800 nodes, the median payment of such a burst spent 294 ms to reach the leader, 181 for the header, 136 for the payload and 431 for the prepare quorum. Direct links need at most 139 ms for each of three steps.
Nodes also received 1.33 copies of each payment. A few dozen local processes have almost no relays, so they show little of this.

## Method

The `propagation` example got a model of each node's threads, a tenth of nodes that are 2.5 times slower, a busy origin, and the silent loss of a region. I chose its constants once, from [the table of 800 nodes](time-breakdown.md).
With 200 nodes it then gave 130 / 205 ms for the header at 50% / 90% of the nodes, 260 / 385 for the payload and 705 for the certificate. The real figures were 181 / 228, 274 / 394 and 711.
Leaders now propose at their certificate; `--proposal-delay-ms 450 --excess --max-block-transactions 20000` approximates the workload of earlier entries.

    cargo run --release -p nilvara-network --example propagation -- --nodes 128 --cpu-factor 1 --loss-share 0.002 --megabits 250 \
        --transaction-rate 10000 --burst-rate 30000 --busiest-share 0.2 --warm-up-seconds 3 --seconds 4 --burst-seconds 4 \
        --drain-seconds 2 --fault region --fault-second 1 --set transaction_cache_bytes=50000000 --seed 2

The loss is below 0.5% because the transport's parity hides most of it. The model has no payload notices, compression or QUIC.

## Changes

| | Cause | Change |
|---|---|---|
| **Leads** | One late flush started a trial, and one repair a change of parent. Each costs a second of duplicates | A moving average of each peer's lead, from announcements before *and after* the push. A parent that still pushes survives a repair |
| **Silence** | The transport reports a dead peer after 8 s. Each tree moved only after an announcement, 150 ms and a pull | A peer that owes an acknowledgement and has sent nothing for 200 ms is silent. Its trees move to their earliest announcer, its signers get other parents, and its open requests are repeated |
| **Prepares** | A prepare waited for a cycle at each hop, and for a second one if the consensus thread missed the flush | They are delivered twice per cycle, and flushed at the first poll after their verification |
| **Keys** | They were flooded for two hops, and then cost a round trip | Each peer already tells whose prepares it needs pushed, so the keys take the paths of the leader's prepares. The wire format is unchanged |
| **Nearby fetch** | Neighbors lacked different transactions of the same chunks, and each waited for a peer with the whole chunk | A node also asks one nearby peer in advance, which answers from its incomplete chunk with transactions that it has verified |
| **Search** | In a run on VMs, 2 of 99 origins had no peer in their region, and one of them was the busiest broker's: 204 ms to its own region instead of 20 | Distant peers within a factor of 1.5 had all counted as nearby, and a search spent most of its 32 rounds waiting for one dial. It now goes on, with four dials at a time |

Simulated with switches that were not committed, one change at a time, for seeds 2, 3 and 4. Times are in ms, until 90% of the live nodes have the item. A run has only 7 or 8 blocks, so about 20 ms of their means are noise.

| Change | Transaction, p99 | A prepare, p50 | Payload, mean | Certificate, mean | Submission to certificate, p99 | Copies | Mbit/s |
|---|---|---|---|---|---|---|---|
| None | 565, 490, 835 | 230, 225, 235 | 310, 302, 353 | 582, 591, 663 | 1,640, 1,655, 2,025 | 1.49 | 74 |
| Leads | 585, 540, 785 | 225, 225, 235 | 322, 315, 329 | 606, 641, 635 | 1,620, 1,655, 1,845 | **1.18** | **59** |
| Silence | 515, 470, 685 | 225, 230, 235 | 304, 298, 302 | 563, 606, 625 | 1,650, 1,550, 1,785 | 1.52 | 75 |
| Prepares | 520, 470, 775 | **210, 210, 215** | 304, 284, 319 | 559, 552, 597 | 1,565, 1,540, 1,770 | 1.50 | 74 |
| Keys | 505, 500, 710 | 225, 230, 235 | **278, 268, 300** | 559, 561, 612 | 1,485, 1,605, 1,830 | 1.50 | 74 |
| Nearby fetch | 490, 485, 730 | 225, 225, 235 | 298, 289, 302 | 577, 573, 616 | 1,545, 1,580, 1,810 | 1.49 | 74 |
| Search | **460, 440, 450** | 225, 230, 230 | 281, 299, 313 | 560, 585, 606 | 1,495, 1,605, 1,810 | 1.54 | 77 |
| **All** | 560, 560, 505 | 205, 205, 210 | 264, 256, 264 | 524, 508, 551 | 1,435, 1,415, 1,565 | 1.20 | 62 |

Leads save bytes and no time: the duplicates had hidden some late pushes. The gain of the nearby fetch is near the noise. Without the leads, silence has no backup parents, so its row understates it.

| Further simulations, before and after | Certificate, mean | Mbit/s |
|---|---|---|
| 800 nodes at 1,500/s, `--cpu-factor 1.5`, a region lost, one seed | 632, 527 | 8.3, 8.9 |
| 128 nodes at 4,000/s, 0.5% loss, a quarter withholds, two seeds | 581, 517; 566, 502 | 13.8, 12.8 |
| The same load on links of 25 Mbit/s, one seed | 443, 399 | 12.2, 11.0 |

### Real processes

56 nodes on 12 cores of a shared Xeon, whose load average was 60 to 130. One binary with the switches, in turn, three times. Histories were not checked.

    scripts/measure_latency.py BINARY region-killed --nodes 56 --rate 1500 --seconds 34 --loss 0.5% --account-count 50000 --no-history

| | p99 (s) | Proposal to certificate (ms) | The same with the region down | Copies | Cores per node |
|---|---|---|---|---|---|
| None | 3.46, 3.21, 3.32 | 277, 237, 234 | 349, 349, 339 | 1.12, 1.13, 1.13 | 0.135, 0.137, 0.147 |
| All | 3.28, 3.08, 3.26 | 238, 221, 223 | 319, 324, 355 | 1.05, 1.05, 1.04 | 0.150, 0.149, 0.141 |

Only the prepares were also run alone, twice: from the 90th percentile's fsync to the median certificate took 52 and 54 ms instead of 56 and 75, for 0.01 to 0.03 of a core. They return to the long cycle while packets are scarce.

## Not adopted, and wrong guesses

- **Keys over three hops** completed payloads about as early as the leader's paths on 200 simulated nodes, but sent 633 instead of 305 kB/s of keys. Flooding sent 1,195 on 128 nodes.
- **Nine outbound peers, four of them nearby.** On 128 nodes on VMs, one run each, heights with a region down were 15 ms shorter, for 45% more packets. The p99s of four bursts were 3.92, 3.48, 3.84 and 3.39 s against 3.88, 3.70, 3.74 and 3.59. On 400 simulated nodes,
  ten peers gained 76 ms per height. But votes and blocks are flooded, so slow links would carry half as much again. It needs only settings.
- **Choosing distant peers by region** gains 5 to 15 ms by Dijkstra's algorithm on 800 nodes.
- **Waking the network thread for verified prepares** seemed to gain 14 ms in two real pairs. With one wake-up per batch, three pairs gave 59, 37 and 58 ms against 48, 52 and 49. Delivery at every poll gained nothing on real nodes either.
- **A repair after 80 instead of 150 ms** pulled a third more transactions, and left the payload's time unchanged.
- **Relaying before verification** would take the verifier out of each hop, but let anyone's forged transactions cross the network. Admission moved off the ledger's thread instead.
- **The send windows.** Real origins held payments for 300 to 700 ms, and I suspected the window of excess transactions. But 20 log lines of 128 nodes reported congestion, 18 of them with an overloaded network thread, and the simulation had no
  backlog even with a pausing uplink. Those origins were on the slowest VM. A longer filter for the delay samples changed nothing.

## What stands in the way

On 128 nodes on VMs, the header now reaches 90% of the farthest region after about 175 ms, against 139 ms for the link. The rest is two hops of 15 ms within regions.
The busiest origin still pushes to all its peers, at three times the mean node's rate. With simulated links of 110 Mbit/s that fills its uplink, and a height takes about 100 ms longer. Delegating to nearby peers would let one that withholds delay a large share of the payments.

## An open cost: floods of large batches

`scripts/measure_spam.py BINARY large-batches --seconds 30 --quiet-seconds 10` has two modes on links of 25 Mbit/s. In the bad one, the downlinks of the two most distant nodes stay full, and the honest p99 reaches 7 to 18 s instead of about 4.
These changes make it more frequent. Four or five networks ran at once on 8 or 12 cores, at a load average near 200, so the counts are rough. The last two rows are unoptimized builds.

| Version | Runs above 7 s |
|---|---|
| All changes switched off | 3 of 9 |
| All on | 7 of 14 |
| All but the prepares and the search off for 10 s after links have had queues | **0 of 12** |
| The same, but a parent that still pushes always survives a repair | 6 of 12 |

So that rule for repairs is the suspect. The third row is not adopted, because it fails three simulated tests of congestion: normal transactions beside excess ones then have a p99 of 2.03 and 2.51 s against a limit of 2 s. I have not found why.

Three narrower gates on that rule, only for items over 1,024 bytes, pass those tests. But 8 of their 32 runs exceeded 7 s (unoptimized builds, no control), so the rule is not the only cause. `4e2b396a` had no such run in eight.
