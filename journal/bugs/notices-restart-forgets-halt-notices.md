# A restart made an outcome final again that halt notices had withdrawn

- **Found by** an independent, model-run test of the halt notices, in 4 of 4 runs with two rival histories. The halted signers had to be stopped first.
- **Cause.** The disputed height was only in memory.
- **Fix.** `index/dispute-1` has it, with the tip of its time. It applies until a later block is final, or the engine that has stated it ends it.
- **Remains.** A node that was down while the halted signers ran gets no notice.
- **Test.** `a_dispute_survives_a_restart_until_the_engine_ends_it_or_finalizes`.
