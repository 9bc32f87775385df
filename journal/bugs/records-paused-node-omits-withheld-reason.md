# After a pause, a node gave outdated answers without a `withheld_reason`

- **Found by** an independent, model-run check of clients' records: 4 s after a pause of 18 s, a node answered for 2.4 s from a block that was 22 s old.
- **Cause.** The sockets had queued eight blocks during the pause. The engine dates a block by its processing, so finalizing them counted as progress.
- **Fix.** After a pause of over `Δ`, only a commit at least `Δ` after its end shows progress.
- **Cost.** After a long pause, a node states a reason for at least `Δ`. Outcomes are reported as before.
- **Test.** `blocks_that_were_queued_during_a_pause_do_not_show_that_finality_advances`. The cause is read from the node's log; the run did not repeat.
