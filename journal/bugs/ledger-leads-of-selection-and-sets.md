# Five leads in the ledger

An independent, model-run test of the ledger listed these. Each was reproduced or examined in one process only.

| Lead | Result | Test |
|---|---|---|
| Exhausting the budget for postponed payments stopped all funding timeouts, as did any limit of the block | An excluded candidate now stops only those of its recipients, of their recipients and of its lane | `a_sender_that_exhausts_the_postponed_executions_stops_no_timeout_of_another`, `a_backlog_stops_only_the_funding_timeouts_that_depend_on_it` |
| A batch with a checked height ahead counted as omitted from a block that could not contain it | The check ignores batches checked above the final height | `a_block_does_not_omit_a_batch_that_only_its_child_can_contain` |
| A set's debit passed one rule and then had to pass another, or every node would abort | No difference was found. A set now applies only the arithmetic after its own check | `a_set_and_a_transfer_can_debit_the_same_amount`, which passed before too |
| One very old instruction made each start look up every later group of 1,024 numbers | Beyond a number of groups in proportion to the state, one scan of the state finds the rest | `a_very_old_instruction_is_found_without_a_lookup_of_every_later_group` |
| Resolutions create balances outside the limit on new state | **Open**, see below | `the_balances_that_resolutions_create_count_toward_the_limit_on_new_state`, expected to fail |

One block created 5,000 cells against a limit of 4,096. They cost their reserve, and a resolution removes more state than it creates. Two fixes were rejected on paper, and both would change validity:

- A limit at the resolution would keep a set with over 4,096 new balances from ever settling, although its trades bind.
- Counting each missing balance at queueing would slow brokers' trades to 8,000 per second, since the same balance counts once per trade.
