# `k` and `T` of `fast`

Votes no longer decide between forks, so `k` does not have to be large. It sets how long a height waits after its parent
is prepared. The vote rate `k/T` sets how soon the vote bound is established, and costs bandwidth and CPU.

Simulated at 3a75f9a: `simulate --nodes 13 --relays 787 --seeds 2 --duration 10m --delays ordinary --tick 10ms`, with
`--parameter` for `initial_vote_work=8`, `votes_per_block` and `block_interval_ms`. Submit to final, p50 / p99 in seconds, at
a risk of 1e-9. The attacker has 25% and one key.

| `k` | `T` (ms) | Votes/s | Heights/s | No attacker | `silent` | `private-fork` |
|---|---|---|---|---|---|---|
| 32 | 62 | 516 | 1.05 | 3.48 / 4.09 | 4.10 / 5.05 | 4.30 / 6.63 |
| 64 | 125 | 512 | 0.97 | 3.52 / 4.17 | 4.13 / 5.12 | 4.37 / 6.75 |
| **128** | **250** | 512 | 0.86 | 3.58 / 4.29 | 4.23 / 5.26 | 4.48 / 7.06 |
| 256 | 500 | 512 | 0.71 | 3.71 / 4.54 | 4.38 / 5.57 | 4.76 / 7.62 |
| 512 | 1,000 | 512 | 0.52 | 4.14 / 5.26 | 4.72 / 6.26 | 5.45 / 11.02 |
| 64 | 500 | 128 | 0.71 | 4.12 / 5.35 | 5.90 / 7.85 | 6.33 / 10.14 |
| 64 | 250 | 256 | 0.86 | 3.60 / 4.35 | 4.78 / 6.18 | 5.13 / 8.19 |
| 128 | 500 | 256 | 0.71 | 3.74 / 4.61 | 4.93 / 6.37 | 5.31 / 8.50 |
| 256 | 250 | 1,024 | 0.86 | 3.58 / 4.29 | 3.89 / 4.81 | 4.15 / 6.56 |

- The values of `9b2e6f3`, 512 votes in 1 s, miss both 5 s and the 6 s with a silent quarter.
- Below 250 ms little is left to gain: a quarter of `T` saves 0.2 s, for 21% more heights. Each height costs two signatures per signer.
- Half the vote rate looks free without an attacker, because the bound still fits into the wait of rule F2. With a silent
  quarter it does not, and p99 passes 6 s.
- Twice the vote rate gains 0.45 s only under attack, and doubles the vote traffic.

So `fast` has 128 votes in 250 ms. This model has no limit on bandwidth or CPU, which favors the rows with more heights or votes.
