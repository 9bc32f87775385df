# When ranks are spaced for the delay bound

Rank 1 is due after 0.5 s, so that a missing leader costs little. With delays near `Δ` = 2 s that is too soon: a worse block
overtakes the best one, or signers prepare both and commit neither. *Backoff* makes rank 1 due after `2.5Δ`. All figures are
simulated, with a 25% attacker that chooses every delay up to `Δ`.

## A timer on commits is not enough

The first rule entered backoff once the committed block was 20 s old. `censor` defeated it without ever stalling:

1. It holds the parent's prepares and votes for `Δ` from the leaders that outrank it, and their blocks for another `Δ`.
2. Any of its ranks up to 14 is due within those 4 s, so its empty block wins.
3. It commits that block, so the timer never fires.

The first version of the attack led only 61% of the blocks. Its own block carries the parent's certificate and votes, and so started
the height at the better leaders. Once it left them out, it led 97%. Honest votes expire after 32 heights, so it also got 49.5% of
the new weight: a flaw in a timeout had become a flaw in safety. With 16 honest nodes it led 74%, because the few better leaders,
who prepare their own blocks, are then a large share of the weight. Small simulations hide this attack.

## The score

Backoff now also follows a score, which lost and slow heights raise and which wins of rank 0 lower (rule L5).

`simulate --nodes 41 --duration 4m --attacker-share 0.25 --attacker-keys 10 --attack censor --rate 100 --tick 50ms`:

| Rule | Seeds | Blocks led | Weight | Longest censorship (s) |
|---|---|---|---|---|
| `--variant no-backoff` | 3 | 97% | 47.4% | 137 |
| The timer alone | 1 | 97% | 49.5% | 104 |
| Timer and score | 3 | 72% | 25.4% | 41 |

With the options of [leader-tickets.md](leader-tickets.md), p99 in seconds:

| Case | Timer and score | No backoff |
|---|---|---|
| Ordinary delays: no attacker, `silent`, `combined` | 4.28, 5.25, 11.5 | The same |
| Every delay 2 s, no attacker | 24.4 | 24.2 |
| `bounce` | 55.6 | 62.8 |
| `combined` | 48.2 | 155 |

It costs almost nothing with ordinary delays, where `combined` caused backoff at 1 of 9,465 heights.

## Scoring by rank

That first score added 1 per lost height, and was active at 5. The attacker's own wins at rank 0 lowered it, so in one run of the
campaign it led about 25 heights in a row. Two further flaws turned that into a stall of 102 s and 28.7% of the weight:

- With only its votes included, the vote work fell from 8 to 2 and stayed there. Honest blocks were full of late votes older than
  the samples of retargeting, which ignored them. They now count for the newest sample.
- That fix alone made the stall 411 s. The work returned to 8, but a node measured votes in the work of its stored block, 2, and
  each counted at most 1. The unit is now at least the work of the tip. The stall fell to 21 s.

A random walk of the score, over a million heights and 100,000 attacks, then compared the triggers:

| Score | Heights in backoff if a quarter never proposes | The attacker's heights in a row, p50 / p99 |
|---|---|---|
| +1 per loss, active at 5 | 0.4% | 9 / 27 |
| The same, lowered only by a second win in a row | 6.2% | 7 / 17 |
| **+ the winner's rank, at most 3, active at 8** | 0.7% | 6 / 15 |

Over six seeds of the campaign's `chosen` scenario, the p99 under `censor` fell from 44 to 77 s to 32 to 38 s.

## The spacing

Ranks were first `2.5Δ` apart, so each leading key of the attacker cost 5 s. They are now due after `2.5Δ · log2(1 + i)`, and the
liveness proof needs only an honest rank 0. `simulate --nodes 17 --duration 30m --tick 50ms --attacker-keys 100 --seeds 4`, in seconds:

| Spacing | `bounce`: p99, longest stall | `combined`: p99, longest censorship |
|---|---|---|
| Linear | 49.8, 65.3 | 50.0, 63.1 |
| Logarithmic | 44.5, 56.2 | 45.6, 53.8 |

No spacing bounds the longest wait. With every delay at `Δ` a height takes over 6 s, one that the attacker leads about twice that, and
it leads four in a row at one height in 256.

## Spreading before the due time

`withhold` still had a p99 of 67 s. Where it leads, the honest leader waited `2.5Δ`, and its block then took another `Δ`. But the proof only needs that no
signer *prepares* it sooner. So it is now proposed and relayed `Δ` before it is due. The ranks after it are also closer, at `log3(2 + i)`. Closer still,
all 800 signers would propose during one slow payload.

Simulated p99 in seconds, for the three seeds of the campaign's `chosen` scenario:

| Rule | `withhold` |
|---|---|
| Neither | 67.2 in the worst of three; 60.1 and 59.6 in a later build |
| Closer ranks | 62.5, 60.1, 53.0 |
| Early spreading | 58.7, 50.3, 52.8 |
| **Both** | 54.6, 49.9, 48.0 |

The cost shows only far beyond the delay bound. With payload checks of 2 to 4 s, p99 stays at 24 s. With 4 to 8 s it rises from 27 to 41 s.

## Fallback blocks

An independent check then reached a p99 of 60 to 64 s (`leader-suppression` in [liveness-check.md](liveness-check.md)). The attacker sent its block just
before the honest leader would propose, which silenced that leader, and disqualified itself as late as possible. It repeated that with each leading key.

One build let the next two leaders spread empty blocks anyway. That lowered the p99 to 55.2, 56.0 and 60.3 s, with a longest stall of 64 s. But with payload
checks of 4 to 8 s, signers prepared those blocks too and could not commit: p99 rose from 41 to 69 s, and the longest stall from 25 to 55 s. At one height a node cannot tell
the two cases apart. But the attack needs an equivocation, and overload causes none. So fallback blocks spread only for 256 heights after one. Seeds 1 to 4 then had
a p99 of 50.9 to 57.2 s, and longest stalls of 44 to 64 s.

## Shrinking payloads when the quorum is slow

With three of 12 honest nodes at 4 Mbit/s, 1,000 transfers/s and `withhold`, the quorum needs the slow nodes, and finality stalled for about 200 s of a 240 s run. The
fast nodes execute each payload, so none loses to an empty block, and the limit stays. Two rules were built and dropped:

- Shrink after a height of over 10 s. It hardly helped, and `leader-suppression` used it to censor for up to 375 s.
- Shrink to 1/64 when the certificate follows the node's own prepare on rank 0 by over `3Δ`. No attacker used that, but the stalls stayed at 105 and 171 s.
