# An upgrade with a third of the weight on copies waits for every signer

Known from the manual. Open: `copies_with_a_quorum_count_while_one_signer_is_absent` is expected to fail.

**Cause.** A copy looks like an old backup, so it counts only after [every signer's report](../upgrade.md#the-review-of-that-marker).

## Failed attempt

With up to 40% on copies, the 60% of rule R2 seemed to apply. A report stated whether its disk was trusted, and a copy counted once it had
reached fresh trusted reports of 60%, below the epoch's end. In a unit test of the agreement, that decided a base below a final block. Backups had 35%, the attacker
27%, and the only honest holder of the block, which was absent, 5%.

R2 also requires `1/3 + f`, and 60% covers only an `f` below 26.7%. A table of `9b2e6f3` has other weight rules, and bounds the attacker only by a third.
`1/3 + f` is then a quorum, with which the originals need no copy. The bound `α + d` holds for any table, but helps only while under 8% of the weight has
moved since the genesis (computed), and was not tried. The change was dropped, because a successor ends this stall without a loss.
`a_backup_beside_originals_with_60_percent_decides_no_base_below_a_final_block` fails with it.
