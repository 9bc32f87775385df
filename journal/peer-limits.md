# Limits on one peer

A code review found three ways for one party to take a shared resource, and one race. The limits below are computed from
the honest maximum of 100,000 transactions/s or 40 MB/s from one peer. Unit tests cover them; no flood against a running
network was measured.

## Transactions that never pay

A validly signed transaction without funds costs a signature check and no fee. About 20,000 queued ones reach the 16 MiB at
which clients get HTTP 429.

| Option | Result |
|---|---|
| Penalize the peer | Rejected: a peer that is ahead relays what looks unfunded, and one that is behind what is already final |
| A backlog share below the clients' 16 MiB | Rejected: under 0.2 s of one honest peer at full rate |
| A budget of failed admissions | Chosen: 5,000/s, above the 3,277/s at which all nodes together gossip again |

An exhausted budget also removes the peer's queued submissions, or clients would be refused until those were verified. The
share of 64 MiB leaves 32 MiB to other peers. A full mempool and duplicates do not count, since honest peers cause both
under load.

## Bytes

Frame tokens are charged after decoding, so they did not bound decryption or decoding. Each connection now has a byte
budget, and is not read while that is exhausted. Dropping frames instead would still cost the decryption, and would lose
parts of an honest sync burst.

## HTTP connections per IP address

Not added. A broker's gateway, a remote reverse proxy and `nilvara load` each open many connections from one address, and
a connection cap high enough for them does not protect the smaller pools of waiting requests and streams.

## A finalization during a snapshot installation

The old engine runs until the consensus thread handles the restart. If its finalization reached the ledger thread after
the installation, the blocks were gone and the process exited; it is now ignored. The test showed a second ordering: a
finalization already queued for the store was applied, but the new engine never got it. It now does.

## The cost of each message

`message_costs.rs` (network) and `response_costs.rs` (sync) build the costliest message of each kind, and assert its memory and CPU time. A new kind does not compile without a case. The figures are from a development build with the system allocator, for decoding and handling on the receiving thread, which takes one message at a time.

| Frame | Bytes | Memory (MiB) | CPU (ms) |
|---|---|---|---|
| Ping, acknowledgement, filter, single vote, requests and announcements of blocks, certificates, keys and chunks, keys | Up to 16 KiB | Under 0.1 | Under 0.1 |
| Addresses, hello | 512 KiB | 0.5 | 1 |
| Gossip | 512 KiB | 3 | 2 |
| Votes; signatures with echoes | 512 KiB | 11; 9 | 4 |
| Transactions of no-ops | 512 KiB | 27 | 12 |
| Block | 8 MiB | 29 | 36 |
| Certificate, compact certificate, heartbeat | 8 MiB | 24 | 16 |
| Progress, echo; response | 8 MiB | 12; 16 | 1 |
| Recovery | 8 MiB | 59 | 25 |
| Compact block, per list of votes | 1.1 MiB | 22 | 6 |
| Manifest | 2 MiB | 3 | 2 |
| Chunk | 11 MiB | 14 | 22 |

| False item of sync | Bytes | Memory (MiB) | CPU (ms) |
|---|---|---|---|
| Proof; epoch proof, headers | 4 MiB | 29; 11 | 51 |
| Snapshot metadata | 64 MiB | 95 | 88 |
| Block | 124 MiB | 150 | 3,200 |
| Run of blocks | 12 kB | 429 | 4,400 |

The list found two costs, which are now limited: a compact block of 8 MiB took 205 MiB and 137 ms, and a false block 634 MiB.

What it leaves:

- A header states no length of its payload, so a false run expands to the largest block before it fails. Its sender is then excluded, but can return under a new key. The unverified bytes of each open attempt have the same limit, and a hedge or the minimum rate ends them.
- The engine's signature checks are charged as tokens, and not measured here. Nor is the serving of a request, which two threads of a low priority do for at most 18 requests per peer.
