# Payment ids in the ledger

## Problem

A payment's identity was a slot in a lane. Idempotency keys were hashed into 1,024 shared lanes, and guards with 2,048 buckets kept the
processes of one sender from repeating a payment. Buckets collided, so unrelated transfers were rejected, and a full ledger could deny an
account the lane of its key. Version 4 gives each payment a 16-byte id. This entry covers how the ledger remembers those ids.

## What consensus remembers

| Option | State at 10,000 payments/s | Verdict |
|---|---|---|
| Every id for ever | 17 GB a day at 20 bytes (computed) | No bound |
| Ids until a signed expiry | Bounded, but a key that is signed again after the expiry pays twice | Wrong for idempotency keys |
| The ids of the last 256 blocks, and a signed `checked_height` from an index look-up | About a million ids | Chosen |

Offers and drafts outlive the window. A longer window per account would keep all ids of a busy account. A retention record keeps one.

## The window's structure

It must follow the tentative branch, roll back, and appear in snapshots without being hashed again.

| Option | Bytes per id | Notes |
|---|---|---|
| Cells | Over 60 (computed) | Rows are never removed |
| A map from (account, id) to height, plus a list per height | 49 to 77 (computed) | Stores each key twice, and needs an undo log for repeated ids |
| One immutable list per height, and a hash table of 32-bit serial numbers | 38.4 (measured with 262,144 ids, after the window turned over) | Chosen |

A list is the block's delta, the snapshot's chunk and the unit of pruning, and caches its hash. A repeated id is one more table entry, so
reverting a block needs no undo log. A sender could close one id in every block and make each look-up visit 256 entries, so finalization removes
the earlier entry. The table uses SipHash with a random key, because senders choose ids freely. Only the ledger's thread reads the window, so it has
no lock. The cost is that a decided batch is refused only after its signature is verified.

One chunk per height gives a snapshot up to 256 small chunks. The snapshot writer slept 100 ms per chunk, and now paces by bytes.

## Outcome chains

A chain is five consecutive cells, about 95 bytes per sending account (computed). A table of its own would take 40, but would need its own
branch switching and copy-on-write for exports. The cells are in no pool and use no prepaid cell. Otherwise a first batch would raise the price of the
account's later balances, and could fail in a full ledger.

## Limits that the first design lacked

- A Cancel has 18 bytes, so the limit on operations allowed 786,432 ids per block: a window of 7.7 GB for about 2,000 NIL (computed). A block now has at
  most `max_payload_bytes` / 256 payments, which gives 970 MB.
- Retention records cost only a fee, so they have a capacity of their own. Filling it costs 375 NIL a day at the defaults, and blocks new offers.
- A batch at the end of its window is gossiped, never included, and never pays. Admission requires 16 remaining heights.

## Early payloads

A busy leader executes its payload before it knows the block's ledger time. The executor records the interval of times in which every comparison
with a deadline or an expiry has the same result, and the payload is reused if the real time lies in it. A Retain stores the time, so it forces a rebuild.

## Measurements

One thread of a shared 32-core Xeon at a load average of 19 to 56, in the dev profile with `opt-level = 3` for the ledger and the types. There are a
million accounts, eight of which send half of the traffic, and 4,000 payments per block, so the window holds a million ids. Signature verification
is not included. The table has the range of the medians of three alternating runs, in µs per payment.

| Traffic | Admit | Build (leader only) | Check | Finalize | State root |
|---|---|---|---|---|---|
| Plain, single | 1.2 to 1.5 | 1.2 to 1.6 | 1.4 to 1.8 | 1.0 to 1.3 | 86 to 107 ms |
| With ids, single | 3.5 to 4.0 | 3.6 to 5.0 | 4.2 to 5.7 | 2.9 to 3.5 | 155 to 188 ms |
| Plain, 250 per transaction | 0.02 | 0.29 to 0.33 | 0.31 to 0.35 | 0.12 to 0.14 | 56 to 77 ms |
| With ids, 250 per batch | 0.44 to 0.66 | 1.3 to 1.6 | 1.3 to 1.8 | 0.41 to 0.64 | 79 to 114 ms |

```sh
cargo run --release -p nilvara-ledger --example ledger_benchmark -- --blocks 600 --transfers-per-block 4000 --payment-ids --transfers-per-transaction 250
```

A validator thus spends 11 to 13 µs on a single payment and 2.2 to 3.0 µs on a batched one, against 3.6 to 4.5 and 0.45 to 0.51 without ids. The profile is flat:
SHA-256 and the window's cache misses lead. Unlike accounts, the window and the chain cells are not prefetched, so there is headroom. The state root of
this run hashes the whole window, and with single payments also the 3.5 million chain cells of 700,000 senders.

The first version visited every key of a block at finalization to find repeated ids, and hashed each key between two cache misses when pruning.
Recording the repetitions at insertion and hashing a list first took finalization from 967, 883 and 949 ns per batched payment to 587, 605 and 482 ns
(alternating runs, load average 29 to 33). The two changes were not measured separately.

## Whole nodes

Release builds on a quiet 32-core VM (AMD EPYC without AVX-512 IFMA), with real nodes on loopback. [Performance](../docs/performance.md#payments-with-ids) has the clients' present figures.
At `c32df1d`, their p99 was 2.57 to 2.60 s with Python's futures, 2.67 to 2.82 s with its threads, and 2.65 to 2.72 s in Rust, against 2.47 to 2.53 s for plain transactions.

In `nilvara fault-suite --nodes 32 --rate 10000 --scenario kill`, eight nodes are killed and restarted four times during 30 s of load. The builds alternate.
Every history passed its check, and nothing stayed pending.

| Figure | `9d47542`, plain transactions | Payments with ids |
|---|---|---|
| p99 (s) | 3.60, 6.22, 3.59 | 3.59, 3.55, 4.47 |
| p99 of the worst 10 s (s) | 3.79, 6.50, 3.76 | 3.77, 3.75, 4.69 |
| CPU time per transfer and node (µs) | 23.6, 24.2, 23.1 | 44.2, 43.2, 42.3 |
| Largest node (MB) | 217, 222, 224 | 471, 479, 516 |

These are the other figures of the same `kill` runs, in their order. Each had an intended rejection rate of 1%, no other rejection, no refusal and a longest stall of 3.8 s.

| Build | Transfers | Decided double spends | p50 / maximum (s) | Recovery (s) | Largest `risk` | Cores per node | Mbit/s sent |
|---|---|---|---|---|---|---|---|
| `9d47542` | 289,961 | 1,461 | 2.66 / 3.97 | 5.1 | 1.3e-12 | 0.22 | 14.7 |
| `c32df1d` | 297,501 | 1,501 | 2.65 / 3.98 | 6.0 | 5.0e-10 | 0.41 | 17.0 |
| `9d47542` | 286,037 | 1,437 | 2.81 / 6.93 | 5.2 | 2.0e-13 | 0.23 | 14.7 |
| `c32df1d` | 309,354 | 1,554 | 2.62 / 3.96 | 6.6 | 3.3e-11 | 0.41 | 17.1 |
| `9d47542` | 292,977 | 1,477 | 2.66 / 3.96 | 5.1 | 9.0e-13 | 0.22 | 14.7 |
| `c32df1d` | 317,697 | 1,597 | 2.68 / 4.86 | 5.5 | 4.6e-12 | 0.40 | 17.0 |

A run of 30 s does not fill the window of 256 blocks, so its memory is not the steady state. The builds differ in more than ids, and the extra 20 µs were not profiled.

An earlier series on another such VM lost its verdicts and totals, because our parser expected only JSON on standard output. Its timelines remain, and all six ended without a backlog.

| Build | p99 of the worst 10 s (s) | Recovery (s) | CPU time of the whole VM (s) |
|---|---|---|---|
| `9d47542` | 3.75, 3.73, 4.80 | 5.9, 5.8, 5.7 | 380, 369, 349 |
| `2b42563` | 3.75, 5.51, 3.75 | 6.1, 6.8, 6.4 | 612, 652, 502 |

The Rust client ran seven times on one devnet, each time as a new process of the same account: three runs of 20 s, one of 40 s that completed the million (p99 2.70 s, plain 2.51 s), and three more of 20 s.
Its plain transactions run beside the payments, at 10 per second. Python's run before them, at 50 per second, on a devnet with epochs of 16 heights. Python used 6.5 to 7.7 s of CPU time per 18,000
payments with futures, and 12.7 to 14.4 s with threads.

The [saturation runs](../docs/throughput.md#saturation) split the CPU time by thread, in µs per final transfer and node. The payment index includes its store's workers.
Its thread has a low priority, and we did not record whether it kept up, so its figures are lower bounds.

| Load | Payment index | Ledger | Verifier | Network | Pending 10 s after the load, millions |
|---|---|---|---|---|---|
| `9d47542`, single | | 4.6, 4.0, 4.1 | 10.7, 9.5, 9.7 | 6.4, 5.0, 5.3 | 0.99, 0.40, 0.47 |
| `e19a375`, single, plain | 8.5, 10.3, 9.1 | 3.7, 4.5, 3.9 | 9.1, 11.0, 9.7 | 4.9, 6.0, 5.2 | 1.02, 1.38, 1.12 |
| `e19a375`, single, with ids | 13.7, 16.4, 14.8 | 8.8, 10.7, 9.2 | 11.2, 12.6, 11.0 | 6.9, 7.7, 6.4 | 1.75, 1.92, 1.78 |
| `9d47542`, batched | | 0.5, 0.6, 0.6 | 0.2, 0.2, 0.2 | 0.5, 0.5, 0.5 | 0, 0, 0 |
| `e19a375`, batched, with ids | 7.2, 7.4, 7.9 | 2.6, 2.7, 2.5 | 0.4, 0.4, 0.5 | 0.9, 1.1, 1.3 | 7.50, 7.64, 7.79 |

The index is the largest cost with ids, so its [replacement](payment-index.md#sorted-tables-of-pointers) comes first. In earlier series on a shared host, `b7add70` reached 106,000 to 110,000 single and 546,000 to 595,000
batched transfers per second, and `9b2e6f3` reached 70,000 to 85,000 and 293,000 to 335,000.

## The model test

`tests/ledger/model` compares three ledgers on random block trees with a model that never forgets an outcome. It crosses the version switch on rival
branches, restores snapshots, skips ahead to the end of the window, and draws checked heights next to every boundary. It failed for each of twelve
mutations:

| Part | Mutations |
|---|---|
| Window | Skip only above `C + 1`; valid one height longer; pruned two heights early; two heights missing from the snapshot; one key lost when a branch is applied again; an atomic batch with a skip is valid |
| Retention | Not updated by an outcome; not seeded from the window; covers one more height; not reverted with its block |
| `U` | Not checked for a long-lived batch; not reverted with its block |

It also found a bug in admission. A retention record has only the tip's last outcome, so a tentative outcome hid a final one, and a decided batch
stayed in the mempool. The check now consults the window as well. Block validity was not affected.

## Python with a thread per call

Timing each stage of 18,000 calls at 1,200/s, with real nodes on a busy machine, showed three causes of its p99:

| Cause | Size | Change |
|---|---|---|
| One run per block stored the last final block before it reported | 50 to 150 ms for a sixth of the runs | It reports first if later calls are running |
| Full garbage collections | 60 to 190 ms, five times | Fewer objects per waiting call: four times |
| The pool starts its 3,000 threads in the loop that schedules the calls | 3 to 16 s for 4,000 threads at a load average of 70 to 140 | None: it is the caller's |

With the threads started first, the two changes together took the p99 from 2.53, 2.59, 2.56 and 2.58 s to 2.53, 2.50, 2.55 and 2.53 s (alternating pairs), against about 2.4 s for plain transactions. `time_clients.py`, whose pool grows
during the run, still gave 8.08, 2.80 and 3.02 s against 2.37 s at a load average of 60 to 75. It was not repeated on a quiet machine.
