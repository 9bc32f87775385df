# Erasure coding against chunk requests, for cold blocks

## Problem

Each hop of a cold block costs an announcement, a request and a response. Coded shards can be pushed without asking, because any
sufficient share of them yields the payload.

## Method

`examples/relay_comparison` runs the node's peer protocol on the simulator's links: four regions and 0.5% loss, without CPU time or
compression. Every node checks the transactions that it has rebuilt.

    cargo run --release -p nilvara-sim --example relay_comparison -- \
        --nodes 64 --blocks 3 --seed 1 --rate 0 --cold-transactions 10000 erasure    # or short-ids

The coded design uses `reed-solomon-simd`, with 128 original shards in 512, each with a Merkle path to the header. A node forwards a
shard to two peers. Once it has decoded, it tells its peers to stop, encodes again, checks the root, and pushes the other shards too.

Each cell is the range, over three seeds, of the median time to 99% of the honest nodes. A transaction has about 180 bytes.

| Block | Mbit/s | Chunk requests | Shards | Payload bytes sent per transaction | Vote p99 (ms) |
|---|---|---|---|---|---|
| 10,000 cold | 50 | 2.3 to 2.8 s | **1.1 to 1.2 s** | 200; 510 | 300 to 335; 485 to 530 |
| The same, and a quarter withholds | 50 | 2.8 to 3.1 s | **1.5 to 1.8 s** | 200; 400 | 315 to 330; 410 to 420 |
| 60,000 cold | 1,000 | 1.6 to 1.8 s | **0.6 to 0.7 s** | 200; 580 | 265 to 305; 300 to 340 |
| Gossip at 4,000/s, and 1,000 cold | 25 | **1.0 to 1.2 s** | 2.0 to 2.6 s | 65; 410 | 320 to 360; 555 to 595 |

In the last row, the p99 from a submission to its block's arrival was 2.8 to 3.3 s against 6.4 to 7.5 s.

| Expansion, fanout (first row, one seed) | 2, 2 | 4, 2 | 4, 3 | 8, 12 |
|---|---|---|---|---|
| Time (s) | 1.27 | 1.20 | 1.27 | 1.38 |
| Bytes per transaction | 514 | 511 | 633 | 745 |

## A wrong guess

An earlier formula pushed each shard down its own fixed tree. Only eightfold expansion then survived a withholding quarter, and took 2.6 s, so
coding seemed to gain nothing. Nodes that encode again remove that weakness: each one that finishes becomes a source of every shard.

## Choice: chunk requests

Shards halve the time of a wholly cold block, for two to three times the bytes. Most of the excess is in flight when a node says stop.

But an honest leader proposes only what it has gossiped, so a wholly cold block is an attacker's, and it is better that such a block loses to
the next rank. Honest blocks are partly cold, and mainly on full links. There, shards repeat what the receiver holds, double the latency and delay
votes. Coding only the cold part would need a leader that knows what each node lacks.
