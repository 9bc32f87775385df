# References to batches against short ids

## Problem

A block names each transaction by a short id of 5 bytes. It could instead name batches that their origins have spread before, as in Narwhal.

## Method

The simulated benchmark of [erasure-coding.md](erasure-coding.md#method), with 200 nodes at 50 Mbit/s, and 4,000 transactions/s from 300
Zipf-distributed brokers.

    cargo run --release -p nilvara-sim --example relay_comparison -- --blocks 6 --seed 1 batches --interval 70ms    # or short-ids

An origin encodes its transactions as a batch at most once per interval. Batches use the node's trees, windows and repairs. A block names
them by short ids of their hashes, and a node requests those that it lacks.

| Design | Seeds | Block to 99% of the nodes, p50 (ms) | From the submission, p99 (ms) | Payload bytes per transaction | All bytes |
|---|---|---|---|---|---|
| Short ids | 3 | 390 to 415 | 1,690 to 1,770 | 10.7 to 12.1 | 240 to 244 |
| Batches of 70 ms | 3 | 360 to 395 | 1,640 to 1,710 | 6.0 to 7.0 | 226 to 230 |
| 250 ms | 3 | 345 to 365 | 1,735 to 1,760 | 4.1 to 5.6 | 220 to 222 |
| 1 s | 1 | 300 | 2,460 | 9.9 | 246 |

A formula had predicted a saving of 1%, because it counted only the block's references. The benchmark saves 5 to 8%, of which two thirds
are in gossip, where a batch needs one announcement.

The batches shrink as the network grows. By that formula, 600 origins have 2.0 transactions per batch of 70 ms, and 3.2 per 250 ms.

## Choice: short ids

Short batches are slightly ahead here, by 15 to 60 ms of the 4 s to finality. But the benchmark has no ledger, so its leader can always take
whole batches. A real one cannot:

- It leaves out double spends and transactions behind a sequence gap, and [reorders](dependent-payments.md) those that wait for funds. A block
  would need exceptions and an order on top of the references, and short ids for transactions that came with a losing block.
- A client that fails over sends the same transactions through two origins. Short ids spread them once, and batches twice, during overload too.
- A mempool that refuses one transaction of a batch could not relay the others.

These costs were not measured. They fall on the tail, and a second naming scheme is a high price for at most 1.5% of the latency.
