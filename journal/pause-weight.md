# Signer weight from work that honest miners did not match

## Problem

Honest nodes pause in a long stall, and an attacker need not. Its votes of that time became late votes of blocks that were
not stalled. `signer_risk` counted no honest work against them.

Simulated on `fast` with four honest nodes, a 25% attacker (`WeightHoarder` in `weight_tests.rs`), ordinary delays, two
faults of 1,000 s, and a window of three epochs of 400 heights. Percentages are the largest of seeds 1 to 3.

| Fault | The attacker hoards on | Work before | Table before | Work after | Table after |
|---|---|---|---|---|---|
| 2:2 partition | The paused tip | 26.1 | 29.0 | 25.0 | 25.1 |
| `drop-commits` | Four private blocks above that tip | 27.9 | 32.5 | 25.0 | 25.1 |
| 1:1:1:1 partition | A fork of four blocks that replaces the stalled ones | 27.7 | 30.3 | 25.0 | 25.1 |
| All honest nodes crash | The root | 33.8 | **38.6** | 25.1 | 25.1 |

The last row needs neither a stall nor a fork, so no rule on heights and certificates alone detects it.

The fork took several attempts. Released after the heal of a 2:2 partition, it lost to the tie-break, which moved the root
within 4 s. It wins if it is released before the heal, and starts at the last block that all sides share.

## Options

| Option | Result |
|---|---|
| Leaders omit old votes | Rejected on paper: the attacker includes them in its own blocks |
| Votes on stalled parents earn nothing | Part of the rule. Alone, it misses the fork and the crash |
| Limit the weight per height | Rejected on paper: a height at the full delay has up to `7.3k` votes, and a block holds `9k` |
| Equal weight per height | Rejected on paper: the attacker chooses the heights with few honest votes |
| Count elapsed time without work as lost | Rejected on paper: one long outage keeps the table for a window, and the share can still near a third |
| Compare the retargeting midpoints | Rejected on paper: votes withheld at slow heights are the majority of 32 fast ones, and would forge a gap |
| Subtract work after an interruption | Rejected on paper: a table just after the outage has counted it already |
| Pending segments, discarded at a certificate gap or a time gap | Chosen. `docs/protocol.md` has the rule and its bound |
| Require 5/8 of the target per slot | Rejected on paper: with a silent attacker, the deadband and one retargeting step, honest miners have 0.63 |

Later votes are excluded by their parent's height. By the height of their block, the attacker could withhold them until they
count. Discarded work counts as lost, but gives no vacant weight, with which a silent attacker could block the quorum.
Disabling any one of the six parts of the rule, or either version check, fails a test in `chain/tests/weights.rs`.

## Cost

A table omits the last two to three segments. In the runs above, the weight-earning work fell by up to a fifth.

Ten attacks ran without faults for 600 blocks on seven nodes, with ordinary and chosen delays: 60 runs on `fast` and 20 on
`k51`. The largest table share was 25.5%. In 79 runs all work earned weight. `mixed` with chosen delays (seed 3) caused one
time gap, with 4,093 votes in a slot where 4,096 are required. Honest miners find about 6,100, and why the two segments
lacked the rest is not known. An attacker that could repeat this every `10S` heights would keep the old table in force.

That gap did not recur in 57 runs of seed 3 with other transfer rates, ticks and epoch lengths. The smallest slot count was
6,003. Two other low counts, 6,650 and 7,287, were traced. Each slot directly preceded the later median, and no vote was lost:
an attacker's block of the next segment included the rest, which the rule does not count. Withholding removes only the
attacker's quarter, so 4,093 also needs about 2,000 honest votes that were late or lost.

Two later runs of 265 had slots of 3,013 and 3,456 votes, and showed a cause. A losing branch had taken a retargeting step at a lower
height than the winning one. Its `vote_work` then matched neither its parent's nor the ancestor's, so its 6,848 and 4,350 votes could
never be included. Accepting any uncle within one step would fix that, but rewards and slots count votes, so forged uncles would earn
an eighth more. A fix must count those by work, which needs a new block version, and was not built.

The threshold was first computed from `S·k/2`, rounded down. With `S = k = 1`, which a genesis may set, it was 0. No slot was
then a gap, and one false timestamp made validation visit every slot up to it. It is now `S·k/4`, rounded up.

## Released chains

The version is in the header, whose layout is unchanged and whose version no receipt verifier reads. Refusing every version 1
block from peers could split nodes that stored different tentative blocks at the upgrade. Accepting all would let an attacker
that leads every block keep the old rule. So only a boundary is refused.

Builds of 36ba8d4 and 904a5de produce the same hash as this one for a version 1 chain of 410 blocks with a stall. The archive
`904a5de.tar.gz`, from a real process, has stalled blocks at heights 54 to 59.

The new version changes every block hash, and so every simulated run. Three older tests depend on their seed, and fail
too if only the version byte changes: `mining_through_a_pause_earns_blocks_but_no_signer_weight`,
`slow_payloads_at_over_a_third_of_the_miners_withhold_finality_as_delay_exceeded`, whose count of `delay_exceeded` was
met at two of eight seeds before, and `the_same_attacker_reverts_decisions_of_ak_but_no_confirmation`.

## Not solved

`docs/protocol.md` lists three cases under "Limits of the bounds". The chain has no clock but the votes' timestamps, so an
attacker that has the majority of every segment sets that clock. Signers could prevent this by refusing a boundary whose
time is far from their own. That was not built, because a boundary from before a stall would then need another way to finality.

After the crash of all nodes, the release of the hoard delayed recovery to at most 92 s, and 157 s under the old rule.
