# Two payload designs that were modelled and not built

`scripts/model_block_relay.py` gives the model figures. The node's own come from the simulation of [backpressure.md](backpressure.md).

## References to batches, against short ids

**Problem.** Short ids cost 5 bytes per transaction and arrived in ten copies: 200 kB/s per node. A block could instead name batches
that origins have spread before, as in Narwhal.

That pays only for large batches. With 300 Zipf-distributed brokers on 600 nodes, most origins have one transaction at a time:

| An origin closes a batch every | Transactions per batch at 4,000/s | At 12,000/s | Bytes per transaction at 4,000/s, with 5 per reference |
|---|---|---|---|
| 70 ms, as today | 2.0 | 2.9 | 2.5 |
| 250 ms | 3.2 | 6.1 | 1.6 |
| 1 s | 7.6 | 20.1 | 0.7 |

**Choice: short ids, in fewer copies.** The copies were the cost, not the ids. [Requesting them](signature-gossip.md#the-other-bytes)
leaves 24 kB/s on 800 nodes, of which batches could save half: 1% of a node's traffic. Longer batches add their duration to p99. A
leader would also need a list of exceptions for each batch that holds a conflict or a sequence gap.

## Erasure coding, against chunk requests, for cold blocks

**Problem.** Each hop of a cold block costs an announcement, a request and a response. With erasure coding, the leader pushes each shard
down its own tree, and a node decodes from any sufficient share.

200 nodes at 50 Mbit/s and 10,000 unseen transactions, which take 0.3 s to transmit once. Each cell is the time to 99% of the honest
nodes, for three seeds. The model is a lower bound: it has ready-made trees, an even upload, no loss and no time for coding.

| Design | Copies | No fault | 25% withhold |
|---|---|---|---|
| Chunk requests (simulated, `--cold-transactions 10000 --megabits 50`) | 1.01 to 1.03 | 2.2 to 2.4 s | 2.9 to 3.1 s |
| Shards without redundancy (model) | 1 | 0.65 to 0.67 s | Never |
| Twofold expansion | 2 | 0.80 s | Never |
| Fourfold | 4 | 1.4 s | 1.4 s, 1.5 s, never |
| Eightfold | 8 | 2.6 s | 2.6 s |

I expected twofold expansion to outlast a withholding quarter. But a shard crosses several relays, and some nodes get most shards
through faulty ones.

**Choice: chunk requests.** Pushed shards would be up to three times as fast without faults. But only eightfold expansion survived
withholding in every seed, and it gains little. Pushes also ignore what a node already holds, and cannot wait for a send window. Honest
leaders propose cold blocks mainly under congestion, where extra copies do the most harm, and a slow block of an attacker loses to the next rank.

The gap to the model suggests that the leader serves the same chunks to many peers. Serving each chunk once before any twice was not tried.
