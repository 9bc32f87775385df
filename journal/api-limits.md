# Limits per HTTP client

## Problem

All limits were shared, so one client could take every connection, waiting request or stream. Unread responses and
concurrent reads of the history had no memory bound.

## Design

A fixed quota per address would have to be small to protect others, and would then break a reverse proxy, behind which all
users have one address. So a client may hold three quarters of what the others leave. Of 64 permits, three clients in turn
get 48, 12 and 3.

Users behind one proxy still compete with each other. A client at its limit therefore loses its own connections that have
stalled for 2 s, and never evicts another client's. Forwarded-address headers are not read, because any client can forge them.

Nothing limits a request rate. A client has at most 32 point reads and 4 scans in the worker pools, and its others wait.
That alone let one client's long jobs delay all others, so a pool serves the clients in rotation, and keeps one of its threads from each.

## Legitimate users

One run with real processes on a busy 32-core AMD EPYC VM (load average 64): one node behind nginx, with the proxy settings of
`deploy/nginx.conf` but without TLS and `limit_conn`. All of this went through the proxy at once:

| Traffic | Result |
|---|---|
| 500 transfers/s for 25 s | All final, p99 7.1 s, no refusal |
| 5,000 status queries/s | None failed |
| 1,500 requests that wait 12 s | All answered with 200 |
| 720 event streams, and 20 that are never read | All still open after 12 s |

Without a proxy, one node answered 20,000 status queries/s from one address for 30 s with no failure
(figures in `docs/performance.md` at `9b2e6f3`). The limits are per node, and without `--query-rate` the load generator
has about ten requests open at each at most, whatever the number of nodes (from its code, not measured).

## File descriptors

Under a hard limit of 1,024, the default of 4,096 connections let 1,500 waiting requests take every descriptor. The node stopped
at the next epoch boundary, because it could not create the proof file (one run with real processes).

Refusing to start below 5,000 descriptors would exclude a common default. The server instead leaves 512 to the rest of the node:
the store caches 128 files, and each index run stays open. Lowering the connection limit alone is not enough, because refused
connections (up to 256) and evicted ones that have not closed yet also hold descriptors. So the accept loop counts all of its
sockets, and stops accepting at the limit. `tests/test_descriptor_limit.py` repeats the run.

## The costliest request of each route

`crates/nilvara-http/tests/route_limits.rs` has one for every route of the schema, on a block of 65,536 payments with the longest references.
One client sends it 96 times at once, and reads no response. One run in one process, with the test profile at a load average of about 100:

| Route | Peak heap (MiB) | All 96 (s) | Another client's slowest look-up (ms) |
|---|---|---|---|
| `history`, `recent`, a block's `transactions` | 217 to 223 | 1.5 to 2.2 | 51 to 672 |
| `references/lookup` | 194 | 1.4 | 50 |
| `instructions` | 161 | 0.3 | 7 |
| `payments/lookup` | 159 | 0.5 | 239 |
| `transactions/lookup` | 152 | 8.4 | 24, [from 6,000](bugs/core-transaction-lookups-delay-all-payments.md) |
| `settlement-sets` | 110 | 0.4 | 82 |
| `POST transactions` | 73 | 0.3 | 77 |
| The 25 others | At most 10 | | |

Pages are still encoded on a server thread, which takes about 15 ms each. The test has no long history, archive, waiting request or currency with many holders.
