# A withdrawn offer reads `unknown` by its id

Found by an independent, model-run test of the dashboard.

**Symptom.** After a withdrawal is final, the id of the offer's acceptance is `unknown`, although it can never move funds.

**Cause.** No block contains that transaction, and the state marks a hash of the terms, which the id does not reveal.

**Tried**, on paper:

| Option | Why it fails |
|---|---|
| Index withdrawals by that id, and answer `rejected` at the withdrawal's position | `rejected` is permanent, and says that the sequence number is used. The taker's is not. A later block can contain the acceptance, with a fee and another position, or a rival, which makes the reason `conflict` |
| `rejected` without a position | A taker would continue with its next sequence number, behind a gap |
| Let the withdrawal consume the taker's slot | A new chain rule, with which anyone could cancel another account's payment |

`unknown` is the only present status that holds in every continuation. The withdrawal's own id is `final`, and has a receipt.

**Fix.** With block version 4, an offer is a payment of its maker, and a withdrawal cancels that payment id. The id then reads `cancelled` on every node. The transaction id of an
acceptance that nobody has sent is still `unknown`, like that of any unsent transaction.

**Test.** `repeated_offer_settles_once_and_shows_its_withdrawal`.

## Why lanes allowed no fix

This holds for the statuses of a plain transaction. An outcome is permanent, with its reason and position, and implies that the sequence number is used.
After a final withdrawal the taker's slot is still free, so the same chain has three continuations:

| The slot later holds | Right answer |
|---|---|
| The acceptance | `rejected` with `offer_withdrawn`, at that position and with a fee |
| A rival | `rejected` with `conflict`, at the rival's position |
| Nothing | No outcome, and the sequence number is unused |

Every `rejected` answer at the withdrawal is wrong in at least two of them. That holds however the offer was signed.

Whether a node could recognize the id is a separate matter:

| The offer is signed | Its id |
|---|---|
| By the maker's address key, in the operation | Hashes that signature, which a withdrawal lacks. A node cannot tell it from another offer for the same slot |
| As a draft, with approvals | Follows from the terms, so a node could index it |

So a new reason or field beside `unknown` could report the withdrawal of a draft-signed offer. That is an addition to the API with a new index, and was not built.
