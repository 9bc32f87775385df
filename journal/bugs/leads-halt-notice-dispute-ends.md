# What ends a dispute that came from halt notices

- **Found by** an independent, model-run reading: the log said that abandoning the other history ends it, which it does not. The engine's test of that found a second bug.
- **The log was wrong.** A notice names a height and no history, so any hash, even a mistyped one, would make the outcomes final again. The message now says so.
- **Old blocks ended it.** Any final block did, also one that was committed before the halt and had only awaited votes. If the halted signers were gone by then, the withdrawn outcomes stayed final. Now only a block above the height that was certified at the last notice ends it, also after a restart.
- **Cost.** After a recovery, outcomes stay withheld until that height is passed.
- **Open.** A node that was down while the halted signers ran gets no notice: if its peers repeated theirs, they would have to sign a halt that they have not seen.
- **Tests.** `abandoning_a_recovery_keeps_the_dispute_of_halt_notices_which_name_no_history`, `blocks_that_were_committed_before_the_halt_notices_do_not_end_the_dispute`. `a_node_that_was_cut_off_while_the_halted_signers_ran_disputes_their_blocks` is expected to fail.
