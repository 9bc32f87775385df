# Block version 5

## Problem

Model-run tests showed three drafts that did what their signers had not approved: a plain one and a scheduled row settled after their expiry, and a keyed policy change overwrote a later policy.
Anyone with the signed bytes can send them, so a check in `draft submit` guarantees nothing. The options below were compared by reasoning, and only the chosen ones were built.

| Rule | Option | Result |
|---|---|---|
| Plain expiry | A better estimate of the height | Wrong after any later change of the interval, or an outage |
| | Make every draft a batch | Each would need a retention payer to last over 256 heights |
| | A new field | Earlier clients could not decode blocks or receipts with it |
| | **The top bit of `expiry_height` selects a time** | Chosen. No format changes, and no height reaches 2^63 |
| Scheduled row | A random secondary id, whose retention ends | Anyone who has the draft can extend that |
| | **The acceptance deadline of trades** | Chosen. Earlier nodes cannot decode it, so none admits it before the activation |
| Policy | One secondary id for all keyed changes | A plain change records no outcome of it |
| | A keyed change consumes a slot of the policy lane | The index counts an account's plain transactions by its sequence numbers |
| | **Record the height of the last change** | Chosen. A batch has a checked height already, and a plain change uses its nonce |

The rejection is `keys_changed`. It was `conflict` at first, but for a plain transaction that means that another one has its slot, and the history checker relies on that.

## The version of a new network

Signers activate a version two epochs after they approve it, so a new network would have started without these rules.

| Option | Result |
|---|---|
| A field in the genesis | Earlier clients refuse such a genesis |
| Nodes approve the version by themselves | Ends the nodes that have not upgraded, without an operator's decision |
| **The first block selects it** | Chosen. Every existing network has that block already. A node of `1e56fed8` cannot follow a network that a later build has founded |

The version is part of every block hash, so the change altered the simulator's seeded schedules. All passing tests still passed. One expected failure now showed on 2 of 48 seeds, not on its own, and tries a range of them.
The fuzzer's new inputs found an overflow in the height of a prepare, which now saturates.
