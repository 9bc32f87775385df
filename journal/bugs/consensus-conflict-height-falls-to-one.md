# A halted node withdrew its whole history

Found on real nodes by an independent, model-run test of halts.

**Symptom.** `conflict_height` fell from 161 to 1, and a payment of height 27 that both histories contain became `pending`.

**Cause.** The engine used 1 whenever it lacked the rival block.

**Fix.** A certificate names its epoch's boundary, so the histories agree up to there. The reproduction keeps 161 (one run).

**Test.** `a_conflict_with_an_unknown_block_withdraws_no_earlier_epoch`.

**Cost.** None. A height of 1 that is already stored stays.
