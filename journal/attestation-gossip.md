# Spreading and verifying attestations

## Problem

With 800 signers a quorum is 534 signatures and a certificate is 35 kB. There are two per block. If every node sent
each to 8 peers, that would be 560 kB/s per node at one block a second, on top of the attestations that built them.

## Options

| Design | Per statement and node (computed) | Verdict |
|---|---|---|
| Relay every attestation and every certificate | 800 verified and relayed, plus 35 kB per link | Rejected |
| Aggregate with BLS | One signature takes 1.8 ms to verify (design study), so relays cannot check single ones | Rejected |
| Relay attestations until the node has a quorum, and no assembled certificate | 534 verified and relayed | Chosen |

A node that has relayed a quorum has given each peer a quorum, so stopping is safe. The exceptions are a link that was
down, and an equivocating signer whose other attestation the peer kept. The next block's certificate and the resends
repair both. Sending the certificate to each peer that shows an equivocation would save about one block interval in the
second case; it was not built.

An attacker can assemble a certificate first, from its own withheld attestations, and so make nodes relay it whole. That
costs the first row's bandwidth at worst.

Duplicates are dropped only against verified messages. Dropping them against queued ones would let a peer mask a valid
attestation by sending it in a batch with an invalid one. A failed batch is split by sender, not by bisection: honest
peers relay only valid signatures, so one more pass suffices however many are invalid.

## Measurements

`cargo run --release -p nilvara-consensus --example attestation_cost`: real Ed25519, 800 signers, 8 copies of every
attestation, one core of a loaded AMD EPYC VM, 21 runs.

| New attestations per poll | CPU per certificate, median (range) |
|---|---|
| 1 | 18.4 ms (18.1 to 18.7) |
| 8 | 11.6 ms (11.4 to 12.2) |
| 64 | 13.2 ms (11.6 to 14.1) |

Batches beyond 8 gain nothing, because every key is distinct. So the engine never holds an attestation back to fill a
batch, which would add latency at every hop. Two certificates a second cost 2.3% to 3.7% of a core.

Not tried: signing only every second height would halve this cost and the traffic, and add up to one block interval
of latency.

## The consensus thread with 800 signers

`perf` on `nilvara simulate --nodes 800 --duration 9s --seed 3`, whose signatures cost nothing. Echoes took a third of the time: each hashed 13 kB of prepares, each incomplete one scanned all prepares at every poll,
and each poll sorted them. Now a bitmap tells whether an echo is complete, the echoes of a poll that name the same signers share one digest, and the two lists of prepares are merged.

| One run each, with equal transcripts | Before | After |
|---|---|---|
| CPU time per node and simulated second | 21.6 ms | 16.6 ms |
| Of that, verifying echoes | 5.3 ms | 1.3 ms |

Heartbeats now share the batch of the prepares and commits. The four of a poll were too few for the vector verifier, so this should save about 4 ms per second (computed, not measured).

Not built: cached keys, and dropping late prepares. All signatures take about 20 ms per second (computed), commits already stop at the quorum, and each late prepare is its signer's anchor.
