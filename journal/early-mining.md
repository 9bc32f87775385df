# Mining before the certificate

A height is a block's spread, a round of prepares, and then `k` votes. With `--variant early-mining`, a miner votes on the best
validated block without waiting for its certificate, so the last two overlap.

Simulated as in [leader-tickets.md](leader-tickets.md). Seconds:

| Case | Default | Early mining |
|---|---|---|
| No attacker, p50 / p99 | 3.55 / 4.28 | 3.40 / 4.00 |
| `silent` | 4.15 / 5.25 | 3.48 / 4.10 |
| `private-fork` | 4.45 / 7.43 | 3.73 / 6.23 |
| `equivocate` | 3.65 / 7.23 | 3.50 / 6.93 |
| `combined` | 4.58 / 11.5 | 4.30 / 10.7 |
| Every delay 2 s | 17.7 / 24.4 | 13.9 / 17.3 |
| `combined`, chosen delays | 20.6 / 48.2 | 16.4 / 41.7 |
| The same: blocks that the attacker led | 31% | 50% |
| Repeated partitions: longest stall after a heal | 6.4 | 18.4 |
| Heights per second, no attacker | 0.87 | 1.16 |

The guess was that split votes would contest heights and lose under attack. That was wrong: early mining has the lower
latency in every case. The gain is largest with a silent quarter, where the vote bound is the last condition, and its votes start sooner.

It was left off for three reasons:

- A third more heights are a third more signatures and certificates, and 800 nodes have no CPU time or bandwidth to spare.
- In a partition each side mines the full limit of votes on its own candidate. After one heal the vote work rose from 8 to 19,
  and finality stalled for longer than the target of 15 s.
- Honest votes split again, which is what each stall of `9b2e6f3` exploited. No attacker here aims at that.

## Only at slow heights

With chosen delays, p99 reached 67 s against a limit of 60 s. A slow height has CPU time and bandwidth to spare, and
[vote expiry](vote-expiry.md) keeps a partition's votes from retargeting. So the next attempt let miners move to their candidate once the tip has a certain age.

Simulated p99 in seconds. The first two rows are seeds 0 and 1 of the campaign's `chosen` scenario. The others have ordinary delays, 17 nodes
with 783 relays, bursts, and 25 minutes:

| Attack | Never | In backoff | After `Δ` | After `Δ/2` |
|---|---|---|---|---|
| `withhold`, chosen | 60.1, 59.6 | 45.4, 44.3 | 45.4, 44.1 | |
| `combined`, chosen | 48.9, 48.4 | 43.6, 39.0 | 45.3, 40.0 | |
| `silent` | 5.15 | | 5.15 | 4.8 |
| `withhold` | 11.2 | | 11.9 | 10.2 |
| `combined` | 12.2 | | 11.0 | 10.7 |

An age beats backoff because it also helps with ordinary delays. The rule used `T + Δ/2` = 1.25 s, just over a healthy height of
800 nodes, so that such a network signed no more often.

**An independent check broke it within minutes, and it was removed.** At that age the attacker sends each peer its own block. Each mines on it until a
second one arrives. A node keeps two blocks per leader, so all others drop those votes. With 64 honest nodes and chosen delays the attacker had
29.5% of the weight, and more with more nodes. Waiting for prepares on the candidate would prevent that, but they take the delay that was to be saved.
[A shorter backoff](backoff.md#spreading-before-the-due-time) reached the limit instead.

Two other ways to shorten the attacker's heights were rejected on paper. Skipping keys that were late once only makes it split into
2,500 keys. No order of leaders bounds its runs, because any `n` small keys are all its own with probability 4⁻ⁿ.
