# A restart makes an outcome final again that halt notices had withdrawn

Open.

- **Found by** an independent, model-run test of the halt notices, in 4 of 4 runs with two rival histories. The halted signers must be stopped first.
- **Cause.** The disputed height is only in memory. In `1e56fed8` such a node never withdrew the outcome.
- **Untried fix.** Store that height with the final height of its time, and apply it at a start until the final height rises.
- **Test.** `a_restart_keeps_the_height_that_halt_notices_have_withdrawn`, expected to fail.
