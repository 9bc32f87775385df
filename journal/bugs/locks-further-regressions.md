# Further faults of the locks on invoices

**Found by** an independent, model-run test of [the locks](../invoice-locks.md), and of the probes for halts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Three runs of one file paid 600 of 3,000 rows in 60 s | Each took the lock back, and rejected the other's followers | The loser skips a round, and waits for pending followers | `run_does_not_take_the_lock_from_the_pending_followers_of_its_copy` |
| A keyless transfer paid a row again through a replaced node | The `from_height` of its random id also waived the row's history | It asks for that history first, at one more round where no node has it | `keyless_transfer_refuses_a_row_that_a_replaced_node_must_fetch`, `test_keyless_transfer_asks_for_the_history_of_its_row` |
| A transfer joined a keyless row | The row followed with a shared lock | A keyless row is always exclusive | `keyless_row_excludes_a_transfer_also_as_a_follower` |
| A keyed row rejected an unrelated transfer | No client signed again | All but the gateway do | `transfer_and_hold_yield_to_a_row_that_settles_after_their_signature` |
| A file's draft paid a key that the gateway had rejected | The signer ignored `is_closed` | It refuses | `draft_with_a_key_that_a_gateway_has_rejected_fails_the_check` |
| A silent node added 2 s to a keyless transfer | Reading its `from_height` awaited the probe | That read does not | None; its script passes |

## Open

Each follows from the one secondary id of a payment, or from the ledger's inability to compare a lock with an id of `1e56fed8`.

- Before block version 5, runs with different keys and amounts both pay, as in `1e56fed8`. Using locks there would exclude no row of that release.
- A shared lock excludes no row of `1e56fed8`, whether a transfer or a follower has it. Frequent runs of one release keep the other from paying.
- Any payment with the reference of a signed draft's rows rejects all of them, and a keyed row rejects a gateway's concurrent payment with its reference. Neither can sign again.
