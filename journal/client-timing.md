# Timing the SDKs and the CLI

Real processes: a devnet of four nodes on loopback with the `fast` profile, release builds, Python 3.11. The machine has
32 AMD EPYC cores and was shared, at a load average of 100 to 280, so short times are noisy.

```sh
cargo build --release -p nilvara -p nilvara-client --bins --example time_client
NILVARA_BINARY=$PWD/target/release/nilvara python sdk/python/tests/time_clients.py cli python rust
```

## Figures

One run. Finality itself takes 6 to 7 s here.

| CLI | Small | Large |
|---|---|---|
| `transfer` | 7.1 s | |
| `status`, `balance`, `receipt get`, `receipt verify` | 10 to 45 ms | `balance` with 1,024 lanes: 12 ms |
| `pay`: 1 row; three successive files of 100,000 rows | 6.8 s | 8.5, 9.0 and 8.8 s |
| `pay --dry-run` | 35 ms | 0.6, 1.2 and 1.3 s |
| `pay` again, with nothing left to pay | 21 ms | 1.7, 1.8 and 2.1 s |
| `statement`: 2 transfers; 100,000, 200,000 and 300,000 | 15 ms | 0.8, 1.9 and 2.7 s |

An earlier run, before the two changes below, paid the large files in 9.9, 8.3 and 8.4 s.

| SDK step, Rust / Python | 1 transfer | 100,000 at 256 per signature | 100,000 singly signed |
|---|---|---|---|
| Sign | 0.2 / 13 ms | 0.05 / 1.0 s | 2.8 / 4.9 s |
| Settle | 6.5 / 7.1 s | 6.7 / 6.4 s | 9.3 / 12.3 s |
| Follow from a cursor | 7 / 6 ms | 0.5 / 0.4 s | 0.8 / 2.4 s |
| Get a receipt | 3 / 8 ms | 5 / 22 ms | 13 / 20 ms |
| Verify it | 0.9 / 2 ms | 3 / 17 ms | 0.9 / 3 ms |

The columns are not like for like: Python used four nodes and parsed 100,000 distinct addresses, Rust one node and one
recipient. The earlier run signed singly in 3.0 / 5.5 s. An exchange took 6.4 s in Python. Not measured: receipts with
hundreds of signers or epochs.

A later run, at a load average of 25 to 50, made three exchanges with each client. It paid the large files in 8.0, 8.9
and 9.2 s.

| Exchange step | Rust | CLI |
|---|---|---|
| Offer | 1.6, 2.8, 1.9 ms | 33, 34, 31 ms |
| Sign the acceptance; `exchange show` | 0.7, 1.9, 0.8 ms | 10, 23, 48 ms |
| Settle; `exchange accept` | 6.7, 6.3, 6.4 s | 7.2, 6.3, 6.4 s |

## HTTPS

By default the HTTP library reads the system's root certificates for each client, and the load generator has a client
per node. The SDK therefore reads them once per process, and only for an `https` URL. As means of 20 runs, `nilvara
status` took 20, 21 and 22 ms over HTTP, and 49, 49 and 51 ms through nginx 1.22 with `deploy/nginx.conf` and a password.
A transfer and the Python example also settled through that proxy.

## The two worst gaps

Old and new binaries ran alternately, three times each, on an account with 300,000 bulk payments and 1 million other
transfers.

| Path | Before | After |
|---|---|---|
| `pay --dry-run`, 1 row | 7.4, 6.1, 5.9 s | 16, 27, 12 ms |
| `pay --dry-run`, the 300,000 paid rows | 7.9, 6.8, 6.8 s | 2.3, 2.5, 2.2 s |
| `transfer` with the first node under SIGSTOP | 26.7, 26.0, 26.2 s | 11.1, 11.1, 10.9 s |

1. `pay` read the account's whole history. It now reads only its rows' lanes (`journal/bulk-payments.md`).
2. A client saw a node stay silent in a request to all nodes, and still sent it the submission, which cost the 15 s
   request timeout. It showed as a Python test that took 29 s. Both SDKs now leave such a node at once. The remaining
   4 s are two requests to all nodes, of 2 s each.

## With block version 3

One run at a load average of 200 to 450. Finality takes 2.3 s. The back-office files and 167 generated variants of three of them were
read correctly or refused with their cause.

| Step | Time |
|---|---|
| `pay`, 100,000 rows to existing accounts; to new ones | 7.4 and 7.7 s; 45 s, at the ledger's limit of 1,024 accounts per block |
| `pay`, one row after 300,000 rows; its dry run after 200,000 transfers of an SDK | 5.6 s; 3.7 to 4.3 s |
| `statement`, 100,000 to 300,000 transfers | 1.1 to 3.1 s |
| Settle 100,000 transfers at 256 per signature, Rust / Python | 3.3 / 2.9 s |
| Sign them | 0.1 / **12.3 s** |

The last was the worst gap. Python checked each new recipient with libsodium's subgroup test, a full scalar multiplication. Adding the identity
point shows as much as the ledger requires. Parsing and checking an address fell from 70, 73 and 66 µs to 31, 34 and 35 µs, in alternating runs.
`pay` still reads the sender's whole history unless `--from-height` bounds it.

A statement for a month before the genesis was "closed" and empty, which is wrong on a successor network. It is now refused.
