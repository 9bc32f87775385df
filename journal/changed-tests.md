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
