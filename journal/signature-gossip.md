# Fewer bytes: flooding against reconciliation for signatures

## Problem

A node may send 10 Mbit/s, of which the transfers need 5.9. With 800 signers and 1.2 blocks per second, ten copies of every
prepare and commit alone would be 9 to 10 Mbit/s (computed). Yet prepares are on the critical path, and a quarter of the nodes may withhold.

## Options

Pure reconciliation, in which peers announce and the node requests, costs three trips per hop. It took 765 instead of 255 ms
[for votes](vote-gossip.md), so it was not built again. Instead a node learns which peers deliver each signer first, asks those to
push, and reconciles the rest. `prepare_copy_count` sets their number, and 64 floods.

Simulated as in [backpressure.md](backpressure.md), with 300 nodes and 0.5% loss. The time runs from a proposal until 99% of the
honest nodes hold its prepare certificate: median / maximum of about ten blocks, one seed. Withholding starts after the parents are learned.

    ... --nodes 300 --loss-share 0.005 --transaction-rate 0 --set prepare_copy_count=2 [--faulty-share 0.25 --fault withhold]

| Pushing peers | Signatures, kB/s per node | No fault | 25% announce and withhold |
|---|---|---|---|
| All | 478 | 365 / 395 ms | 430 / 440 ms |
| 3 | not run | not run | 460 / 545 ms |
| **2** | 87 | 365 / 405 ms | 475 / 605 ms |
| 1 | 70 | 385 / 420 ms | 490 / 715 ms |

**Choice: two.** It is as fast as flooding at under a fifth of the bytes. It does not wholly keep flooding's indifference to
withholding: that costs 45 ms more at the median, and 165 ms more for the slowest block. On 800 nodes it took 410 ms, and 535 ms with
withholding. An attacker that alternates between fast delivery and withholding was not simulated.

Only a verified signature makes a peer a parent. Announcements would be a more exact signal, but anyone can send those early.
Commits have slack, so one peer pushes them. Each epoch starts with one flooded block, because signer indexes change.

## Certificates

Nearly every node assembles each certificate itself, so an announcement of 83 bytes is enough. My first version always announced.
But a fetch takes three trips while the delay monitor sees one, so a delay of 1 s per link would have broken the bound of rule F2
unnoticed. Certificates are now pushed over slow links, and whenever their signatures were not gossiped.

A signer can make two valid signatures on one statement, and a bitmap cannot tell them apart. The receiver then downloads the
whole block, and from then on includes that signer's signatures in full. An attacker with many keys can spend one per block, at
one more round trip per hop for that block.

## The other bytes

| Traffic | Change | kB/s per node, simulated |
|---|---|---|
| Votes | Still flooded, with the miner's key as a two-byte index of the link | About 250 (computed) to 73 |
| Keys of payloads | Pushed for two hops, then requested | 198 to 50 on 64 nodes; 24 on 800 |
| Heartbeats, 200/s | Along trees | About 280 (computed) to 54 |
| Transactions | LZ4 per frame, in the transport | Not measured alone |

Requested keys took the median time to a complete payload from 285 to 320 ms on 64 nodes, and from 395 to 585 ms with withholding.
The time to the certificate rose by 10 and 40 ms.

Before LZ4, 800 simulated nodes at 4,000/s sent 10.8 Mbit/s each with packet headers: 837 kB/s of transactions, 197 of signatures,
73 of votes, 62 of blocks and certificates, 54 of heartbeats and 35 of the rest.
