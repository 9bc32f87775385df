# Backpressure: a delay-based window for everything but consensus

## Problem

At 25 Mbit/s per node, a burst stopped finality until the limit was lifted. Priorities held only within one connection,
while twelve connections filled one queue at the node's link. Late pushes were then pulled again from other peers.

## Method

The real `Protocol` in the seeded simulation of `examples/propagation`. Each node has one unbounded FIFO queue per direction, with no
priorities, no transport congestion control and no compression. Leaders are honest and have no rivals, so it understates a collapse.
One seed per cell.

    cargo run --release -p nilvara-network --example propagation -- \
        --nodes 64 --megabits 25 --seconds 10 --burst-seconds 5 --drain-seconds 6

"After" includes the [byte savings](signature-gossip.md), which were not measured apart from the window. All figures on this page
precede the final [limit at the origin](overload.md).

| Case | Measure | Before | After |
|---|---|---|---|
| 25 Mbit/s, 5 s at 12,000/s | Vote to 99% of the nodes, p99 | 1.84 s | 0.60 s |
| | Submission to prepare certificate, p99 | 5.7 s | 4.0 s |
| A quarter at 15 Mbit/s, the same burst | The same, at the other nodes | Not within the run | 4.9 s; 2.5 and 3.7 s with other seeds |
| 56 nodes at 5 Mbit/s for 20 s, 4,000/s | Vote p50 | Not within the run | 0.74 s |
| | Proposal to prepare certificate, p50 | 17 s | 2.7 s |
| No limit, 0.5% loss | Submission to prepare certificate, p99 | 1.47 s | 1.54 s |

Real processes on one busy 32-core VM, in four regions, one run each:

| Case | Result |
|---|---|
| 16 nodes, four at 15 Mbit/s, a burst every 20 s | p99 5.0 s for the clients of the others, 7.7 s for all |
| 12 nodes, a minute at 10% loss | p99 3.9 s throughout |
| 12 nodes, a minute at 5 Mbit/s | One stall of 25 s; normal about 30 s after the end |

## Design

| Option | Verdict |
|---|---|
| A configured link rate and one scheduler per node | Not built: it needs a setting, and cannot see the peer's downlink |
| The transport's congestion window alone | Not built: it shrinks for consensus frames too, and the simulator would not run it |
| A window in `Protocol`, sized by one-way delay, that consensus frames bypass | Chosen |

A push that finds the window closed becomes an announcement. So a congested network turns into a pull mesh, in which each
item has one request at a time, and requests go to the peers that answer.

An origin has up to twelve children. When most windows are closed, it hands each transaction to one peer, which spreads it on
its own tree. Otherwise all twelve would pull the same oldest transactions from it.

## What went wrong

| Attempt | Symptom | Repair |
|---|---|---|
| Base delay as the minimum of 5 to 10 s | At 5 Mbit/s votes took 2.7 s at the median | I blamed a base that follows the standing queue, and let it jump only to a steady delay. That alone gave 2.0 s |
| "Steady" as a spread below a quarter of the increase | A queue of 2 s passed as a new route, and its delay read 0 | Two periods must agree within 15 ms, or 3% of the increase |
| Announcements bypass the window, because they are small | 60 kB in flight on a window of 6 kB | They may exceed it by 16 KiB, and are dropped beyond that. The block then brings the transaction |
| A peer drops the chunk requests that the requester's availability covers | The requester took them as overdue, and asked that peer nothing for 12 s. On real nodes, a stall of 94 s in a build with this fault | Both ends drop them |
| Timeouts assume a round trip of at most 400 ms | After one more second of delay on every link, gossip fell from 2,000 to about 120/s and stayed there | The limit follows the median peer, and a jump of the base restores the window. Recovery takes about 8 s |
| The mean wait as an average per item | An idle network reported lag for 8 s, because throttling left no items to average | An average over time |

While a payload downloads on a lagging node, gossip requests are limited to 32 per peer. At 10 Mbit/s and 12,000/s, that alone took the
median time to a prepare certificate from 4.1 to 2.1 s.

## The rules and the limits in wire version 5

| Stage | Rule |
|---|---|
| Send window | Keys, chunks and transactions wait for a window per peer, which shrinks above 100 ms of queueing delay, and for excess transactions above 35 ms. Consensus frames bypass it |
| Order | Chunks and keys, then normal transactions, then excess ones. Requested ones precede relayed ones, and those the node's own |
| Closed window | A transaction is announced instead of pushed. 16 KiB beyond the window, it reaches that peer from others or with its block |
| Duplicates | For 10 s after congestion with [standing queues](lost-region.md), a node pushes fewer keys, tries no second parent, and waits 450 ms for a push |
| Starvation | A node whose full downlink delays a payload for a second, while most peers keep up, pauses its transaction gossip, and downloads the lowest heights first. For a minute, its links carry no echoes, and blocks only on request |
| Leaders | A node whose transactions arrive late while most of its links have a queue says so in its heartbeat, and [does not lead](lagging-leaders.md) |
| Origin | If most windows are closed, each local transaction goes to one peer, which spreads it. The rest waits in a queue per priority |
| Release | It is [limited](overload.md) while most peers lag, or [payloads are limited](../docs/protocol.md#l-leaders) for a slow quorum. That affects normal transactions only if under a quarter of the gossip is excess |
| Clients | A queue that needs over about 5 s refuses new transactions as `overloaded`, and delays that answer to a request over 64 KiB by up to 3 s. For the next 10 s, it accepts about 5 s worth per request |
| Transport | QUIC's window shrinks above 120 ms of queueing delay, above 20% loss, or above 3% loss with 50 ms |

Windows and timeouts are sized for a round trip of 400 ms, and grow with a longer one, up to 5 s. A lasting rise of the delay counts as congestion for about 5 s.

| Limit | Value | Beyond it |
|---|---|---|
| Bytes from a peer, decompressed | 8 MB/s in bursts of 32 MiB (consensus); 125 MB/s in bursts of 256 MiB (bulk) | Flow control slows the peer |
| Work for a peer's frames | About 50 ms/s (consensus); 500 ms/s (bulk) | Dropped |
| Addresses from a peer | 4/s, in bursts of 512; the book holds 4,096 | Ignored |
| Malformed frames and invalid messages | 4, and one more per 10 s | The key is banned for 60 s |
| New inbound links from one public IP address or IPv6 /64 | 8 per minute | Refused |
| Incomplete frames | 32 MiB per link, 128 MiB in all, 1 KiB before `Hello` | Disconnected |
| Bytes that QUIC holds for a link | 8 MiB; 16 KiB before `Hello` | Flow control stops the peer |
| Send queues | See the wire format; 192 MiB in all | A bulk frame is dropped, and a consensus frame ends the link |
| Handshakes | 256 per direction, 18 s each. Above 64 inbound, a dialer first proves its address | Ignored, and the timeout falls to 2 s |
| No valid packet on a link | 8 s | Disconnected |
| Per peer: unverified statements; announced certificates | 64; 256 | Ignored |
| Sync requests to one peer | 16 | `TooManyRequests` |
| Cached items | 20 s. A transaction that is not final: 10 minutes, or 2 minutes after its last payload | Evicted |
