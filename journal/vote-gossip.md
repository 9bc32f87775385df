# Spreading votes: flooding, trees or announce-and-pull

**Problem.** The vote bound assumes that every vote reaches every node within 2 s, even if a quarter of the nodes work
against that. About 1,500 votes and attestations are created per second.

**Method.** The real state machines in a seeded simulation: 800 nodes, four regions with round trips of 30 to 250 ms,
1 Gbit/s uplinks and TCP slow start, without loss or CPU time. One seed per row.

    cargo run --release -p nilvara-network --example propagation -- \
        --transaction-rate 0 --blocks 3 --set 'vote_gossip="tree"' [--faulty-share 0.25 --fault withhold]

A time is that until 99% of the honest nodes have an item. Withholding nodes announce items and never send them. They
start after the trees have formed. These runs had a flush interval of 25 ms, a poll every 5 ms and no nearby peers.

| Strategy | Vote p50 / p99 | With 25% withholding | Block p50 | Copies | Writes/s | kB/s, votes + blocks |
|---|---|---|---|---|---|---|
| Flood | 255 / 340 ms | 280 / 370 ms | 230 ms | 10.2 | 487 | 1,024 + 39 |
| Tree | 320 / 555 ms | 435 / 1,595 ms, 0.06% lost | 785 ms | 1.01 | 504 | 223 + 299 |
| Pull | 765 / 1,030 ms | 1,800 / 2,210 ms | 435 ms | 1.00 | 1,035 | 307 + 350 |

**Choice: flood.** It alone is nearly unaffected by withholding, and pull breaks the delay bound.

- Trees save no packets. With hundreds of origins, each link belongs to some tree in every flush.
- Flooding makes compact blocks exact: a vote precedes the block that refers to it on the same connection. Without it, the
  last second's votes and signatures travel in full, which returns a third of the saving and makes blocks slower.

**A hole that the duplicate filter opened.** Consensus drops all of a peer's messages in a batch once one is invalid. A
peer could send honest attestations first, add an invalid one, and have the honest copies filtered as duplicates. Now a
penalty credits that peer's unrelayed items to their next sender, and delivers them again.

`journal/network-cpu.md` explains the later move to a flush interval of 40 ms.
