# The vote margin: count votes, not seconds

Confirmation is about 70% of submit-to-final. All latencies here are computed, with votes at their mean rate, from block
creation to confirmation, at 1e-4, 25%, `Δ` = 2 s and an actual delay of 0.35 s unless stated:
`cargo run -p nilvara-risk --example compare_profiles`. The single-change figures come from the same formula with one
term changed and the thetas tuned again.

## The starting point

The first design, the *timed rule*, bounds the attacker by a line in seconds. A recursion from the node's own last
included vote gives the earliest time at which a rival can have started. `timed_margin.rs` keeps its arithmetic. It
takes 9.0 s at `k` = 512 and `T` = 2 s.

Checking its proof sketch line by line found these gaps:

| Gap | Why it matters |
|---|---|
| Each level of the recursion spends `ε₁` again | With 800 nodes in `k51`, a node's own vote is 16 blocks back on average, and the depth has no bound |
| The line starts at a time that differs per node | The promise is for any honest node, so it needs a union over 800 starts |
| The attacker selects among variants of the parent after seeing its luck | The start is not a stopping time |
| The tail needs honest and attacker votes shifted by `Δ` in one supermartingale | With unequal work, the attacker chooses its variance knowing the next `Δ` of honest votes |
| The recursion diverges when a round lasts longer than the attacker needs for `k` votes | At `T` = 1 s and a 1 s delay, only frequent own votes stop it |

Budgeting for each would have added to the 9.0 s.

## The counted rule

The timed rule pays `Δ` twice. It assumes that the votes on the parent reached the node `Δ` late, so the rival started
early. It also assumes that the votes on the block reached the node at once, so others get them `Δ` late. Both together
need `Δ` seconds in which honest miners found nothing.

Bounding the attacker by the *honest votes* of the same period removes that case. The node can count them: every vote
that the parent's chain does not include. This needs no recursion, the test statistics are the same for all nodes, and
each variant of the parent costs the attacker `k` votes, which bounds their number. Seconds remain in one term, the `Δ`
by which another node lags.

Gain of each change by itself, in seconds:

| Change | `fast` | `one-block` | `k51` |
|---|---|---|---|
| No `Δ` in the head start | 1.15 | 1.27 | 1.9 |
| Slope from counted votes instead of the rate cap | 0.29 | 1.16 | 4.9 |
| The same, with a silent 25% attacker | 2.10 | 9.35 | 42 |
| The head start as a moment inside the bound, instead of a 30/70 split of `ε` | 0.04 | 0.35 | 3.1 |
| Cost: covering a retarget step of 9/8 | -0.07 | -0.33 | -3.6 |
| Cost: separate maxima for attacker and honest votes, the factor `1 + Λ` | -0.08 | -0.37 | -3.8 |
| Cost: sharing `ε` among all variants of a whole round, the factor `m` | -0.06 | -0.08 | -0.9 |

| Result | `fast` | `one-block` | `k51` |
|---|---|---|---|
| Timed rule with its gaps open, best thetas | 8.45 | 13.95 | 31.2 |
| Counted rule | 7.32 | 11.56 | 32.5 |
| Timed rule, silent attacker | 11.48 | 26.19 | recursion diverges |
| Counted rule, silent attacker | 7.92 | 13.56 | 41.3 |

`k51` is 1.3 s slower than before. At 3.4 votes/s, closing the gaps costs more than counting gains.

Two costs. A second of actual delay adds 4.3 s instead of 3.8 s, because late votes on the grandparent count against the
block. And a rule without seconds would confirm a chain that the attacker feeds to an isolated node, which the timed rule
does not. A separate condition restores that: support must exceed the attacker's mean output.

## Public rival votes

An attacker that votes openly on a sibling is counted three times: as rival support, as honest votes that allow more
hidden ones, and as hidden votes. The margin then grows at only 17% of the honest rate, and by hand calculation
confirmation takes about 27 s.

Once the support of `2Δ` ago exceeds the sibling's present support, no honest node can have preferred the sibling in
between, so further rival votes are the attacker's. The tracker stops counting them. In the scripted test, with the
attacker starting one block late, the block is confirmed within 12 s. The same step stops a release of old withheld
votes from revoking a confirmation.

## Tried and rejected

- **Shortening the trailing `2Δ`.** Bounding the unseen honest votes of the last `Δ` by the rate cap seemed to save
  2 s. But an attacker can divert those votes to the rival while the node still sees a clean lead. In a noise-free model
  the condition becomes 4.4 s of votes against 5.1 s, and the variance of that cap takes back about 0.7 s. It also loses
  with a silent attacker.
- **A mixture over `θ`.** Even the best `θ` in hindsight, with no price for the mixture, gains only 0.07 s at 1e-9, 0.09 s
  at a 2 s delay, and 0.19 s of 18 s against 5 s of rival votes.
- **Own signatures as anchors.** The counted rule needs an anchor only after a reconnection or to drop votes that no
  block includes, so more anchors gain nothing in the steady state.

## What is left

Of the 7.32 s, 4.0 are the two delay bounds, 1.2 the attacker's mining during another node's lag, 1.5 the actual delay,
0.15 the attacker's part of the quorum, and about 0.5 variance and the budgets above. Only the last is open to a better
inequality.

A first test of the formula alone, since replaced by `docs/vote-bound-test.md`, simulated one fork with the worst delays,
4,000 trials per row:

| Rule | Bound | Successful attacks |
|---|---|---|
| `fast`, `one-block`, `k51` | 0.5 | 1, 1, 4 |
| `fast`, `one-block`, `k51` | 0.01 | 0, 0, 0 |
| `fast`, assuming half the true delay | 0.01 | 3,923 |

So the bound is about a thousand times loose against this attack, which is worth 0.2 s in `fast`.

## Cost of the tracker

The first design copied the support of each block into the tracker and stored a receipt per vote. Reading the block tree
instead needs no work when a vote arrives. The tracker evaluates every `Δ/8`, and halves its wait as a block nears the
margin.

Measured with `cargo run --release -p nilvara-consensus --example confirmation_cost`, on a 32-core VM at a load near 60,
two runs: 59 and 74 ns per vote, plus 39 and 70 ns per idle call. Through a one-hour stall the first version took 16 µs
per vote, because it converged on every block's margin over 2,000 blocks. Waiting at least 1 ms per evaluated block
lowered that to 2.5 µs, or 0.13% of a core.
