# Tests that were changed beside a fix

A model-run review judged that these commits had made tests weaker or narrower.

| Commit | What the test no longer caught | Verdict |
|---|---|---|
| 1aa07b2 | A fork by 38% of the hash rate | Restored as a second test, which [found a bug](bugs/consensus-unfinalized-fork-does-not-halt.md). It waits for committed blocks. The old wait for two final histories required the attack to succeed, and in three runs no block was final before the heal |
| c65f550 | A halt that ends again, in every sync test, because the driver forgot resolved conflicts | Restored: the driver keeps all. The old demand of no halt below an unreached checkpoint was wrong, because a node on the wrong branch would keep answering `final`. That test now requires a halt that ends within 10 s and does not return |
| 3c8731c | Slots that peers with an address get late, or any number of extra peers for a minute | Restored: it checks the counts at once, and each second. The limit of 18 peers became 20 for the 20 s of the trials, without which a signer was locked out |
| 1e56f97 | Four tests of closed periods, which left with the chain clock | One was back already. The other three are restored with their assertions, and pass, although one was an expected failure |
| b225e71 | Stalls since the first epoch | e2b4136 fixed the verifiers. The two old cases are back in both SDKs, and the 24 slow windows in the Rust one. All pass |
| e38b737 | A restored retired node before `successor create` | Restored, except that peers can commit one more block while they stop. The node then reaches its reported height but stays `syncing`. `test_early_retirement.py` forces that case as an expected failure |
| 6dd6b5f | Its first assertion also held before the fix, and no test gave the marker a stored block's time | Now checked on real directories. The old demand to count as an original was wrong: a backup after a completed upgrade under a slow clock has the same files. The cost is the expected failure `copies_with_a_quorum_count_while_one_signer_is_absent` |

## Simulator tests after block version 4

New block hashes draw other leaders for the same seed.

- `every_attack_acts_and_keeps_the_p99_under_15_seconds` ended at 180 s, and counted a pending transfer as never final if it was older than the slowest final one. With `combined`, the attacker now leads the last heights, so the p99 was
  infinite, although it is 13.7 s once those transfers are final. The load still ends at 180 s, with the same seed and limit. The run continues to 200 s, and no transfer may remain pending. Seeds 2 to 24 gave 7.3 to 13.3 s, and 7.4 to 13.4 s with `9d47542`.
- The expected failure of `nodes_that_restart_repeatedly_during_a_long_stall_recover_within_15_seconds` occurs on about one seed in 30. It now lists several.

## Client tests after payment ids

An independent, model-run check compared the names of all removed client tests with their replacements, and read those without an obvious one.

| What no test caught any longer | Verdict |
|---|---|
| A journal entry of a replaced network, on its successor | A regression: the Rust client ignored it and paid again. Fixed, and tested in both SDKs |
| A stored transaction of a replaced network | A regression: Python reported a conflict, and Rust's `settle_stored_transaction` signed it again. Fixed and tested in both |
| Python's `find_transfers` without a match on a successor | A regression: it returned no events. Fixed and tested. In Rust only the `find` command checks this |
| Random interruptions and retries of identical calls | Restored on a devnet, with 40 seeded callers instead of 300 simulated interleavings |
| An unfunded payment without a key, and one whose outcome a node lacks, in Python | Restored. Each new Python test fails on a mutated SDK or before its fix |
| The promise check passed even if no two transactions had raced for one key | Restored: it needs two transactions with one key. The `degradation` schedule passes at 200 transfers per second |

The promise check's other changes follow the new rules, and two are stricter: identical transfers on two machines must both pay, and a cancellation is compared with the number of payments.
Its broker now cancels a key instead of a plain transaction. No replacement was written for a follower beside a retired node, or for `pay` at raised prices below a full ledger.

## Consensus tests after pipelined votes

| Test | Had become | Verdict |
|---|---|---|
| `finality_waits_for_more_signers…` | No limit instead of 12 s | Restored. Old blocks that still became final postponed the reason. It now counts from when the final block was prepared, if the blocks above it lack commits |
| `a_syncing_node_states_the_commit_share…` | 9 s instead of 6 | Restored. The test's miners made no echoes, unlike real ones, and now do in this test |
| `the_survivors_recover…` | Up to 4.2% for the lost keys instead of 1% | Restored for eight offsets. If the first new block ends the epoch they get 1.6%, which is an expected failure, and has a limit of 1.7% |
| `a_joiner_of_an_old_network…` | Epochs of 36 heights instead of 20, and a lower accepted rate | Both lengths run. The old demand to keep the checkpoint's rate was wrong: the others mine 51% of it, so the joiner meets the full bound, and section V lets it accept less |

## Tests changed since `dbbc2fc`

An independent, model-run check read every removed line of a test, also in inline modules. No test was deleted.

| Test | Change | Verdict |
|---|---|---|
| `finality_waits_for_more_signers_while_the_attacker_may_hold_a_third` | 61af78ca restored the limit of 12 s, but dropped the assertion that no block from after the partition is final | Weaker. Both are required now, and hold |
| `nodes_that_restart_repeatedly_during_a_long_stall_recover_within_15_seconds` | The expected failure became a requirement, but 42cae46a halved its 12 seeds | Narrower. They are restored. The seed that takes 15.8 s has no test, because each change of a block's hash moves it |
| `loss_and_low_bandwidth_cost_time_until_they_end` | The load starts at 7 s, because 40% loss now gives a p99 of 5.6 s, and the startup 5.0 s. Without the startup, the baseline is 2.7 s | The baseline is right. The earlier workload runs again beside the new one. **The limit on the recovery had never applied**: the simulator counted neither loss nor bandwidth as a fault, and reported 0 s. It now reports 2.5 to 3.1 s |
| `the_cache_is_bounded_and_a_payment_id_takes_at_most_40_bytes` | The baseline follows the first block | Stricter: the baseline falls from 10.1 to 5.3 MB, with the same limit |
| `the_survivors_recover_at_every_offset_from_a_boundary` | Fixed shares instead of one from the block's votes | The limit falls from 1.7 to 1% at all positions but one, which has 1.7% and an expected failure |
| `a_joiner_of_an_old_network_…` | Runs with epochs of 20 heights again, where a joiner with weight may accept the chain's rate | As strict: the case with 36 heights is unchanged, under a new name |
| `a_syncing_node_states_the_commit_share_…` | Votes have echoes, and the wait is 6 s instead of 9 | The same assertions |
| `the_vote_bound_of_fast_…`, and the throttle's growth | Values and states of the new rules | As strict. The four coefficients of the full bound were recomputed |
| `policy_changes_conflict_even_if_only_one_reuses_a_lane` | No client reuses a lane | As strict for what remains |
| `test_payment_index.py` | Renames the indexes, and waits until the nodes notice | The same assertions |
| `queries_of_the_largest_blocks_take_bounded_memory` | Two blocks of version 3 with 3,000 transactions, instead of 12 with 512 | Stricter: the blocks and the limit are those of `9d47542` again |
| The ledger's test of a snapshot of another history | In `9d47542` the ledger refused it. Now the storage worker does, and the ledger must keep no old record | As strict for a node. The ledger is no longer a second check |
| Exchanges with an unfunded taker | Expect `taker_insufficient_funds` | Stricter |

The other changes follow renamed functions and types.

## The instruction worker of `account-operations`

Commit c5fb9d80 added a third worker to this scenario's load. An independent, model-run check read the change, and found the scenario as strict.

- The two earlier workers send the same requests. Their shared loop gained a `min_height`, which is 0 for them, and an end at `queued`, which none of their ids can be.
- The faults, seeds and timeouts are unchanged. The required evidence grew from 8 kinds to 12, and an unfinished round fails as a pending operation.
- The checker gained one exception: a resolution may repeat `cancelled`. It covers no signed transaction, and `settlement_sets` replays every resolution.
- The new worker alone can supply some of the earlier kinds of evidence. That hides nothing, because every worker must finish its first round.

## Tests changed since `8871661`

An independent, model-run check read every change that removed a line of a test, a fixture or a checker.

| Test | Change | Verdict |
|---|---|---|
| `only_the_leader_of_the_next_block_expects_a_proposal_and_only_once` | Ten nodes with delays replaced the four whose third and certificate arrive in one step | Narrower. That case is back, and allows no expectation, because the new rule then has no time to build early |
| The simulator's attack `balance` | It signs its late block at every second height | Needed, because rule L4 now defeats the old form, which remains at the other heights. The tests' limits are unchanged |
| `the_survivors_recover_at_every_offset_from_a_boundary`, and its expected failure | 1% at every position | Stricter |
| `a_node_without_weight_waits_for_its_vote_risk` | An expected failure became a test that such a node finalizes, and states that it waits for no bound | It now tests the documented rule of section V. The limit itself remains |
| `a_restored_node_resumes_beside_an_honest_key_with_a_third`, `copies_with_a_quorum_count_…` | Marked as known issues instead of assumptions | The same cases |
| `the_solver_shortens_its_sets_after_a_long_one_has_not_settled` | Deleted with its rule | Stricter: a long set must now settle in parts, and another party's failing set must not shorten it |
| `an_instruction_settles_only_from_its_earliest_time_to_its_deadline` | One instruction expires a block later | As strict about settlement. It accepts that delay of a leader's policy |
| The tests of a receipt's `signer_risk`, in both SDKs | A risk of 1 must be a refusal | Stricter, with the same cases and two more in Python |
| The gateway's events of a cancelled instruction | One `cancelled` instead of two | The second was a bug |
| The gateway's 404 | The tests finalize blocks meanwhile, and `check_gateway.py` lost its 10 s of tolerance | Stricter |
| `random_histories_keep_the_balances_…` | Also compares the incremental search with a whole one | Stricter |
| `a_trade_binds_its_maker_…` | The disguised offer also omits the new field | As strict |
| `an_early_payload_is_built_only_…` | Calls the worker without a thread | Stricter: it has the exact threshold, and tells a reused payload from a rebuilt one |
| `payment_passes_over_…`, `halt_and_unreachable_risk_…` | Their clients do not hedge | As strict as before hedging existed. No test covers a halted first node that answers late, which a hedging client passes over |
| The load's test of an unanswered request, and `check_instructions.py` | An unavailable node instead of a late one; a hold that has expired by the reported height is no success | Both are new since that commit, and follow the corrected rules |

The other changes, up to `ef16e314`, follow renamed functions and new fields.

## Changes before `1e56fed8` that nobody else had checked

An independent, model-run check, on a shared machine with load averages of 55 to 236.

| Test | Change | Verdict |
|---|---|---|
| `every_attack_acts_…` | Runs to 200 s instead of 180 | As strict: the load, seed and limit are the same, and no transfer may stay pending |
| `check_instructions.py` (c09d14da) | A rejected void counts as exit code 3 | Right: it says nothing about the instruction. Its outcome is still compared with the chain, and the call is repeated until its exit code is too |
| The same | The funding is repeated for 240 s | Looser, because it repeated after every failure. Now only after exit code 3. The script was not run again |
| `random-operations` (6c15ea60) | A slow link of 50 Mbit/s instead of 5, at 1,000 transfers/s | Looser. Restored. Seeds 0 and 1 pass on four nodes at that rate, and seed 0 draws the slow link twice. Eight nodes were not tried |
| The test of Ctrl-C (dbbc2fc7) | Went on after a lost interrupt | Looser. It now excuses only one that Python reports as discarded, and [found a bug](bugs/python-thread-start-suppresses-ctrl-c.md) |
| `the_history_of_served_accounts_…` (cf1879a1) | Waits for an extract of every pack | Stricter: it compares the ranges, and keeps its assertions |
| `signing_records_have_one_encoding` (52750295) | Accepted NaN in the rates of format 6 | Looser without need, because the decoder refuses NaN. Restored, and passes 5 million mutations |
| The ledger's model | No secondary ids in long-lived batches | Narrower. They have a workload of their own, with every assertion except that a cell was removed, which none of its first 60 seeds reaches |
| `check_promises.py` | Pauses the attacker during one partition | Right: a node that gets certified blocks from the attacker is not cut off. The assertion is unchanged, and the old case follows under all other checks |
| `check_operations.py` | Waits for the signers before it reads `is_disk_trusted` | As strict: it reads the engine's first value, and fails after a timeout |
| A restored node after a departure | The rate is approved before the restore | Narrower. The old order is back as the expected failure `a_rate_that_is_approved_after_the_restore_lets_the_node_resume` |
| Retired nodes | One test replaced four | Narrower. Restored, except for `successor create`, which is deleted. A node on a backup serves no old balance in all three cases. It no longer catches up to its reported height, which is the expected failure `a_restored_retired_node_catches_up_to_its_reported_height` |
| The observer's reference rate | 520 s instead of 150 | Follows the new rule. At 150 s the observer still has 512 and the miners 478, which errs on the safe side. Not restored |
| `test_sync_source_crash.py` | Skipped itself after three unsuitable setups | It now fails after six. The first setup sufficed in 8 of 8 logged runs, of which four shared two cores |
| A restart after a full disk (1e56fed8) | Had no test | `test_node_restarts_if_space_returns_during_its_shutdown` delays the shutdown with an open request. It failed 3 of 3 runs without the fix, and passed 11 of 11 with it |
| `check-history --power-losses` | Excused `syncing` for ever | The limit is 60 s, the fault suite's time for a recovery. It starts once the node is back, no network fault is active, and all nodes are back or a new height is final. `test_replay.py` passes |

## Tests changed since `1e56fed8`

The same check read every changed line of an existing test, fixture or checker. No test was deleted, and none became an expected failure.

| Test | Change | Verdict |
|---|---|---|
| `a_silent_node_gets_only_the_first_request…` | 2 to 4 connections instead of 2 | Looser: a second request could pass for the probe. Each client must now open exactly two, and later requests none |
| `sequence_and_expiry_come_from_a_node_…` | Only block version 4 | Narrower than the product. It now runs both versions |
| The ledger's model | Version 5 above height 20 | Narrower: version 4 no longer reached the end of a payment window. Both workloads run |
| Clients' and the gateway's tests of `queued`, `rejected` and `expired`, and dry runs | Blocks become final during the call | The same assertions. Those answers now need a new final block |
| `concurrent_calls_share_…`, `a_trade_binds_until_…`, the statement of a batch, `total_confirms_…`, `output_references_stay_text` | New expectations | Right: each old one was the fixed bug. Every old input remains |
| `a_joined_node_answers_…` | No `timestamp_ms` without the block | As strict: the field is new |
| Signing of drafts, in both SDKs, the command line and scripts | Needs a node or `--offline` | The same assertions. Plain transfers are still signed without either |
| `a_change_of_keys_voids_…` | The second policy change is a plain transaction | As strict: version 5 rejects the old form, which has its own test |
| `votes_with_false_timestamps_…` | Shifts the votes' clock directly | The same fault and limits |
| Block versions in `ledger_time.rs`, `upgrade.rs`, `test_parameters.py` and `test_fee_change.py` | Name version 4, or rise by one | As strict. Engine tests now run version 5, and the simulator 4 |
| `restored_nodes_recover_…_far_above_the_committed_block` | No longer an expected failure | Stricter |
| `a_damaged_deleted_or_foreign_index_is_rebuilt`, and a trade without `--binding` | Renames the directory; exits with 4 | As strict |
| The history checker, the model of recovery and the sync driver | New rules and effects | The earlier cases are unchanged |
| `an_accepted_transaction_stays_pending_until_…` | The node ends `syncing` before the last answer | Narrower. The answer while it still syncs is checked again |
| `what_a_later_block_may_bring_…` | A later block is 503 instead of 404 while finality is withheld | Right: the 404 was the fixed bug |
| The engine's tests of parameter changes | Approvals name their sequence number | The same assertions |

## `two_of_four_signers_replace_their_keys_at_once`

It failed in one of five full runs. It read the new table from node 0, and required node 1 to show no pending handover at that instant. By reading, node 1 can store the boundary
later, or count the previous key's last votes in the next epoch. Neither cause was reproduced. The test then allowed node 1 until the second boundary from there, which was looser. The [cause was a third one](bugs/consensus-late-votes-outlast-handover.md).

## Three tests of the ledger's selection

| Test | It asserted | It now asserts |
|---|---|---|
| `an_instruction_settles_only_from_its_earliest_time_to_its_deadline` | That a funded transfer expires in a window of one block | That it settles there, and that one whose window has no block expires |
| `a_set_has_a_limit_on_its_payers_and_the_next_set_has_the_rest` | Two halves of 17,000 | 32,768 and 1,232 |
| `growth_beyond_the_block_limit_waits_and_does_not_delay_other_payments` | The other sender's transaction after four that create state | The same five, with that one second |

## Tests changed since `3123b573`

An independent, model-run check read every changed line of an existing test, scenario or checker.

| Test | Change | Verdict |
|---|---|---|
| `keyed_transfer_refuses_a_row_that_only_its_second_node_has` | Lost its expected failure, and its row gained a lock | Narrower: **the original row still pays twice**. That case is an expected failure again |
| `runs_with_changing_keys_…` | Only block version 4 | Narrower. A second test has its seeds and assertion with locks, and fails if every lock is shared |
| A draft with two rows of one reference | Is allowed. The edited draft, whose second row has no lock, was deleted | The first is the new rule. The second is restored, and still refused |
| `two_of_four_signers_replace_their_keys_at_once` | Both nodes must have handed over at the table's boundary. It replaces the keys only in an epoch's first 6 heights | A stricter assertion, but a narrower workload. Only a unit test covers the late votes of a replaced key |
| The expected failure of `Pay period` | Part of `cell_that_is_no_future_value_date_is_ignored`, with 1960 instead of 2020 | As strict: the cell is now compared with the ledger's time, which is 1970 there |
| `a_delayed_duplicate_does_not_pay_after_a_rejection`, the three tests of selection above, a probe's displaced link | New expectations | They follow new rules. The old cases remain |
| The former expected failures of `max_risk`, a survivor without its promise, and a replay of committed blocks | The driver supplies a new input, a flag, or the engine's blocks | As strict together with the tests of the flag and of the engine. `max_risk` has 5 s instead of 30 |
| A served account's history under pruning | Runs on a follower, and compares seven routes | Stricter |
| The expected failure of sync's piece size | Replaced by `a_replay_regains_its_rate_after_the_round_trip_has_risen`, since that code is gone | As strict: the same round trips, measured on a whole replay |
| Six tests of sync | Disturb runs of blocks instead of single blocks, which a replay no longer requests | The same assertions |
| A slow peer's endless item; `pruning_for_space_waits_…` | Under 60 s instead of 120; no free space instead of half | Stricter |
| `waiting_queries_of_a_large_account_…` | They wait for a block instead of a permit | As strict: 96 wait, and the others are refused |
| The simulator | Block version 5 instead of 4. Its attacker sends no halt notices. One expected failure tries 100 seeds | As strict: the limits are the same, and the attacker had no notices before. No schedule has a false notice |
| The history checker, and the models of the ledger and of recovery | Locks; a survivor with and without its promise | The earlier cases remain. The ledger's model never mixes locks with other secondary ids |
| The other removed marks | The same inputs, or further ones | As strict or stricter |

## Tests changed since `4e2b396a`

An independent, model-run check read each change, and ran the old attackers on the new code. All figures are simulated. No limit was loosened.

| Test | Change | Verdict |
|---|---|---|
| The attacker `balance` | Releases its block 50 to 200 ms after the honest one, and always signs it | Stronger: 18 rival certificates in four seeds, against 2. Both earlier forms meet the limits at the tests' seed |
| The attacker `future-timestamps` | Mines its own quorum | Stronger: 40 blocks in four seeds, against 14. The old form passes |
| The secret history | Forks from the victim's last commit | As strict. The old form passes both tests |
| The expected failure on a slow quorum | 24 seeds instead of one | Hides nothing: a stall of over 25 s in 2 of 24 seeds, and in 3 before |
| The expected failure on links of 1.7 s | Also with drawn leaders | The 24 original runs remain. With drawn leaders, the mean stall is 19.6 s, and was 21.9 |
| The simulator | Notices, an optional ledger time, and chunk delays by payload id | As strict. The attacker may delay every notice |
| `a_request_to_a_peer_that_has_failed_…` | Waits for the request, and allows 360 ms instead of 400 | Stricter |
| `a_new_disk_asks_for_the_hash_of_a_pack_…` | Waits for the last pack | The same assertions, without a race |
| `a_payload_is_verified_while_…`, `an_announced_payload_is_proposed_…` | Other triggers: a gap, and a rival payload | The old ones no longer reach those paths |
| Overlapping camt.053 statements | The new test has only whole days | Narrower. An unfinished day remains an expected failure |
| Four removed marks, the field arithmetic, the ledger's model, an unknown storage format | The same inputs, or further ones | As strict or stricter |

`chosen_delays_neither_stall_nor_censor_for_a_minute` has one seed. Beside `balance`, 2 of 95 seeds now stall for over 60 s (seed 2: 62 s), and the longest before was 57 s.
With the old attacker, the longest stall has grown by 2.7 ± 0.9 s from a mean of about 31 s. Of seven rules removed in turn, only the substitutes' transactions at ranks 3 and 4 mattered, for about half of it, which is within the noise.
`bounce`, `censor` and `combined` are within 1.3 s in 32 seeds.
