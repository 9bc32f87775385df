# A withdrawn offer reads `unknown` by its id (open)

**Symptom.** After a withdrawal is final, the id of the offer's acceptance is `unknown`, although it can never move funds.

**Cause.** No block contains that transaction, and the state marks a hash of the terms, which the id does not reveal.

**Tried**, on paper:

| Option | Why it fails |
|---|---|
| Index withdrawals by that id, and answer `rejected` at the withdrawal's position | `rejected` is permanent, and says that the sequence number is used. The taker's is not. A later block can contain the acceptance, with a fee and another position, or a rival, which makes the reason `conflict` |
| `rejected` without a position | A taker would continue with its next sequence number, behind a gap |
| Let the withdrawal consume the taker's slot | A new chain rule, with which anyone could cancel another account's payment |

`unknown` is the only present status that holds in every continuation. The withdrawal's own id is `final`, and has a receipt.

**Test.** `tests/known_issues/test_withdrawn_offer.py` is expected to fail.

## Why no fix is possible

An offer's id hashes the maker's signature, which a withdrawal does not contain and no node can compute. Let a maker sign offers A and B for
one slot of the taker, and withdraw A. Both ids have the same lane key and sequence number, and a digest of bytes that no node has seen. A node
cannot tell which one it is asked for, and B can still settle. So `rejected` for A implies a wrong answer for B. That holds for every stored
withdrawal of an offer that the maker's address key has signed.

A new operation could include the signature. Its offer would still lack a permanent outcome, because a later block can contain the acceptance or
a rival, which decides the fee, the position and the reason.
