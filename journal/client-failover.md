# Client failover

## Problem

On 800 nodes, the minute in which a region lost power had [a p99 of 8.5 s](time-breakdown.md#what-stands-in-the-way), and the payments that needed no failover had 5.2 s.
`load` gave a broker consecutive nodes, which fail together. It took 3 to 4 s to leave them, and then sent a whole region to one node.
The SDKs were no model to copy: each group of payments waited for its own timeout, of 1 s beyond a wait of 0.75 s, plus 4 ms per payment. A group of 500 payments thus left a silent node after 3.75 s (computed).

## Options

| Option | Verdict |
|---|---|
| Send and watch every payment on two nodes | No added latency, but twice the requests and signature checks on every day without a failure |
| A shorter timeout | A new TLS connection to another continent takes three round trips, or 0.8 s, so it would abandon healthy nodes |
| **Hedged requests** | Chosen. The id makes a second submission safe, and the first request keeps running |

A request goes to the next node too once it is 0.5 s late, plus 0.4 ms per payment. Look-ups wait for 0.5 s instead of 0.75 s, so an acknowledged payment is watched on the next node at most 1 s after its own has gone silent.
The first call whose hedged request wins makes all other calls of that client hedge at once, so a busy client needs only 0.5 s.

Two rules keep a fast but useless node from winning every race against a slow one. A refusal does not end the race, unless it reports a halt. And a call's delay doubles with each hedged request that wins.
A hedged submission counts as possibly delivered, so no later refusal can make the call report that nothing was sent.

Plain transactions keep the timeouts, because a second node would get a lane out of order.

`load` takes its delay from the Rust SDK. It sends no look-ups, so its status request of every 0.5 s stands in for them, and it resends what the late node has acknowledged.
It also found a failed node's payments by scanning all pending ones under its one lock, for each of the 200 nodes. Each node now lists its own.

## Measurements

The question for separate machines: how much of the lost region's p99 does the rule remove? 32 nodes saturate one machine at this load, and then every request is late.

Real processes: 32 nodes of `8871661` on a 2-core VM each, in four regions with 0.5% loss. The load is 10,000 payments/s for 40 s, with a burst of 30,000/s. A region is paused 1 s into the burst, so it is silent.
Only `load` differs, and the two alternate on the same VMs and seeds. Nothing stayed pending, and every history passed.

| `load` | p99 (s) | Maximum (s) | Resends |
|---|---|---|---|
| Consecutive nodes, and timeouts | 6.22, 4.47, 5.39 | 6.88, 5.75, 6.31 | 52,351; 23,751; 45,541 |
| Nodes in different regions, and hedging | 3.65, 3.55, 3.85 | 3.99, 3.99, 4.76 | 16,937; 10,961; 13,115 |

We did not separate the placement's gain from the rule's in these runs. The placement also changes which brokers the region hits, which the resends show. The table below has the rule alone.
The load machine has no delay to any node, so a real client adds up to two round trips to its next node's region.
An earlier pair, with 7.29 and 4.05 s, is left out because the script stopped the devnet before the last outcomes.

On 800 nodes, the minute of the power loss went from 8.5 to [6.1 s](time-breakdown.md#the-third-table-b89b1c64), in one run each, with other VMs and other changes.

The SDKs themselves: eight real nodes on a shared VM at a load average of 110 to 165. One client with three nodes pays 300/s for 8 s, and its current node is paused after 4 s. Rust runs inside `nilvara gateway`. The builds alternate, and p50 is 2.3 s throughout.

| p99 (s) | Timeouts (`8871661`) | Hedged |
|---|---|---|
| Rust | 3.52, 3.50, 3.50 | 2.71, 2.82, 2.79 |
| Python | 3.48, 3.48, 3.50 | 3.13, 3.19, 3.08 |

A first series showed no difference. It always paused the same node, which was still catching up from the previous run, so the clients had already left it.

## A regression in long stalls

In the fault suite's `old-disks-third` on 32 nodes and one machine, finality stalls for 100 s, and `load` then fell 24 s behind its schedule, against 0.9 s before. From the code, nodes that are late again and again
passed their whole backlog to each other, under the tracker's lock. A transaction now leaves each late node at most once. That was a wrong guess: a later run still lagged 26.6 s, and the cause is unknown.
One run of `old-disks-most` at `3123b573`, on 32 nodes at 4,000/s and normal priority, passed at a load average of 83, and its progress lines showed no lag in a stall of 91 s.

## An overflow in Python

A model that read the code found that Python doubled its hedge delay after every hedge that won, also after one that another call's change of the node had started. Such a hedge always beats a long poll.
After 35 of them the timeout overflowed, and the waiting calls ended as unresolved. A cap would have hidden the cause. Now only a request that was overdue lengthens the delay, or marks its node as silent.
The fix follows `b89b1c64`, so the figures of that commit and the check scripts' runs lack it.

By reading, a halted node that answers later than the hedge is passed over, like one that is down. The call then reported the next node's outcome, until [the client remembered halts](current-answers.md#halts).
