# Spreading transactions: trees, announce-and-pull or flooding

**Problem.** 4,000 transactions per second enter at hundreds of nodes. Each should reach every node in about a second,
and at most 1.3 times.

**Method.** As in `journal/vote-gossip.md`, with 300 Zipf-distributed brokers on 600 nodes and 30 ms of verification per
hop. These runs had a flush interval of 50 ms and a poll every 5 ms.

    cargo run --release -p nilvara-network --example propagation -- \
        --vote-rate 0 --blocks 3 --set 'transaction_gossip="pull"'

| Strategy | Transaction p50 / p99 | Payload p50 | Copies | Writes/s | kB/s |
|---|---|---|---|---|---|
| Tree per origin | 410 / 565 ms | 460 ms | 1.007 | 316 | 942 |
| Pull | 785 / 1,050 ms | 550 ms | 1.015 | 680 | 1,136 |
| Flood | 335 / 440 ms | 280 ms | 9.3 | 264 | 6,825 |
| Tree, 25% turn silent (no nearby peers) | 550 / 1,140 ms | 585 ms | 1.036 | 554 | 1,233 |
| Tree, 25% announce and withhold | 530 / 1,780 ms | 1,085 ms | 1.034 | 555 | 1,226 |

Pull sends its requests and responses without waiting for the flush, which favors its latency over its writes.

**Choice: trees.** They are 75 ms behind flooding at a seventh of the bytes.

**Rejected without a measurement.**

- One shared tree (Plumtree): concurrent origins prune each other's edges, and paths are long.
- Flooding first and pruning on duplicates: each new origin costs a round trip of tenfold traffic, at the very moment when
  load starts. Here a receiver subscribes after a pull, so a tree forms without duplicates.

**A wrong guess.** A pushed transaction is announced to four peers instead of all, since announcements to all would add
two thirds to the bytes. I expected any one announcement to repair a tree. It does, but only for later transactions: a node
whose parent fell silent missed every announcement of about 2% of the earlier ones, and the two faulty runs above lost
0.04% and 0.06% of all deliveries. A test with silent nodes then failed on this. Now a new parent announces the origin's
last 2 s, and in the silent run every transaction reached 99% of the nodes (p99 1,155 ms at a flush interval of 70 ms).
A lone transaction can still be missed; it then arrives with its block, or when its origin repeats it.

**Pending transfers after a partition.** On 8 real nodes, one side's transactions stayed pending for up to minutes after a
heal. The first suspect was gossip, and a repeated announcement did stop at the first node that held the transaction. It now
moves down the tree, but that changed nothing here. The losing side kept proposing rival blocks with those transactions, so
its ledger never saw them as waiting and never repeated them, and the winning side's leaders skipped transactions that they
knew only from blocks. Leaders now take those too. In three runs, p99 went from 40 s, 41 s and infinite to 34 to 36 s, for a
partition of 15 s.
