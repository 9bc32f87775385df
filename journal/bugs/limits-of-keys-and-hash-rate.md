# Stolen or copied keys, large miners, and a wrong reference rate

The project's own documents and simulations listed these as limits. Two are partly fixed. For the rest, each row gives two executions that a
node cannot tell apart, in one of which it must finalize.

## Partly fixed

| Bug | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| Too low a `consensus.reference_hash_rate` understated `vote_risk` | The setting stayed in force after the miners returned | A rate that both the chain's median and the node's own measurement show replaces it | `a_configured_reference_rate_ends_a_low_hash_rate_but_does_not_outlast_it` | After a second fall, the node needs another value |
| One key on two nodes signed twice | The duplicate only raised an alarm | A process whose nonce another one with its key repeats signs nothing until it is restarted | `a_node_that_finds_its_key_in_use_signs_nothing_in_a_later_partition` | A node that was started before its predecessor stopped needs a restart. Two that start together both stop |

## No fix is possible

| Bug | Argument |
|---|---|
| A miner holds a third over several keys, at a low `signer_risk` | Its messages equal those of as many independent miners, and keys cost nothing. Refusing them would refuse every honest network |
| A third of the hash rate, with control of the network, finalizes two histories | Each side sees two thirds of the weight, as when an honest third is down. Tolerating that outage and excluding this fork contradict each other without a delay bound (Dwork, Lynch and Stockmeyer, 1988). The lower limit of 26.6% during restarts is [gone within the assumed share](history-k14-attacker-gains-third-double-spend.md), and remains for an attacker above it |
| A cut-off node accepts a secret history of over 41% of the reference rate, with stolen keys | It equals the public history after 59% of the miners have stopped. A higher limit only moves the figure, and stops finality in outages that the signers tolerate |
| A node that starts cut off, with too low a configured rate | It cannot know whether the operator is right, and so whether to wait. The reported `vote_risk` [no longer depends on it](k17-configured-rate-understates-vote-risk.md) |
| Copies of a key that never see each other | Each behaves as the only one, and each side sees a single signer |
| A quorum of old keys presents another history to a joining node | Both histories are valid from the genesis, so only a recent checkpoint from outside separates them. Past work does not: it can be mined slowly, under any timestamps |
| A thief hands a stolen key's weight to its own key | The key is the only proof of ownership, so the thief equals an owner that replaces it. The weight ages out within one window unless the thief mines, as it would under the stolen key |

`crates/nilvara-consensus/tests/engine/known_issues.rs` shows the first and the fifth row. The simulator's `stolen_keys` and `attacks` tests show the second and third.

## An independent, model-run review

It agrees on split keys, a third of the hash rate, too low a configured rate, and copies that never meet. It disagrees on three points, which the next
section answers:

- The limit of 41% is a trade-off. Tolerated outages leave about 57% to the other miners, so a limit near 50% would cost only latency.
- The argument on old keys holds only for an eclipsed node, or an attacker with more total work. Cumulative work separates two visible histories.
- A recovery key that is committed in advance separates an owner from a thief, with new chain rules.

## Failed attempts

Both ran on simulated engines, and were removed.

| Attempt | Result |
|---|---|
| A limit of 50% instead of 41% | A secret history of 45% is no longer final, which is beyond the assumed share. But `an_attacker_with_half_of_the_hash_rate_finalizes_only_one_side_of_a_partition` still fails, and a network at 56% of the reference rate no longer resumes in time. The attacker mines on each side in turn, after fresh anchors. With a third, each side shows two thirds, so only a limit above that helps, and it would stop finality in tolerated outages |
| A handover counts only if the new key has mined a third of the old key's share in that epoch | A thief that does not mine keeps signing with the stolen key. One with its victim's hash rate gets all 12.4% of the weight. A higher price is as unaffordable for the owner. The rule also invalidates stored blocks |

## Why no fix is possible

**Cumulative work against old keys.** A joiner gets boundary headers and certificates. A header's `vote_work` is a claim that only those certificates support, so a quorum of old keys
states any total for free, and its proofs differ from the honest ones in nothing that the joiner can check. The votes themselves are 44 million a day on `fast` (computed), and peers may have pruned them.
Present work is checkable, and every signer below a third checks it with the vote bound before it reports either history final.
That does not cover a joiner, which has no weight or takes it from the forged snapshot. It now [meets the bound once](k60-joiner-finalizes-forged-history.md), against a rate that a forger can lower in an old network.

For a halt, take a rival certificate of an old epoch. In one execution, leaked keys signed it today. In the other, a third of the weight signed it then, and a cut-off node reported it final.
The evidence is the same, and a short rival's votes can be mined at any time. A node that ignores it in the first keeps answering `final` for one of two final histories in the second.
Letting the heavier side continue is therefore a weaker promise, not a fix.

**A recovery key** does separate an owner from a thief who lacks it. Existing keys have committed to none, so whoever commits first wins, as with the handover.
For new keys it needs a new block version and a second secret for operators to keep. That is a feature, and was not built.
