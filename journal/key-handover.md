# Handing a key's weight to a new one

## Problem

Weight belongs to the key that mined it, for a window of a day. An operator that replaced its key was an absent signer
meanwhile, so two of four stopped finality.

## Options

All were compared on paper.

| Option | Result |
|---|---|
| Run both keys for a day | Needs a second node, and a leaked key keeps its weight |
| A ledger transaction | Block validity would depend on payloads, which are checked later and elsewhere |
| A signed message that any leader includes | Needs gossip, a pool, replay protection and limits against spam |
| **A field in the key's own block** | Chosen. The leader's signature authorizes it, and the parent hash prevents replay |

A key with 1/800 of the weight leads 4.5 blocks per epoch, so 1% of such handovers miss a whole epoch. The new key need not consent,
since anyone can already mine for any key. A thief of the old key can hand the weight to itself, if its block is the epoch's last with a handover
of that key. It could sign with that weight before, too.

The handovers apply at the boundary, all at once. Applying each in its block would copy the whole window, about 1 MB, for every
block of an attacker.

The node switches keys by itself at the boundary, because a restart at that moment is the outage that this avoids. The first plan kept
the signing state under the old key and named the new one in the configuration. The later restart with only the new key would then have
found no signing state: two of four would have been untrusted, and below the 60% of rule R2. So the store moves the state and its trust to
the new key at the first start, and retires the old key's record.

## A signature in heartbeats

With [re-election](re-election.md) only an eighth of the heights is drawn, so a key with 1/800 of the weight led 0.6 blocks per epoch, and one with 1/10,000 waited about 20 epochs (computed).
Heartbeats by now give the third option its gossip, its pool of one entry per signer, and its rate limit. So a heartbeat carries the signed handover, and any leader includes it as a chain operation.

| Against a replay after a revocation | Verdict |
|---|---|
| A sequence number per key in the chain state | Changes the snapshots, and a restarted node must learn its last number |
| **The signature names the signer's tip, and lasts for the heights of `6Δ` in that epoch** | Chosen. A node repeats its revocation while the chain says otherwise, so a replay wins only within 12 s of a boundary, and only for a key that the operator had named |

The field in the key's own block remains, because blocks of version 3 have it. A signer with 1/901 of the weight that led no block was recorded within 15 s in the engine's test.
