# Finality after one block

The previous design is at commit `9b2e6f3`, and the entries on hold-out, tie-break, turns, the provisional root, pauses and
the margin rule describe it. There the chain forked freely, and a signer prepared once per height after a 6 s margin. Its p99
was 10.3 s at 800 nodes and up to 32 s under withholding (real), and four rounds of attack each found a new stall, the longest
1,011 s (simulated). Round numbers would have fixed the stalls alone. Letting miners vote only on prepared blocks also removes
the margin, because honest votes no longer split. The cost is that the chain stops without a quorum.

The design that this started from differed from `docs/protocol.md` in the points below.

## Rules that were wrong, or would not scale

| Starting design | Problem | Now |
|---|---|---|
| A decided commit raises the durable `committed_height` | On paper: all nodes restart after deciding at `h` and before storing a child. Nobody holds `h`'s certificate, and nobody may prepare `h` again | The decision is durable only once it is sent, with the child that carries the certificate |
| R2 stores its limits | The same deadlock after a second restart, if `H`'s certificate was only in memory. Likewise for the commit certificate that closes an epoch | The signing state holds those certificates until a stored block replaces them. One test restarts all nodes 48 times across over 20 epochs |
| Each signer answers each nonce, with its highest certificate | 640,000 reports of 35 kB when 800 nodes restart (computed) | A heartbeat lists all new nonces, 8 bytes each: 5 MB per node. It has no certificate: a node counts a report once its own tip has reached it, so a false height only goes uncounted |
| A block carries the newest commit certificate | 35 kB per block at 800 signers, and each node holds another subset of the commits, so compact relay would miss | No block carries one. Only C5 read it, and that is now policy |
| Without progress, resend block, signatures and certificates | Own signatures do not cross a healed partition if the neighbours have them already. Resending all is 3 Mbit/s on links that may be the cause (computed) | A 200-byte summary to one peer, which answers with what is missing |
| Tickets rank the leaders, and the table does in backoff | Nodes that disagree on backoff, such as restarted ones, disagree on the best block until all have timed out. So do nodes that lack a ticket | One order from the table. Local knowledge moves only due times. See [leader-tickets.md](leader-tickets.md) |
| Sync makes blocks final | Stolen keys could then feed a cut-off node any history | Sync only stores. A later block that meets section F reports them |

Routing reports back along the request's path would cost 0.6 MB instead of 5 MB, but a fast attacker is on most such paths.

Keeping the layout of headers and commit statements means that receipt verifiers need no upgrade. Prepares took a new hash
domain, because a replayed prepare certificate of the old rules, on a block above the upgrade's base, would have halted the network.

## Wrong first attempts

- All six nodes of a new devnet proposed at heights 1 to 3, since each had resumed and had only older heartbeats of the others. Leaders
  are now skipped only while a quorum says that it signs.
- Any payload that lost to an empty block shrank later payloads. A 25% attacker that released its empty rank-0 block late drove the
  limit to 96 kB, and p99 to 40 s (simulated, 800 nodes). Only a better-ranked loser counts now, and `balance` fell to 10.7 s.
- Sizing payloads by their validation time was rejected on paper: under a pure 2 s delay it shrinks them to nothing. Transactions that
  have spread are nearly free, so a slow payload raises their minimum age instead, which costs no throughput.
- Each batch from sync restarted the `2Δ` wait of F4, during which the node fell behind far enough to sync again: a stall of 347 s
  (simulated). Blocks that the engine has committed itself no longer restart it.
- The leader draw was seeded by the network id and the height, so that no leader could grind it. But the table is sorted by key, and an attacker
  could choose keys that cover all draws of a height. The boundary's hash as the seed was wrong too: its leader regrinds that
  for free, and 1e10 hashes buy 18 consecutive heights (computed). The seed is now an epoch's smallest vote, and the weights are those from
  before that epoch. In backoff every signer is a leader.
- [liveness-check.md](liveness-check.md) has the other stalls that an independent check found.
- A disqualified leader still delayed the next rank. A run of them under `bounce` gave a p99 of 17.2 s in a three-minute test (simulated). Worse
  leaders now move up at once: 8.6 s over eight other seeds of ten minutes.
