# Acting on another account's instruction

## Problem

A payment id is unique only for an honest sender, because the sender asserts its own checked height. A decision names a sender, an id and minor units, and a resolution does not name its offer.
Model-run tests used that to obtain a `final` for a post that paid nothing, for one in another currency, and for a trade that never settled.

| Option | Result |
|---|---|
| A decision that signs the instruction's number and asset | A new block version, and no help for the reports of earlier results |
| Search the account's events for other uses of the id | No API change, but the time grows with the account's traffic since the first use |
| Compare a resolution's deadline with the offer's | Fails if a policy change ends one trade, and another offer has the same deadline |
| **Sign at the height of the read, and let the look-up name reuse** | Chosen. The ledger already ignores an instruction above a decision's checked height |

None of the other options was built.

## Rules

1. A client reads the open instruction, checks its currency, and signs exactly that height. The ledger then applies the decision to that instruction or to none.
2. A decision that this call has signed, and that is `final`, is a success.
3. Any other result counts only if the id has named no later instruction. The index has every outcome of an id, so the look-up adds `reuse_height`. An id with one outcome costs no further read.
   If the node cannot tell, because its index has a gap or it is of `1e56fed8`, the result is unknown.
4. A trade's result belongs to the offer whose transaction is the look-up's `queuing_id`.

An id whose hold has expired may be queued again by an honest sender, and still settles at most once. So that is no reuse.
