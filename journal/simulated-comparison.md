# Finality after one block against `9b2e6f3`, simulated

Each build ran its own simulator: `9b2e6f3` at its risk bound of 1e-4, and 1d2e2b8 at 1e-9. The options were
`--nodes 16 --relays 784 --seeds 4 --parameter initial_vote_work=16 --delays ordinary`, for 150 s to 10 minutes. Seconds:

| Case | `9b2e6f3` | One block |
|---|---|---|
| No fault, p50 / p99 | 8.7 / 9.8 | 3.5 / 4.3 |
| `delay 500ms` | 12.7 / 16.2 | 6.8 / 8.4 |
| `delay 1s` | 16.3 / 29.2 | 11.0 / 16.0 |
| `--delays random` | 14.5 / 22.6 | 9.1 / 19.1 |
| `--delays maximal` | 22.8 / 34.9 | 17.6 / 26.0 |
| `payload-delay 3s` | 14.3 / 22.5 | 11.1 / 18.3 |
| Recovery after a 50/50 partition of 60 s | 11.4 | 5.5 |
| Recovery after 60 s of `delay 5s` | 12.0 | 7.8 |
| Recovery after all nodes restart | 16.9 | 5.9 |
| Recovery after all restart, five with empty disks | 17.0 | 6.0 |
| `--profile one-block`, two seeds of an hour, load from the third minute | 20.6 / 28.8 | 25.6 / 34.0 |
| `--profile k51`, likewise | 41.6 / 54.2 | 46.1 / 69.8 |

A 25% attacker with one key, p50 / p99. The strategies share only their names, since each aims at its own build's rules.

| Attack | `9b2e6f3` | One block | `9b2e6f3`, chosen delays | One block, chosen delays |
|---|---|---|---|---|
| `silent` | 9.1 / 10.6 | 4.0 / 5.0 | 22.0 / 42.0 | 21.0 / 34.5 |
| `private-fork` | 10.7 / 15.3 | 4.3 / 6.9 | 19.8 / 32.9 | 20.2 / 33.3 |
| `withhold` | 9.7 / 19.4 | 4.6 / 12.1 | 22.1 / 48.2 | 23.1 / 71.2 |
| `balance` | 10.9 / 13.9 | 4.1 / 10.5 | 19.1 / 34.0 | 14.5 / 35.3 |
| `equivocate` | 9.4 / 15.4 | 3.6 / 6.8 | 20.4 / 36.4 | 14.3 / 54.5 |
| `bounce` | 10.8 / 14.2 | 4.2 / 7.5 | 20.6 / 42.4 | 21.4 / 49.5 |
| `censor` | 10.1 / 12.7 | 4.0 / 9.4 | 17.6 / 43.0 | 13.2 / 45.0 |
| `cold-block` | 9.6 / 18.7 | 4.2 / 9.4 | 18.6 / 33.8 | 14.2 / 31.9 |
| `combined` | 10.1 / 19.7 | 4.5 / 13.1 | 21.9 / 40.9 | 19.4 / 53.5 |

## Where the old design wins

- **The slow profiles.** Its margin could be reached before a block had all `k` votes. A commit now waits for the next
  prepared block, and the bound is 100,000 times smaller. A new network's first final block takes 62 s on `one-block` instead of 27 s.
- **The p99 under chosen delays**, for most strategies. A height now takes three message delays, and a lost height delays every transfer.
  These short runs do not show the old design's rare stalls of several minutes.

With ordinary delays, or with faults and no attacker, the new design won every case on `fast`.
