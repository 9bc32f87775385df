# Why the published k=51 bound does not apply at 15 s

The requirement pairs `k` = 51 with 15 s blocks, a 2 s delay and a 25% attacker, and expects a failure bound near 1e-4.
The published A_k figure for `k` = 51 is 2.2e-4, but its block interval is 600 s.

The paper's text was not available. `compute_ak_bound` is a reconstruction of its Markov chain, and the 2.2e-4 comes from
a secondary summary. The chain reproduces that figure, and also has its optimum at exactly `k` = 51 for 600 s. That is
evidence that it is the right chain, not a proof.

Computed with `nilvara risk --rule ak --votes-per-block K --block-interval T`:

| `k` | `T` | Votes per 2 s delay | Bound |
|---|---|---|---|
| 51 | 600 s | 0.17 | 2.17e-4 |
| 57 | 678 s | 0.17 | 1.0e-4 |
| 51 | 15 s | 6.8 | 0.9994 |
| 3, the best `k` at 15 s | 15 s | 0.4 | 0.41 |

A_k's honest nodes converge only when a vote is isolated by a delay bound on both sides. A gap of 2 s has probability
0.84 at 600 s and 0.0011 at 15 s. Without isolated votes, an attacker keeps two halves level for the whole block. More
votes make that worse, and fewer leave the attacker's variance, so no `k` works.

Decision: keep the votes, the quorum and the leader, and replace "decide after `k` votes" with a rule that waits for a
lead (`margin-rule.md`). Under that rule a level race stays pending instead of deciding twice, and a higher vote rate
helps.

## A_k in simulation

Keller and Böhme's A_k votes for the value with the most votes, and decides at `k` votes. In the baseline, two halves of the honest
nodes start with different values and are 2 s apart, and a 25% attacker keeps them level. With `k` = 51, in a million trials each
(`cargo run --release -p nilvara-sim --example ak_baseline`):

| Block interval | Published bound | Trials in which the halves decide differently |
|---|---|---|
| 15 s | 1 | 53.4% |
| 60 s | 0.86 | 0.53% |
| 600 s | 2.2e-4 | None |

`simulate --rule ak` applies that decision rule to this chain. With `--nodes 9 --duration 10m --seeds 2 --tick 50ms` and a 25%
`balance` attacker, 18 decided blocks were lost beside 265 final ones.
