# Epoch proofs hide an outage that ends before each boundary

Found by an independent, model-run test of the receipts' risk figure.

**Symptom.** Miners with 45% of the hash rate were paused except for the last 50 heights of each epoch. A 25% party reached 40% of the weight. A running node withheld a block with 68.5%,
whose receipt verified at 7.9e-31.

**Cause.** `ProofHistory` takes the boundary's `vote_work` for the whole epoch, although rule C6 derives it from the last 20 heights.
[Joining nodes](consensus-joiner-needs-departed-signer.md) had begun to judge skipped boundaries with it too.

**Fix, for nodes.** They count all work of those epochs as lost, so that only the moved weight limits `f`.

**Test.** `the_vote_work_of_a_boundary_does_not_exclude_a_rival`.

**Cost.** Far below the reference rate, a joiner more often needs `consensus.reference_hash_rate`.

## Receipts

Epoch proofs of such a network equal those of one whose miners have changed their shares, and stalls look like slow heights. So no rule on headers gets both right.

**Fix.** A receipt of version 3 carries a certified chain state, which has the vote count and the mean estimate of rule C6 for each epoch of the window. On `fast` only every eighth boundary commits
to its state, but any snapshot height of the next epoch has the same window. Nodes keep each epoch's last one. The verifier computes `I` like a joining node.
The presenter chooses the version, so work that no state proves counts as lost in every version. The height rates are gone.

| Rejected on paper | Why |
|---|---|
| The old estimate for versions 1 and 2 | The attacker would remove the state |
| The included work in the boundary header | It is far smaller, but needs a new block version |
| The latest snapshot, and the proofs up to it | Nodes would store nothing, but a receipt would grow by 4 to 13 MB per day since its block |

**Tests.** `epoch_proofs_show_an_outage_that_ends_before_each_boundary` and `a_chain_state_shows_that_weight_has_moved_without_lost_work` use the engine's own states. The former gave the attacker half
of the founding weight, which no bound covers, and now gives it a quarter. The Rust SDK has `stalls_that_have_lasted_for_weeks_count_as_lost_work`, `stalls_since_the_first_epoch_count_as_lost_work` and
`removed_or_altered_states_do_not_hide_lost_work`, and the Python SDK `test_receipt_risk.py`.

On ten real nodes with such outages, a 25% party reached 38%. A receipt with 68.5% of the weight verified at 7.9e-31 before the fix, and at 1 after it, with or without states (one run).
On eight healthy real nodes whose weight had moved by 40%, every receipt kept its figure, also after a restart and from a checkpoint (one run).

**Cost.** Once over 8% of the weight has moved, a receipt can need a state: 0.1 MB in that run, and about 2 MB with 800 miners (computed). Receipts of blocks from before the upgrade,
or from a node that joined later, have none, and [can verify at 1](receipt-old-epochs-lack-states.md). Nodes store about 1 MB more per epoch (computed).
