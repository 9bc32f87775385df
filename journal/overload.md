# Overload and the block size

Real runs on eight 2-core AMD EPYC (Zen 5) VMs with a million accounts, one run per figure, of 20 to 30 s each.
[Performance](../docs/performance.md) has the commands.

## Problem

At 80,000 single transfers/s, throughput fell from 71,000/s to 17,000/s within 20 s, with half of the CPU time idle. The
guess was a saturated ledger thread. The debug log showed something else: blocks first shrank from 135,000 transactions to
about 60,000 while clients were refused, and then came rival blocks of up to 356,000 that took 2 to 6 s to validate.

Clients and gossip had the same mempool limit. Once a node refuses one gossip transaction, the rest of that lane waits
behind a gap and fills its mempool, and only the origin can propose it. The verifier's queue was meant to refuse clients
first, but with fast signatures it never fills.

## Changes

| Version (each includes the previous) | Offered per second | Final per second |
|---|---|---|
| One limit of 128 MiB, blocks of 64 MiB | 80,000 single | 71,000, then 17,000 |
| Busy clients refused at half of a 256 MiB mempool, blocks of 24 MiB | 80,000 single | All, p99 13.2 s |
| | 150,000 single | 54,000 to 69,000 |
| | 900,000 batched | 167,000 |
| Also refused once a full block waits; gossip cache as large as the mempool | 900,000 batched | 185,000 to 233,000 |

The parts of each row were not measured separately. The last row fixes a second problem: batched transactions fill a
block at a fifth of the mempool, so several blocks' worth waited, about as much as the gossip cache held.

Only transactions that were executable on arrival count as congestion. Otherwise a few keys could throttle every
broker for free, with transactions behind a gap. A sender with under 64 KiB waiting is never throttled.

Admission is still bursty: each block frees room, clients refill it at once, and that gossip competes with the next block.
A batched overload therefore settles less than the highest steady load does. Pacing admission is untried.

## Three times the capacity

At 240,000 single transfers/s, throughput fell from 66,000 to 38,000/s within 30 s. Slow builds of full blocks caused
rivals. The first changes made refusals cheaper and earlier: a request over 64 KiB is refused undecoded during congestion,
and reordered lanes and many small senders count as congestion too. No figures remain of their own gain.

The runs below include them and a faster ledger and verifier, and send from a million accounts. One run of 50 s each,
with rates from the nodes' logs:

| Version | Final per second | Slowest node's validation |
|---|---|---|
| As described | 68,000, then 48,000 after 30 s | Up to 1.1 s |
| Blocks of 40 MiB | 77,000, then 54,000 | Up to 2.4 s |
| 24 MiB, and a hash table in the load generator | 74,000, then 73,000 | Up to 0.8 s |

**The decay in these runs was the load generator's.** It kept five million transactions in an ordered map under one lock, settled
only 20,000/s, fell 37 s behind its schedule, and after `--resend-timeout` sent transactions that were long final. The
nodes were then partly idle, and answered those resends from disk.

With `MIMALLOC_ALLOW_THP=2` the last row settled about 80,000/s, by the generator's progress lines. That is a tuning
option: its memory does not fit the budget at 4,000/s.

A full block of 135,000 transfers takes 1.7 s: 1 s for its votes, 0.1 s of queueing, 0.28 s to build, 0.1 s to rebuild from
short ids, and 0.24 s to execute.

### Gaps

Runs of 50 s were too short. In the first run of three minutes, throughput halved after 85 s, and 130,000 transactions still
waited after the load had ended. The cause was found by reading, and the fix confirms it:

1. A refused client moves to its next node, which reorders its lanes. Transactions behind a gap did not count as congestion,
   so they accumulated.
2. Above three quarters of the mempool, such transactions are refused. But the precheck judged each transaction of a request
   alone, so all but the first of a lane seemed to follow a gap. A long gap was then filled at one transaction per request.

The precheck now sees the whole request, and clients' gaps may fill an eighth of the mempool. The two were not measured
separately. The price: a few keys that fill that eighth force every client to submit each lane in order.

| One run each, on the same machines | Final per second in each minute | Slowest 10 s | Waiting afterwards |
|---|---|---|---|
| Before | 72,000, 56,000, 42,000 | 17,000/s | 130,000 |
| After | 86,000, 78,000, 75,000 | 66,000/s | 0 |

The remaining drop after the first minute was not traced, and no longer run was made.

### Attempts to raise the saturation point

Eight nodes pinned to two cores each of one 32-core VM, offered 240,000/s for 40 s, in alternating runs. That machine needed
about 25 µs per transfer, so the nodes used 1.9 cores, against 1.1 on the separate VMs.

| Version | Blocks of 24 MiB | Blocks of 48 MiB, twice the mempool |
|---|---|---|
| A block is reported valid after the mempool has recorded it | 68,800, 75,700, 79,900 | 69,900, 81,500, 76,300 |
| It is reported valid first (kept) | 75,800, 74,500, 79,500 | 75,900, 79,200, 73,400 |

Neither gains throughput where the CPU is the limit. The earlier report is kept because it lowered the median block delay
from the 0.6 s bucket to that of 0.5 s in all three runs of 24 MiB. Larger blocks raised the p99 from under 1 s to as much as 2 s.

## `max_payload_bytes` of `fast`

A block must hold 60,000 single transfers, which is 18.8 MB with the longest references, and 1.5 s of 200,000 batched
transfers/s, about 18 MB. At 64 MiB, a cold block of minimal transactions would have 524,000 signatures and take about
400 MB. 24 MiB allows 197,000: about 1.3 s of one core with AVX-512 IFMA and 3.4 s without (computed). The price is that
the block size, not the CPU, bounds throughput.

## `snapshot_interval` of `fast`

A restart replays the blocks since the last snapshot. At 200,000/s, 240 heights hold about 60 million transfers, or 18 s
at 0.3 µs each (computed), against a limit of 10 s. The interval became 90. A snapshot of a million accounts costs 0.33 s of
CPU time, so 0.004 of a core.

With a million senders the replay takes about 0.45 µs per transfer, and [pacing](snapshot-pacing.md) adds up to seven blocks. Restarts
under 200,000/s took 10.8 and 11.6 s, which misses the limit again. The guess was a cold disk, but three reader threads gave
13.6 s, and 11.5 s with a warm page cache. On one directory with 136 blocks to replay, one reader took 14.8 s, three 16.7 s,
and three with huge pages 16.6 s. Execution on one thread is the limit. About a tenth of the profile only removes tip differences
that a replay does not need. The interval is now 50. Three restarts at the worst height, with 54 blocks to replay, took 6.8,
8.8 and 9.5 s, so little slack remains at that load. Snapshots cost 0.004 of a core on 800 nodes, and a joining node has
less time to fetch one before its peers delete it.

## Overload of the links

Eight real nodes in four emulated regions, each capped at 10 Mbit/s, on one 32-core machine that other work kept at a load
average of 35 to 150. They settled 4,500 transfers/s with a p99 of 3.9 s. The best rate seen, with 5,500/s offered, was 5,070/s.
The rows offer 15,000/s for 60 or 70 s. Each includes the previous one, and each number is one run:

| Version | Outcomes per second at the clients | Longest stall |
|---|---|---|
| The network queues a burst, and the node ignores that | 18 | 98 s |
| The node refuses clients at a backlog of 5 s, does not gossip again meanwhile, and leaves unsent transactions out of its blocks | 1,950, 2,670, 2,890, 2,940 | 11 to 19 s |
| Origins pause at the first queue, and resume near their previous rate | 2,560, 3,020, 3,020, 3,820, 4,200 | 2 to 4 s |
| Clients are refused by the time that the queue needs to drain, not by its age | 3,280 | 4 s |

That is about 65% of the best rate, against a goal of 80%. The parts of the second row were not measured separately.

**The origin's rate.** The first controller lowered the rate by 36% a second while peers lagged, and then raised it by 55% a
second. It reached 4% and then twice the capacity, in cycles of about 20 s. At each peak the nodes held different transactions,
payloads took up to 4 s, and empty blocks won. Variants were compared in the simulator (`--network links`, 8 nodes at 10 Mbit/s,
10,000/s offered, one seed), where a steady load of 4,000/s fits:

| Lag threshold | Release during a lag | Final per second |
|---|---|---|
| 400 ms | The first controller | 2,240 |
| 400 ms | 5% | 3,260 |
| Any queue on half the links | 5% | 3,240 |
| 40 ms, with such queues (kept) | 5% | 4,290 |
| The same, without delegating transactions to one peer | 5% | 4,000 |
| 40 ms, with such queues | In proportion to the lag | 4,070, with a stall of 11 s |

With 24 simulated nodes at 25 Mbit/s, a burst's p99 fell from 10.7 and 9.1 s to 7.9 and 7.0 s. Uncapped links did not change,
with or without 1% or 10% loss. Larger networks were not compared.

**Admission.** With a limit on age, the node refused everything until its queue was empty. It then accepted all that the
clients had collected, for 5 s, and throughput fell to about 1,000/s for 20 s. The limit on drain time keeps the queue short. The
worst 10 s then settled 2,300/s, but the gain in the mean is within the spread of the runs. A burst at 15 Mbit/s kept its p99 of
8.3 to 8.4 s.

**Wrong guesses, not kept.** Leaders that take only transactions older than 1.5 s during congestion settled 2,510/s against
2,630. Refusing transactions behind a sequence gap after an overload gave 3,230 and 3,490/s against 3,280.

### Duplicates

The simulator reached a far higher share than real nodes, which received each transaction 1.26 times against its 1.07. A log of each
node's gossip per second showed why: congestion followed blocks, of which every node lacked thousands of transactions.

A leader leaves out its own transactions that are newer than its oldest unsent one. But the mempool admits a request of up to 4,096 a moment
*before* the network queues it, so all of a partly sent request counted as sent. It spread as chunks, again for each rival, and again as gossip.
The simulator submits 20 to 75 at a time, and so hid this. The limit now has a margin of 250 ms.

The eight real nodes above, at load averages of 100 to 650. They now settle all of 5,200/s. One run per row, each including the previous:

| Version | Outcomes per second | Copies |
|---|---|---|
| Before | 3,200 | 1.26 |
| For 10 s after congestion, keys are pushed over one hop and no request is hedged. A queued transaction that arrives by gossip leaves the queue | 3,240 | 1.28 |
| Parts of chunks enter the cache | 3,260 | 1.21 |
| The margin | 3,960; 5,100 in the last 30 s | 1.06 |

The second row gains in the simulator, where keys had arrived in six copies. With 24 nodes, 10 Mbit/s carried 3,630/s instead of 3,100/s, and a
burst's p99 at 25 Mbit/s fell from 6.6 and 7.1 s to 5.5 and 6.0 s.

Then 32 real nodes on 1-core VMs at 25 Mbit/s, whose clients share that link. Outcomes per second after the first 10 s, one run each:

| Version | 9,000 to 11,000/s offered | 26,000 to 30,000/s | Copies under the latter |
|---|---|---|---|
| As above | 7,700 | 7,700 | 1.17 |
| A large request's refusal waits 3 µs per byte | 8,400 | 8,200 | 1.17 |
| After congestion, a push may be 450 ms late instead of 150 ms | 9,100 | 7,500 | 1.16 |
| The origin's limit falls by 12% a second instead of 5% | 8,800 | 8,500 | 1.10 |

These differences are near the noise, and on the eight nodes the faster decay gave 3,780/s. The delayed refusal cut the refused transactions from 6.9 to 1.8 million. With the slower decay, the network
stayed congested for over half of the time, and some origins had a backlog of 79 s; with the faster one, 37 s.

The last interval of three overload runs is left out. The load generator's outcomes fell there, once to zero, while blocks kept their size. It downloads each block
from one node, over that node's full link. [The measurement](earlier-performance.md#links) therefore counts final transfers at a node.

**Not kept**, simulated with 24 nodes against 3,790/s: leaders that take only transactions older than 0.6 s (3,550), a threefold lag threshold (3,360),
no delegation (3,500), and releasing half during congestion (3,480).

## Recovery at b7add70

With the faster growth of an underused allowance, one run each on 64 real nodes: recovery from a minute at 5 Mbit/s fell from 40 to 30 s, and recovery from three times the
capacity rose from 43 to about 55 s. Whether that change caused either is unknown. In the second run, the steady clients settled only about 4,000/s for the first 30 s after
the overload, and then 7,500/s. Probably the nodes were still releasing what they had accepted from the other generator.
The guess that small requests bypass the limit was wrong: [the causes](bugs/network-k50-slow-recovery-after-overload.md) were found later. On 32 loopback nodes, the same load recovered within 40 s.

## Refusals and repeated announcements, in detail

Clients are refused first, so overload stops where it enters the network. Meanwhile a request over 64 KiB is refused without being decoded, unless it is binary, has at most 512 KiB and starts with a normal transaction. A leader leaves out the transactions that it has
not sent yet.

A node announces a client's transaction again if no block has included it for 5 s. Once a block with it has lost, a further
tentative block does not count. Time counts toward that only while
finality advances, nothing waits for the links, and the network thread is under 75% busy. All nodes together repeat at most
16,384 announcements per 5 s, and down to a sixteenth of that as their mempools grow.
