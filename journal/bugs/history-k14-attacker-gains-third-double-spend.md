# A 25% attacker gained a third of the weight, and a double spend was final at a risk of 8e-31

Found on real nodes by an independent, model-run test of recorded histories, with a window of 3 epochs of 40 heights. Honest miners with 32% of the
hash rate were down for one window. The attacker then had 36.7% of the weight, and both sides of a partition finalized.

## Cause

`signer_risk` assumed that the chain includes 99% of the honest work, and nothing measured that. An outage, rule C7 and repeated stalls all
give the attacker more than its share of the included work. Rule R2 assumed the same share. Nothing compared the stated risk with `risk_bound`.

## Fix

Each node measures every epoch's included work per second against the reference hash rate, and derives the share `f` that the attacker can hold.
A commit certificate is final only with over `1/3 + f` of the weight, and rule R2 needs as many reports. A node that has passed a boundary without such
a certificate needs later signatures of that epoch's signers, or over half of the honest hash rate. [The protocol](../../docs/protocol.md#lost-work) has the formulas. The reference rate falls by
1/64 per window, where it followed the median at once. A key with a third of the table counts as the attacker's.

Block validity and the wire format are unchanged. Rule C7 stays: the measurement counts the votes that it discards as lost, like any others.

On real nodes the reproduction still gives the attacker 36.6%. `/v1/consensus` shows a `signer_risk` of 1 from the second epoch of the outage, the four
running nodes finalize, and in the partition both spends stay pending (one run).

## Options

| Option | Result |
|---|---|
| Withhold finality whenever `f` reaches a third | Rejected on paper: one of four nodes down for a window would stop the other three. With all three signing, no conflict is possible |
| Average the table over 64 windows | Rejected on paper: it changes the chain rules, only postpones the third, and `signer_risk` still would not show it |
| Undo rule C7 | Rejected on [earlier simulations](../vote-expiry.md): one long stall then gives the attacker 30% or more, with all honest miners running |
| Close the 4 s between C7's two timeouts | Rejected on paper: an attacker that the quorum needs withholds its prepares until its own delayed block is due, at any timeouts |
| Take the hash rate from rule C6's estimates | They ignore stalls. With them, the third test below finds the attacker above a third at a low stated risk |
| Only the time-based bound | Failed: repeated restarts of all nodes count as loss, and stopped finality in an existing test. The second bound, from the weight that has moved since the founders' table, shows that nobody gained |
| Only `1/3 + f`, without the majority | Failed in the first test below: each side's table forgets the other side, and one then finalizes |

## Tests

`crates/nilvara-consensus/tests/engine/signer_bound.rs` runs real engines on a simulated network for two to four windows. Each of six changes fails
at least one test: no threshold, no majority, no majority after a snapshot, C6's estimates, the old rule R2, and a reference rate that follows the median.

- `an_attacker_that_gained_a_third_in_an_outage_finalizes_neither_side_of_a_partition`
- `finality_waits_for_more_signers_while_the_attacker_may_hold_a_third`
- `signer_risk_covers_the_weight_that_the_attacker_mines_in_stalls`
- `a_key_with_a_third_of_the_hash_rate_counts_as_the_attackers`
- `an_untrusted_disk_needs_reports_that_cover_the_attackers_weight`

## Four faults of the first form

An independent, model-run test of this fix found them on real nodes.

| Fault | Fix | Test |
|---|---|---|
| At 55% of the reference rate, one signer missed one boundary, and nothing was final again | Later signatures of that epoch's signers settle the boundary | `finality_resumes_once_the_signers_of_a_boundary_with_too_few_commits_have_returned` |
| At that rate, a node that joined from a snapshot never finalized | The same, with the tables of its stored epoch proofs | The same test, with a restart from a snapshot |
| Nothing was final once one key had a third of the reference rate, as one of three always has | That key only raises the thresholds | `a_key_with_a_third_of_the_hash_rate_counts_as_the_attackers` |
| Nodes that were upgraded during an outage took the fallen median as their reference, and finalized conflicting blocks | They start from the genesis rate and the window's upper quartile | `a_node_that_is_upgraded_during_an_outage_counts_the_lost_work` |

## Cost

- After an outage, fewer further signers may fail: with a quarter down for a whole window, about 33% of the remaining weight less `δ` (computed).
  If the table has changed and under 37.5% of the reference rate remains, finality stops until the miners return or operators set
  `consensus.reference_hash_rate`. Below about 65%, so does a signer that leaves for good, and a node that starts from a snapshot needs the setting unless all signers since its final block still sign (computed).
- A lasting fall of the hash rate below 41% stops finality at nodes that wait for `vote_risk`, even if it is spread over days.
- A key with two thirds of the weight stops finality, unless a founder had a third. Such blocks used to be final at a risk of 1.
- While work is lost, nodes relay up to half as many commits again, and a boundary can wait `Δ`.
- The signing state has 8 more bytes per epoch of the window.

## What remains

- The attacker can still gain a third. It can then stop finality, or make nodes halt on conflicting commits.
- Such an attacker can obtain a valid receipt of a block that no node reported final. Its verification [returns a `signer_risk` of 1](consensus-receipt-ignores-lost-work.md).
- An attacker that leads most of an epoch's last 31 blocks at consecutive boundaries can shorten the measured time.
- A new or upgraded node measures stalls [less precisely](consensus-snapshot-hides-stalls.md).
- After weeks, miners that are down no longer count. No rule can tell them from miners that have left.
- The majority rule reuses `δ`, and assumes that hash rates do not move between honest miners during the fork. It has an argument and a test, but no proof of its probability.

## Why no fix is possible

This concerns the attacker's power to stop finality. Let three of eight equal miners be down, and two of the other five be the attacker's, which behaves honestly so far. No rule knows which two.
To finalize although they fall silent, it must accept any three of the five. Two such sets share one miner, which can be the attacker's, so a partition finalizes both. This holds for any assignment of weight.
Keeping the absent miners' weight holds the attacker's figure at 25%, but then all five together have no quorum.

The argument does not cover halts. Vacant weight for lost work would prevent conflicting certificates, but it changes block validity, and stops the chain where now only finality waits. That was not tried.

## A failed attempt against the halts

A signer decided a commit only after prepares of over `1/3 + f`, and only conflicting commits counted as a conflict. The model check got that rule as a temporary patch,
and ran three heights without restarts, with two faulty signers of four and three of seven. Both sizes gave the same results.

| Commit certificates on a block and on | Present rules | With the rule |
|---|---|---|
| Its rival | Conflict | None, in 296 and 3,933 states |
| Its rival's child | Not run | Conflict after 7 and 12 steps |

With four signers: honest signer 0 prepares `B` and `B'`, and honest signer 1 only `B`. So `B` has every prepare, and `B'` a certificate. Both prepare the child of `B'`.
Signer 1 commits `B` and that child, and the attacker completes both certificates. The rule lacks a lock that keeps a signer from extending a rival of its decided commit. Such a lock was rejected on paper:
a commit can be decided without ever getting a certificate, so honest signers that lock on different rivals stop the chain for good beside a silent attacker.

The rule also costs liveness, because a table recovers only through committed boundaries. In real engines on a simulated network, two further signers left after an outage, and the others restored the
full hash rate. Finality resumed after 78 s with the present rules, and not within 1,800 s with the rule. Ten engine tests failed. The attempt was discarded.
