# A node's CPU time at 4,000 transfers/s

## Problem

On 800 real nodes, a node used 0.24 of a core against a budget of 0.2, and a burst saturated the machines. The ledger
thread took 14 µs per transfer there, against 4 in its benchmark.

## Method

16 real nodes on one 8-core AMD EPYC (Zen 5) VM:

```sh
scripts/measure-devnet --nodes 16 --regions --account-count 1000000 -- \
    --rate 4000 --duration 30s --burst-rate 12000 --burst-interval 30s
```

These runs did not wait for the first final block. CPU time is per node and thread, from `/proc`, over the last 20 s of
sending, which include the burst and average 6,000/s. Two VMs differed by up to 20%, so only runs on one VM are compared.

The first `perf` profile had square roots for point decompression at 19%, zeroing of new pages at 11%, and point
additions at 6%. `malloc` itself was under 3%.

## Each change by itself

| Change | Figure | Before | After |
|---|---|---|---|
| mimalloc | Cores per node | 0.263, 0.245, 0.244 | 0.219, 0.228, 0.223 |
| | Resident MB | 235, 240, 237 | 300, 302, 296 |
| [Vector verifier](signature-verification.md) | Cores per node | 0.229, 0.240, 0.224 | 0.183, 0.188, 0.185 |
| | Verifier thread | 0.092, 0.089, 0.088 | 0.036, 0.036, 0.036 |

Three [ledger changes](ledger-state.md) and one to the [network thread](network-cpu.md) have their own entries.

Together, against the tag `baseline` in alternating runs:

| Version | Cores per node | Over the whole run | Resident MB |
|---|---|---|---|
| `baseline` | 0.266, 0.254, 0.240 | 0.239, 0.228, 0.215 | 239, 242, 239 |
| All changes, with huge pages | 0.160, 0.149, 0.161 | 0.153, 0.144, 0.153 | 318, 313, 333 |
| **All changes, without** | 0.171, 0.169, 0.168 | 0.154, 0.153, 0.152 | 268, 273, 272 |

After 350 s with a burst every 30 s, five nodes held 426 MB each with huge pages and 330 MB without. The budget is 500 MB,
so huge pages are off. Much of mimalloc's gain came from them; it was not compared with glibc again without them.

## Memory that grew for minutes

Over 120 million transfers at 200,000/s, the largest node grew from 829 to 1,061 MB. The guess was fragmentation of huge
pages, but memory grew as much without them. The consensus thread kept the last eight payloads that it had built and not
proposed. Such payloads are rare, so the queue took minutes to fill. They are now freed after the next poll.

| Two nodes at 200,000/s, without huge pages, one run each | After 25 s | 250 s | 500 s |
|---|---|---|---|
| Before | 641 MB | 855 MB | 934 MB |
| After | 637 MB | 658 MB | 634 MB |

## Tried and not adopted

| Option | Result |
|---|---|
| `ledger.verification_delay` of 2 and 50 ms instead of 25 | 0.203 and 0.156 cores (one run each) against 0.170, 0.168, 0.169. About half of the saving is fewer HTTP requests. The delay is paid at every hop, so 25 ms stays |
| `ledger.min_transaction_age` of 600 ms, on 28 nodes with two outbound peers each | Block delay p99 0.6, 0.5, 0.6 s against 0.7, 1.0, 0.6; copies 1.00 against 1.01; 0.127, 0.121, 0.129 cores against 0.136, 0.136, 0.116; p99 to final 9.6, 9.3, 9.4 s against 9.3, 9.3, 8.8. It can pay only where gossip needs more hops |
| `MIMALLOC_PURGE_DELAY=60000`, at 200,000/s | 0.35 against 0.33 cores, one run each. The guess that the page faults came from returned memory was wrong |

## With the state on disk and cycles of 20 ms

Real nodes, 20 in four regions on one busy 32-core VM, 8,000 payments/s from 200,000 accounts, one run each. The counts are `perf` samples of six nodes over 8 s. The newer build had no link-time optimization.

| Thread | `dbad859` | `e33eeee` |
|---|---|---|
| Ledger, and the state's hasher | 1,966 | 5,473 + 690 |
| Network | 3,005 | 4,917 |
| Verifier | 1,373 | 2,330 |
| Payment index, with its background threads | 4,605 | 833 |
| Consensus | 372 | 707 |
| Cores per node; p99 | 0.43; 4.1 s | 0.65; 3.0 s |

The profile is flat: no function has 4%. On the ledger's thread, the record cache and the overlay take 16%, reads of `lsm-tree` tables about 16% although the state fits in the cache (probably first uses and absent keys),
and B-tree searches 7%. The verifier does the same work in smaller batches. Not tried: prefetching records in batches, as the former tables did; reusing the selection for the check of omissions; a cycle that grows with the load.

## The cycle of transactions

With the faster ledger, 12 real nodes in four regions at 4,000/s. The first two rows ran side by side once, on a busy VM with IFMA and without link-time optimization. The last two alternated six times on a VM without IFMA.

| Version | Cores per node | Network | Ledger | API | Verifier | p50 (s) |
|---|---|---|---|---|---|---|
| Cycles of 20 ms | 0.227 | 0.090 | 0.038 | 0.029 | 0.025 | 2.44 |
| `network.transaction_flush_interval` of 40 ms | 0.187 | 0.081 | 0.032 | 0.016 | 0.018 | 2.48 |
| Cycles of 20 ms, at `42cae46a` | 0.263 to 0.273 | | | | | 2.55 to 2.65 |
| Under 128 transactions are delivered only once per 40 ms | 0.251 to 0.258 | | | | | 2.57 to 2.69 |

The last row saves 5%, and broke two tests on full links, so it was not kept. The setting saves more for 40 ms on one hop, and stays an option because latency is the goal.
`9d47542` took 0.113 beside a build of `dbbc2fc` with 0.333, and its network thread 0.052.

The network thread's cost follows its writes, 700 per second against 355, and votes need the same cycle. Its profile is flat: the kernel has a quarter, QUIC 18% and the allocator 11%.

## Indexes, the archive and mining

Two real nodes on three cores of a busy Zen 5 VM, old and new side by side, without link-time optimization. The figures are µs per payment, from `perf`. No stored byte changed.

| Change | Load | Threads | Before | After |
|---|---|---|---|---|
| The payment index hashes an item in one call, skips the Unicode path for a plain reference, and starts threads only after 25 ms | 100,000/s in batches of 100 | `payment-index`, `payment-keys` | 0.80, 0.69, 0.85 | 0.54, 0.45, 0.55 |
| A tournament tree without branches replaces the merges' heaps | The same | `payment-flush`, `payment-merge` | 0.25, 0.28, 0.27 | 0.19, 0.22, 0.20 |
| | | `index-flush` | 0.12, 0.12, 0.14 | 0.13, 0.13, 0.13 |
| The miner hashes sixteen attempts at once | The same, at 262,144 attempts/s | `consensus` | 0.82, 0.82 | 0.53, 0.52 |
| The archive looks up a frame's keys together, and trims its buffers | 30,000/s, single | `archive` | 3.48, 3.25, 3.63 | 2.77, 2.43, 3.28 |

The log's index gained nothing measurable, and shares the tree only to have one merge. Hashing and sorting two keys would take about 0.15 µs (estimated); the rest is cache misses on the references and fresh pages.
The last pair's builds also differed in the ledger and the network. A shorter `encode_record_key` in the state's writer was not measured by itself.

**Runs of under five minutes omit the archive,** because it packs a height only after `certificate_heights`. A long-running node pays about 3 µs more per single payment, a seventh of its time. A quarter of that is fresh pages,
and a fifth decodes and hashes the transactions again. Copying their stored bytes would not do, because the codec finds the columns from the serializer's writes.

An idle node of two fell from 0.137 to 0.109 core (one pair). A devnet divides a fixed hash rate, so on 800 nodes mining never counted. Of the rest, the network has 0.044, consensus 0.040 with a third of it mining, and the commits 0.013.
All polling threads together take under 0.01, so their timers stay.

Fat LTO with one codegen unit now saves only 1 to 3%: 20.5, 20.1 and 21.1 µs against 21.2, 20.6 and 21.3 at 30,000/s. Its build took 789 s against 434 on the busy machine. CI builds neither, but the quick start does, so it stays the profile `production`.

The whole node, with all changes of that time in the other crates, against `4e2b396a`. Two nodes, three alternating runs at a load average of 125 to 200, without link-time optimization:

| | Before | After | Target |
|---|---|---|---|
| µs per payment at 150,000/s in batches of 100 | 7.3, 6.8, 6.9 | 4.9, 5.3, 5.6 | 4 |
| Single payments per second on two cores, of 160,000 offered | 69,500, 72,200, 72,600 | 100,300, 87,500, 93,000 | 120,000 |

Both miss. A batched payment now takes 1.5 µs in the ledger, 0.8 in the indexes, 0.7 in the network, 0.6 in the API, and 0.5 or less in each other thread. A single one takes 17 µs: 4.2 in the verifier, 3.5 in the ledger, 3.0 in the network and 2.3 in the API.
