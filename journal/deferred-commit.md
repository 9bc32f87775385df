# A commit that leaves with a later prepare

[Immediate commits](immediate-commit.md) have since replaced both variants.

A signer sends its commit on height `h` once `h + 1` is prepared, in an fsync and a message of its own. With
`--variant deferred-commit` it waits for the signer's prepare on `h + 2`, which halves the fsyncs.

Simulated as in [leader-tickets.md](leader-tickets.md). Submit to final, p50 / p99 in seconds:

| Case | Default | Deferred |
|---|---|---|
| No attacker | 3.55 / 4.28 | 3.83 / 4.65 |
| `silent` | 4.15 / 5.25 | 4.20 / 5.23 |
| `equivocate` | 3.65 / 7.23 | 4.23 / 7.83 |
| `combined` | 4.58 / 11.5 | 5.60 / 13.2 |
| Every delay 2 s | 17.7 / 24.4 | 21.2 / 27.8 |
| 16 nodes with `--network links --duration 1m` | 2.88 / 4.98, at 9.84 Mbit/s | 2.88 / 4.98, at 9.84 Mbit/s |

On a small network the later commit still fits into the wait of rule F2, so it is free. With the delays of 800 nodes it does not,
and it lets the leader of `h + 2` delay the finality of `h`. The saving in packets did not show, since gossip batches messages anyway.

One signature for both statements would also halve the verifications. That was not built: it has the same latency, and it changes
the commit statement, which every receipt verifier reads.
