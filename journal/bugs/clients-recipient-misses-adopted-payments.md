# Recipients never saw the payments of adopted blocks

Found by an independent, model-run test of the clients.

**Symptom.** Two of four nodes were lost under load. A recipient had 50 USD on the successor, but the followers and statements of both networks had 42 payments of 1 USD, and
none failed. `c5a38ba` has it too.

**Cause.** Old nodes must keep blocks that are only prepared `pending` (`k32-adopted-transfers-stay-pending.md`). They did not know that a successor had executed
them, and `outcomes.csv` had only ids.

**Fix.** `outcomes.csv` has each transfer's parties, currency, amount and reference. `create` records the adopted heights beside the key. The old node ends a stream at the first
of them that is not final with `network_replaced`, and reports `adopted_height`, on which an open `statement` fails. Both SDKs raise that error at once, because their rule
that every node must refuse never holds beside lost nodes. The manual has the recipient's step.

An old node that has not run `create` cannot tell the successor from a stall, so a follower waits there. The successor refuses that follower's cursor, and that error now names the step.

**Tests.** `each_transfer_has_a_row_with_its_recipient_amount_and_reference`, `an_old_node_keeps_the_adopted_heights_of_every_successor`,
`follower_fails_at_the_first_block_that_only_the_successor_has_executed`, `a_statement_that_would_omit_adopted_blocks_is_refused` and
`test_adopted_block_is_an_error_although_only_one_node_refuses`.

**Cost.** One error code, one optional field and one file in `key-state`. The errors also occur if the adopted blocks have no payment of the account.
