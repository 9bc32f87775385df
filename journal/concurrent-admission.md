# Admission beside the ledger's thread

## Problem

A node relays a transaction only after admitting it, and admission ran on the ledger's thread, behind every build, execution and finalization.
On 800 nodes the slowest payments waited 0.3 s for it at their first node, and again at each of three to five hops. A client with one request in flight
waited as long before it could send.

## Design

Only the ledger's thread can read the tentative state, and that state can only add funds and signers. So a verifier thread admits what is executable in the
final state, and refuses what that state alone excludes. The rest goes to the ledger's thread as before: a gap in a lane, funds or keys from a tentative block, a full mempool.
A client's request then goes there whole, and its admitted part counts as duplicates.

| Question | Answer |
|---|---|
| Whether a payment id has a final outcome | The window belongs to the ledger's thread. The tables now hold the last 64 segments, up to 524,288 keys, each with a hash set that its first reader builds |
| A finalization between the check and the insertion | The admission holds the tables' read lock for 128 operations, and a finalization cleans the mempool after it has changed the tables. Without that lock, the test of this race fails |
| A build held the mempool's lock during execution | It clones its candidates instead. Listing them takes 1.1 ms for 30,000 |
| A node whose ledger is stuck would accept for ever | It refuses clients once its ledger has ended no task for 2 s |
| A few deferred transactions could fill the ledger's queue of 16 batches | A busy ledger takes 1,024 operations every 100 ms, instead of one batch |
| Reading the recipients from disk preceded the relay | It now follows |

| Option | Why not |
|---|---|
| Relaying before admission | An unfunded transaction would cross the network for free |
| A thread for the mempool | It would need the same locks, and one more wake-up per hop |
| A Bloom filter of recent ids | A hit must then wait for the ledger. A resent final payment is such a hit, and would delay its whole request |
| Checking without the tables' lock, and retrying after a finalization | It would save about 15 ms in 2% of the hops (computed) |

## Measurements

Four real nodes on four cores of a busy Zen 5 VM, at 10,000/s with a burst of 30,000/s. Two nodes of the same network and build sent everything to the ledger's thread. Three runs:

| Figure | On the ledger's thread | On the verifiers |
|---|---|---|
| Submission to admission, p99 in ms | 32, 60, 33 | 27, 41, 27 |
| From the origin's admission to a peer's, p99 in ms | 45, 61, 45 | 42, 55, 39 |
| Ledger's thread, µs per payment | 4.9, 5.2, 4.0 | 2.4, 2.7, 2.1 |
| Node, µs per payment | 23.6, 24.9, 18.7 | 22.4, 23.6, 17.9 |

Blocks are small there, and a full mesh has one hop. The first comparison, on saturated cores, showed no shorter tail at all: the threads waited for a core instead.

On 128 nodes, four per 8-core VM, a region lost power in such a burst. One run each, and the later build also has a faster ledger, verifier and network:

| Median / slowest 1%, ms | `4e2b396a` | `ff375e8b` |
|---|---|---|
| Client to node | 32 / 237 | 17 / 35 |
| Admission | 23 / 582 | 17 / 39 |
| Spread to the leader | 251 / 649 | 150 / 261 |

## What remains

- The median of 17 ms is the wait for the next gossip batch, whose flush the transaction would await anyway.
- Admission costs about 1.5 µs, mostly cache misses, and eight SipHashes per payment id over its life. A weaker hash was rejected, because senders choose ids freely.
- Selection is no lever: listing and shares take 5% of a build, and the root 6%. The rest is execution.
- The API had 1 to 3% of the CPU time on 128 nodes, and was left alone.
- Plain transactions that gossip has reordered follow a gap, so their lane waits for the ledger's thread until it has caught up.

## The load generator

`load` encoded each batch's history records at its release, and wrote the file under a lock. On a slow disk it once fell 1.4 s behind its schedule.
It now encodes them with the signatures, and a thread writes from a queue of 1 GiB. The records are unchanged.

At 30,000/s against 800 addresses of one real node, with a history, it takes 2.1 cores. On four cores, the old and the new version both lagged by at most 0.08 s.
Beside two busy loops, the median time to the node was 31, 28 and 34 ms before, and 22, 28 and 22 ms after. The p99 was 98, 79 and 94 ms, and 71, 145 and 58 ms. A slow disk was not reproduced.
