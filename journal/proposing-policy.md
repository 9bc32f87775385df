# When to propose

## Problem

On 800 real nodes, a burst of 12,000 transfers/s slowed payload validation from 0.55 s to 2-3 s, while headers still
arrived in 0.2 s. Nodes kept mining on the parent, and each new smallest vote proposed another block. There were 3 to 4
per height, every node had to validate them all, and p99 reached 20 s.

## Method

All figures below are simulated, with 16 nodes and 8 seeds of 300 s per cell. Latency is submit-to-final. The *steady*
scenario approximates the delays of the real run:

```sh
nilvara simulate --nodes 16 --seeds 8 --duration 300s --delays ordinary \
    --fault '0s delay 100ms' --fault '0s payload-delay 300ms'
```

| Scenario | Difference |
|---|---|
| Burst | `--fault-period 60s` with `25s load 12000`, `25s payload-delay 2500ms`, `30s load 4000` and `33s payload-delay 300ms` |
| Slow | `payload-delay 2500ms` throughout |
| An attack | `--attacker-share 0.25 --attack NAME` |

The simulator charges no CPU for a rival block, so it misses the feedback from more blocks to slower validation. Blocks
per height stand for that cost. They count the blocks that are not final at the end, so the floor is about 1.03. The
variants were temporary patches, except `--propose-eagerly`, which is the row "Rank at arrival".

## Each change by itself

- **Rank at arrival.** The [hold-out](holdout.md) ranks all votes once there are `2k`. It counted them at validation,
  so a slow payload made a timely leader look late. Now it counts them at the block's arrival.
- **Payload wait.** No proposal while a child that would not be held out awaits its payload, for twice the time that the
  parent's validation took, at most `2Δ`.
- **Header wait.** A vote that came after the first `k` waits until `Δ/4` after the `k`-th, so that the first leader's
  header can arrive.

p99 in seconds / blocks per height:

| Policy | Steady | Burst | Slow | `cold-block` |
|---|---|---|---|---|
| Before | 10.6 / 1.64 | 15.9 / 1.77 | 18.2 / 2.93 | 18.5 / 1.71 |
| Rank at arrival | 10.6 / 1.64 | 15.3 / 1.76 | 15.5 / 2.71 | 21.3 / 1.69 |
| Payload wait | 10.5 / 1.39 | 17.2 / 1.49 | 18.5 / 2.23 | 20.1 / 1.58 |
| Header wait | 10.4 / 1.54 | 16.8 / 1.62 | 18.5 / 3.06 | 20.5 / 1.67 |
| **All three** | 10.4 / 1.24 | 15.2 / 1.31 | 15.4 / 1.33 | 19.9 / 1.48 |
| All three, with a fixed payload wait of `2Δ` | 10.5 / 1.23 | 15.1 / 1.23 | 15.4 / 1.21 | 22.5 / 1.43 |

The wrong guess was that rival support caused the latency. In the simulator the hold-out did, and either wait alone
makes the burst worse. The waits save CPU, and only together with the new ranking. The price is 1.4 s at p99 under
`cold-block`, a noisy column: with 9 nodes and 4 seeds it went from 18.7 s to 18.3 s.

The final code also drops a proposal if such a rival arrives while its payload is built. Building is fast in the
simulator, so the gain there is only 0.01 to 0.02 blocks per height.

## A fixed wait helps an attacker

The first design waited a fixed `2Δ`. That is also the time in which a 25% attacker mines `k` votes. It can publish a
header, hold the payload, and have the next quorum when honest nodes start to vote. A temporary patch delayed the
payloads of `censor`:

| Payload wait | p99, payloads 3.9 s late | p99, never sent | Attacker's share of blocks, 3.9 s late, chosen delays |
|---|---|---|---|
| None (before) | 12.9 s | 13.0 s | 8% |
| Fixed | 23.4 s | 19.0 s | 50%, with 148 s of censorship |
| Fixed, but none after an omission | 17.0 s | 19.0 s | 19% |
| **Twice the parent's validation time, none after an omission** | 12.8 s | 12.8 s | 9% |

On a healthy network the adaptive wait is under a second, and an attacker needs one winning block for each doubling. It
costs some rivals at the first slow height. The omission rule costs more under extreme overload, where honest blocks
seem to omit too: at `payload-delay 5s` there are 2.9 blocks per height, against 1.5 without the rule and 4.3 before.

## Other conditions

p99 in seconds. No run had a conflict or a reverted confirmation.

| Delays | Attack | Before | After |
|---|---|---|---|
| Steady | `silent` | 11.4 | 11.3 |
| Steady | `censor` | 13.7 | 12.9 |
| Steady | `withhold` | 28.7 | 28.4 |
| Burst | `withhold` | 28.9 | 28.0 |
| Burst | `cold-block` | 22.5 | 21.8 |
| Random up to `Δ` | None | 20.0 | 20.8 |
| Always `Δ` | None | 42.6 | 37.0 |
| Chosen | `balance`, `bounce`, `equivocate` | 46, 55, 51 | 46, 47, 44 |
| Chosen | `cold-block`, `withhold` | 27, 50 | 27, 55 |

With chosen delays, `censor` at first censored to the end of about one run in eight, under either policy. Since overdue
blocks start the tie-break, the longest censorship in 32 seeds is 25 s.

## What is left

The burst still has a p99 of 15.2 s, with few rivals. While a payload is validated, honest votes go to its parent and
raise the required margin, so each second of validation costs about 3 s. The remaining lever is validation speed.

Not built: mining on a header before its payload is valid. A withheld payload would then draw honest votes to an invalid
branch, which the vote bound of `9b2e6f3` does not cover.
