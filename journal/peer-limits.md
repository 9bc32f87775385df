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
