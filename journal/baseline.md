# Baseline

The tag `baseline` is commit `7f9686ae71e8bb27581448598db33340b45d3bb0`: the first on which the whole test suite, the
three profiles and the 16-node load were all run and passed. Later versions are measured against it.

Real processes on loopback, on one 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load average of 80 to 280. One
run each, of five minutes, with `scripts/measure-devnet --nodes N --profile P -- --rate R --duration 5m`.

| Profile | Nodes | Transfers/s | Final | Submit to final, p50 / p99 | Median confirmation |
|---|---|---|---|---|---|
| `fast` | 16 | 4,000 | 1,200,000 of 1,200,000 | 7.0 / 8.9 s | 6 to 7 s |
| `one-block` | 8 | 1,000 | 300,000 of 300,000 | 18.3 / 26.0 s | 10 to 11 s |
| `k51` | 8 | 1,000 | 300,000 of 300,000 | 38.7 / 49.8 s | 30 to 40 s |

`check-history` passed the `fast` run: one prefix on all 16 nodes, and 8,321 balances equal to its own replay. A node
used 0.175 of a core, 44 µs per transfer.

An earlier commit, 43009e6, already carried the load (p99 13.0 s), but two faults remained. A joining node sometimes
kept a single peer, because an address that had failed once was never shared again while its node was connected
inbound. And after a partition, one side's transfers stayed out of the blocks for 53 s or more.
