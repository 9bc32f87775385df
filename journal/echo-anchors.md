# Echo anchors

## Problem

The vote bound counts the votes that provably follow a value that this node made. That value was the node's prepare on the *parent*, carried in the block. With every message
taking `d`, it is made at `-d` and the first votes arrive at `3d`, so the attacker is credited with `4d` of mining for nothing. The bound is met at `5.74d + 0.42 s`, and at
`7.73d + 0.73 s` while a quarter of the miners is away (formula). A lost region is that case, so this wait is in the main figure.

## Options

| Anchor | Bound met at (formula) | Verdict |
|---|---|---|
| The prepare on the parent | `5.74d + 0.42 s` | Stays as the fallback |
| Votes commit to the child, which carries the prepares | `6.05d + 0.42 s` | The extra hop costs more than the fresher anchor gains |
| Votes on a block without a certificate | `4.05d + 0.42 s` | Unsound: stolen keys can finalize a rival of a block that honest miners have only seen |
| Votes commit to earlier votes | Fast on 12 nodes | One miner among 800 finds a vote every 1.5 s |
| **Votes commit to the prepares that their miner holds** | `4.37d + 0.42 s`; `5.36d + 0.73 s` | Chosen |

## Where the digest goes

A digest of 16 bytes in each vote would change the block format, and add about 260 GB a year to every archive (computed). The nonce is free, so it carries the commitment instead.

- All 64 bits as a hash would make honest miners hash twice per attempt. An attacker who skips that would mine twice as fast, and gain weight. So seven bytes are a tag, and one is a counter: 0.4% overhead.
- A tag of 56 bits is no second-preimage-resistant digest, but needs only to be dearer to hit than a vote is to mine. With `H` hoarded attempts, a search attempt is worth `H / 2^56` mining attempts.
  My first rule bounded `H` by ten years of mining, which the review showed to disable echoes above one core. The block's own anchor bounds it by seconds instead.
- With 48 bits and a 16-bit counter, one lucky tag could release 256 hoarded votes at once, with a probability near 1e-8. So each tag counts once, and the miner draws a new salt after each vote.

## How it travels

A flooded vote has 12 bytes and arrives about ten times. With 800 signers an echo has 139 bytes, which would add 5.7 Mbit/s (computed). It is therefore a separate message that follows the pushes of its
miner's prepares, in about two copies and without repair: 1.1 Mbit/s (computed). It proves itself by its work, so a relay can drop it but not alter it, and needs none of the prepares.

Later changes deliver echoes under load, and [extend them to late prepares](vote-bound-latency.md).

## Not built

A faulty signer can give miners different valid prepares, or give one to only some. Others then cannot recompute the digests, and fall back to the old anchor. Excluding such signers was reviewed and dropped: a restarted
honest signer also signs twice, a late prepare evades the rule, and an attacker with 2,500 keys spoils a height per key. `--variant no-echoes` therefore shows what such an attacker achieves.

## Gain

Simulator, level `vote_bound`, two seeds of 90 s, p50 / p99 in seconds. The attacker's votes have no echoes.

| Case | Without echoes | With echoes |
|---|---|---|
| Alone, with the delays of 800 nodes | 3.15 / 3.90 | 3.05 / 3.75 |
| The same beside `silent` | 4.23 / 5.20 | 3.40 / 4.45 |
| Alone, every delay 2 s | 17.15 / 20.50 | 16.70 / 19.90 |

Alone, the commit certificate comes about as late as the bound, and hides most of the gain.

## Anchors, units and echoes, as built

An *anchor* is a value that nobody could predict, which this process made `w` seconds ago, and to which a block `X` commits, itself or
through an ancestor: its own vote, or its own prepare in a carried certificate. Prepares are therefore signed with a random nonce, and
leaders include every prepare that they hold. `X` is `B` or a descendant. `S` counts other keys' votes on `X` and its descendants, none of
which can precede the anchor. The unit is fixed with the anchor: the largest of the `vote_work` of the node's tip, that of its last stored block, and the work at which
the node alone mines the target vote rate. A vote counts its work in that unit, at most 1.

*Echoes* give a fresher anchor. The first seven bytes of a vote's nonce derive from a salt and from the prepares that its miner holds on `X`. Gossip carries
the salt, the list of those signers and their digest. A node that recomputes the digest with its own prepare counts the vote from that prepare, once per
salt, and uses the lower of the two bounds. That saves a round trip. A faulty signer that shows miners different prepares can undo this gain, but no bound.

A waiting node whose tip has had no new anchor for `2,000/r` mines one vote, even with a `hash_rate` of 0. Any other node does so every `64,000/r`, and only
while its accepted rate is over 1.1 times the chain's.

A node takes its weight from its last final block, and stores every `vote_risk` before it reports it. Old keys can certify any weight for a new node, so its first final
block meets at least the reduced bound, unless a founder has a third of the founding weight. For that it mines a vote every `Δ` until its tip has an anchor. `w` includes the time in a suspend.
