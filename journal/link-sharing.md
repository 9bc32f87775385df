# Sharing full links: two priorities

## Problem

On 25 Mbit/s links, one funded spammer raised the honest p99 from 2.9 to 20 s. Congestion throttled every origin in proportion to its rate, each origin had one queue, and each link one window.

## Options

The node classifies each transaction as normal or excess, and the network only orders them. Simulated on 12 nodes: honest transfers take a third of the capacity, and spam of three times the capacity
enters at one node or at all. The figure is the p99 until every node has an honest transfer, from the start of the flood. It is 0.2 s without spam. One seed, and each row includes the earlier ones unless it says otherwise.

| Design | Links | One spamming node | All 12 |
|---|---|---|---|
| One class | 5 Mbit/s | 11.2 s | 14.2 s |
| A queue and a release limit per class; excess leaves a quarter of each window free (dropped) | 5 Mbit/s | 2.6 s | 4.9 s |
| One class | 15 Mbit/s | Over 1% never arrived | The same |
| A window per class instead, tolerating 100 and 35 ms of queue | 15 Mbit/s | 2.1 s | 4.0 s |
| **The first window of excess is 32 kB instead of 128 kB** | 15 Mbit/s | 1.1 s | 1.4 s |

I expected the second window to be enough. A trace by second showed that the steady state was already near 1 s, and that the tail came from the first three seconds of the flood: eleven windows of 128 kB
are 0.75 s of such a link, and the queue that they built closed the normal windows too.

The reserved quarter was dropped because it shrinks with the window, which the flood controls. It also slowed the recovery from a sudden delay enough to fail `a_longer_path_is_not_taken_for_congestion`.

**Not built.** Normal transactions that bypass the window would fill the link of a slow peer, and delay its votes. A priority on the wire would let a hostile origin choose it.

## Costs and limits

- Normal transactions are throttled only while under a quarter of the last two seconds' gossip is excess. An overload of normal ones alone now builds queues of 100 ms instead of 35 ms.
- An announcement has no priority, so a node requests both classes in one order. The server answers normal requests first.
- A hostile origin that ignores its release limit is held back only by the windows of its peers. That was not simulated.

## A longer path is no congestion

A sudden delay of 1 s looks like a queue until the base delay jumps. The origins then kept their lowered limits, and the windows their old path factor for three pings. Now a jump of over 300 ms on most links
removes the limit and updates the factor. In that test, 33,581 of 36,000 transactions had arrived after 18 s. It requires 30,000, and the design with the reserved quarter reached 26,941.
