# A backfill that fills the link

**Problem.** At a round trip of 100 ms a node fetched 18 heights/s: four blocks at a time, uncompressed, for half of the time.

All runs are real processes (`scripts/measure_backfill.py`): four nodes, a round trip of 100 ms, 700,000 to 960,000 single transfers in the history, and 100 payments/s through all nodes meanwhile.
The 32-core machine had a load of 80 to 170, and these threads run at a low priority, so the figures at 100 Mbit/s are limited by the scheduler. The versions did not alternate. Without a backfill the p99 was 2.5 to 2.8 s.

| Version | Share of 25 Mbit/s | p99 | Share of 100 Mbit/s | p99 |
|---|---|---|---|---|
| Up to 32 ranges at once, in compressed runs | 82%, 94% | 7.1, 11.7 s | 40%, 64% | 3.2, 4.7 s |
| Also a window on the requested bytes | 83%, 86%, 84% | 2.6, 2.6, 4.4 s | 49%, 53%, 39% | 2.6, 2.6, 2.6 s |
| Also a thread for the writes | 92% | 4.4 s | 76%, 76%, 58% | 2.6, 4.3, 2.7 s |

The cause of the p99s above 4 s in the last two rows is not known. The load starts while the node is still `syncing`.

In the tests' virtual time, the final version uses 99% of 2 Mbit/s and 97% of 8 Mbit/s, with at most 163 and 111 ms of queue.

## Bytes

A run uses [the archive's codec](archive-format.md): about 118 bytes per transfer with all other traffic, instead of 233. Each of the two threads takes 2 s of CPU time per 113 MB, which allows about 440 Mbit/s (computed).
With 800 signers an empty height takes about 6 KB with its proof, so 100 Mbit/s carry 2,000 heights/s (computed).

Always dropping the prepare signatures was wrong: two repair tests showed that a recent block must come back as it was. The requester now says whether the range is old.

## The window

The first guess was that the transport's delay-based congestion control would protect the votes. But each connection may burst 384 KiB, and the node withheld finality as `delay_exceeded`.
Only the receiver sees all connections. The network's round trip is sampled once a second, which is too slow, so the window follows the lower quartile of the responses' own delays.

With a twelfth of the window per piece and one range at the start, the window never grew, and the share was 62% in virtual time. Pieces now grow when few runs are open, and eight ranges start at once.

## The oldest blocks

Concurrency competes with the ranges that their only holder prunes next, so the first four stay sequential. The faster search also exposed an old race: it discarded a staged range whose link had just
arrived, and requested it again from a peer that had pruned it. The headers that link those ranges now come 48 requests at a time.

## With enough CPU time

The shares of 58 to 76% were the scheduler's. The backfill is unchanged in these runs, which had a history of a million transfers. The payments' p99 was 2.53 to 2.58 s, against 2.54 s without a backfill, and their histories passed.

| Build and machine | Share of 100 Mbit/s | Share of 25 Mbit/s |
|---|---|---|
| `27a6ec52`, on 4 cores of a quiet VM | 86%, 86%, 80% | |
| `b89b1c64`, on the shared VM | 80%, 87%, with a high priority | 95% |

At 100 Mbit/s a run lasts only 11 s, which includes the window's slow start.
