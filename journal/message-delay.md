# The delay of one message

## Problem

A transfer takes six to eight gossip delays in series. On 800 nodes one took about 0.3 s for a vote and 0.55 s for a transaction, although the longest link takes 0.125 s.

## Roofline

Computed with Dijkstra's algorithm on 800 nodes in four regions, with 15 ms within a region and 40 to 125 ms between two. Each cell is the mean over 40 origins of the time until 99% of the nodes have a message,
in ms, by the wait at each hop. The old intervals waited about 30 ms for votes and 50 ms or more for transactions.

| Graph | Peers | Mean hops | No wait | 15 ms | 30 ms | 50 ms | 15 ms, 25% silent |
|---|---|---|---|---|---|---|---|
| Direct links: the floor | 799 | 1.0 | 105 | 120 | 135 | 155 | 120 |
| Two hops through a grid whose rows lie within regions | 55 | 1.9 | 120 | 150 | 180 | 220 | 170 |
| Random, 12 dialed, 7 of them nearby | 24 | 2.5 | 133 | 178 | 223 | 283 | 181 |
| Random, 8 dialed, 4 nearby | 16 | 2.8 | 141 | 196 | 250 | 321 | 204 |
| **Random, 6 dialed, 3 nearby** (unchanged) | 12 | 3.1 | 143 | 204 | 264 | 344 | 221 |
| Random, 6 dialed, none chosen by distance | 12 | 3.6 | 158 | 226 | 292 | 377 | 258 |

So the graph costs 38 ms, and the waits cost 120 to 200 ms. A node pays per packet, and packets are peers divided by the interval. At the 600 writes per second of 12 peers and 20 ms, the grid could flush only every 92 ms,
which is a wait of about 50 ms: 220 ms instead of 204. It also needs an agreed membership, which anonymous links lack. Dedicated relays would each send every prepare to dozens of nodes, beyond 15 Mbit/s, and Ed25519
signatures do not aggregate. None of these was built. Blocks were already relayed before their execution.

## Changes

1. **One cycle of 20 ms** for votes and transactions, with a poll every 5 ms for blocks. Announcements of certificates wait for it. The old intervals return while packets are scarce.
2. **A full packet does not wait.** From 96 verified transactions on, the node flushes at its next poll, so a burst whose verification misses the cycle loses no further one. The verifier paces its batches from 50,000/s on
   instead of 20,000/s. At 30,000/s it could hold each hop for up to 100 ms (computed). Neither gain was measured alone.
3. **Trials.** A tree changed only if the parent was 150 ms late, and one lost packet moved it to a slower path for good. Now the former parent, or a peer that announces a cycle and a quarter earlier, pushes beside the parent for a second.
4. **Peers that have withheld** keys or a chunk are still asked, but not waited for.

Simulated with the `propagation` example, 0.5% loss and one seed. Times are until 99% of the honest nodes have an item, as p50 / p99 in ms. "Prepared" runs from a proposal to its certificate, over 6 to 12 blocks.

    cargo run --release -p nilvara-network --example propagation -- --nodes 120 --transaction-rate 1000 --seconds 10 --loss-share 0.005

| Nodes | Version | Vote | Transaction | Block | Payload | Prepared | Mbit/s |
|---|---|---|---|---|---|---|---|
| 120 | Before | 235 / 275 | 440 / 620 | 185 / 205 | 280 / 350 | 390 / 475 | 3.5 |
| 120 | After, at the old intervals | 240 / 275 | 485 / 665 | 170 / 185 | 310 / 335 | 430 / 490 | 3.6 |
| 120 | **After** | 205 / 235 | 250 / 450 | 170 / 185 | 255 / 305 | 350 / 390 | 4.0 |
| 120 | Cycles of 10 ms, without change 4 | 185 / 205 | 210 / 410 | 170 / 185 | 245 / 330 | 320 / 350 | 4.8 |
| 120, 25% silent | Before | 255 / 300 | 525 / 965 | 200 / 215 | 360 / 410 | 550 / 710 | 3.8 |
| | After | 225 / 260 | 295 / 795 | 185 / 210 | 300 / 455 | 490 / 690 | 4.1 |
| 120, 25% withhold | Before | 255 / 300 | 520 / 1,225 | 195 / 210 | 525 / 1,020 | 630 / 980 | 3.9 |
| | Without change 4 | 225 / 265 | 300 / 1,025 | 170 / 210 | 405 / 1,060 | 510 / 810 | 4.5 |
| | After | 225 / 265 | 295 / 1,000 | 170 / 185 | 355 / 990 | 490 / 835 | 4.5 |
| 800, at 300/s for 5 s | Before | 275 / 310 | 530 / 1,030 | 220 / 230 | 280 / 380 | 435 / 550 | 4.4 |
| | Without change 4 | 240 / 270 | 325 / 540 | 210 / 210 | 235 / 320 | 370 / 410 | 5.2 |

Nearly all of the gain is the cycle's. At the old intervals the other changes show none in this steady load, and transactions are 45 ms slower, which I did not trace. Trials remain because they replace the rule that moved
heartbeat trees on long links. On 800 nodes a vote is now at 2.3 times the floor, and 36 ms above the formula for this graph. Cycles of 10 ms would gain another 20 to 40 ms for twice the packets, which 0.25 of a core may not allow.
The simulation has no echoes, no LZ4 and no CPU time. A lost region was not simulated, only silent nodes in all regions.

**Wrong guesses.**

- I expected payloads to wait for their newest transactions. But a `min_transaction_age` of 50 or 100 ms left the payload at 245 to 250 ms, and only added its own wait. The rest is the request for the keys, which flooding
  would save for about 1.6 Mbit/s (computed).
- A fixed lead of 25 ms started trials on the noise of long cycles: 1.18 copies per transaction at the old intervals, and 1.16 to 1.23 on real nodes at 1.8 s per link.

The trials still cost about 6% of duplicates under loss, and none without. The simulated node needs 10 ms to verify transactions, so they miss one flush at each hop. A real node can be faster.

**Not measured: the cycle's CPU time on real nodes.** The machine had a load average of 50 to 250 on 32 cores, at which nodes count as congested and return to the long cycles. [An earlier comparison](network-cpu.md) gives about 57 µs
per write, so 300 more writes per second would cost 0.017 of a core (computed).

## A new origin on slow links

At 1.8 s per link, the first 20 s of a load took over 30 s. A tree formed by announce-and-pull, which is three trips per hop, and the first payloads needed a fetch.

| Option | Verdict |
|---|---|
| Flood until duplicates prune the tree | Not built: tenfold traffic for two trips, when the load starts |
| The origin pushes to all its peers | Kept. It covers the first hop of any node |
| A signer's heartbeats, which are announced to all peers, set the parent of its idle tree | Kept. It covers all hops, and follows changes of the network while the origin is idle |

An origin without weight still pays three trips per further hop, once. With `simulate --network links --nodes 12 --rate 0 --fault '5s delay 1750ms' --fault '80s load 4000' --duration 150s`, these two and the full mesh
below took p50 / p99 from 17.7 / 26.5 s to 16.5 / 19.6 s, and the longest stall from 15.2 to 6.7 s, under unchanged consensus rules.

On 12 real nodes at 4,000/s and 1.8 s, the first payloads of a load now lacked 0 to 17 transactions at the traced node, and needed no request. That machine's load spoiled the latencies: p99 was 28, 32 and 85 s at load averages of 70, 117
and 151. Executing 20,000 transfers took up to 1.5 s, and heartbeats, which have 200 ms of slack, were late. Three changes followed: a node's own heartbeat leaves at once, a long path keeps the short cycle,
and the delay estimates of such a path ignore 20 ms of jitter per further 400 ms of round trip.

With them, two further runs at a load average of 70 had a p99 of 16 to 19 s from the 20th second on, but still 36 s in the first ten. The trace showed a second cause, which the simulator's even origins hide. The busiest origin sends about
300 kB/s on each link, so its first window of 1.1 MB closed just before the first acknowledgement. The second full block had 10,301 transactions instead of 16,000, and lacked 60 at the traced nodes. Their fetch took 3.6 s, a rival appeared, and finality
stalled for 22 s. The first window of such a path is now 2.8 MB. A simulated test shows that the origin no longer waits, but **real nodes have not run with it**.

## The node that stayed `delay_exceeded`

In one of five runs of 12 nodes at a steady 1 s per link, 4.6% of the transfers stayed pending. I suspected a heartbeat tree with a needless second hop. The cause was the graph: six outbound links per node make 12 nodes
almost a full mesh, but not quite. Of 15 devnets of `9d47542`, one had a node with seven peers. At 1 s, exactly that node reported `delay_exceeded` and stayed at height 8 while the others reached 28: a third of
the weight was two hops, and so over 2 s, away. Its status was right.

Now up to 13 nodes form a full mesh, which has no more links than the mean node of a large network. A larger network with 1 s on every link really exceeds the delay bound.

## The first seconds of a load on slow links

A trace of real nodes showed the remaining cause. The send window had learned its base delay before the links became slow, and an idle link has no samples. So the first marks of the load showed a queue of 1.6 s,
every window closed, and the nodes counted as congested. A link without a sample for 10 s now forgets its base. Marks on idle links would do too, but failed the test of a starved node.

Twelve real nodes on four cores, side by side at `42cae46a`, on a VM without AVX-512 IFMA. Every history passed its check.

    scripts/measure_latency.py BINARY slow-links --seconds 45 --interval-seconds 15

| Version | p50 (s) | p99 (s) | p99 of the first 15 s |
|---|---|---|---|
| Before | 16.2, 15.0, 19.0 | 33.0, 23.8, 27.8 | 34.2, 24.3, 28.7 |
| After | 14.8, 13.8, 13.8 | 22.8, 16.5, 16.4 | 23.3, 16.3, 16.1 |

The first run's stall of 10.9 s is not traced. The target of 15 s is missed. A transfer needs 1.8 s to reach the leader and up to 3.8 s until its proposal, and the vote bound is met 9 to 10.6 s after that.
