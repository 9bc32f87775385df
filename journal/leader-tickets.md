# Tickets against table ranks

The starting design ranked leaders by *tickets*: a vote on height `j` enters the draw of one of the heights `j + 3` to `j + 18`.
A miner that has crashed soon has none. The alternative draws ranks from the signer table, and skips signers without a recent
heartbeat. `--variant ticket-ranks` keeps the first.

Simulated at 1d2e2b8: `simulate --nodes 13 --relays 787 --seeds 3 --duration 8m --parameter initial_vote_work=8`, with
ordinary delays unless stated. An attacker has 25% and ten keys. Seconds:

| Case | Table | Tickets |
|---|---|---|
| No attacker, p50 / p99 | 3.55 / 4.28 | 3.55 / 4.28 |
| `silent` | 4.15 / 5.25 | 4.15 / 5.25 |
| `equivocate` | 3.65 / 7.23 | 3.65 / 7.25 |
| `combined` | 4.58 / 11.5 | 4.53 / 10.6 |
| `combined`, chosen delays | 20.6 / 48.2 | 20.1 / 55.5 |
| `bounce`, chosen delays | 21.9 / 55.6 | 22.0 / 61.4 |
| Three nodes down for 30 s of every 70 s: longest wait for a block | 5.6 | 2.5 |
| A 6:7 partition for 60 s of every 160 s: longest stall after a heal | 6.4 | 19.5 |

The expected gain of tickets, that a silent quarter costs no timeouts, also comes from heartbeats. Tickets did better around
crashes, and worse after a partition. Backoff uses the table, so nodes that leave backoff at different heights disagree on the
best block; that is the likely cause, which was not traced. With the table, such nodes differ only in their timers.

The comparison favors tickets, because these attackers neither hoard nor aim them. `private-fork`, which hides its votes,
simply never led. The table is the default: it is as fast, and there is one order instead of two.
