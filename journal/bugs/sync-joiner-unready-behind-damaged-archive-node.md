# A damaged segment on the only archive node kept every joiner unready

**Found by** an independent, model-run test of `7bb9ba9`, which caused it. On real nodes, a joiner answered `/v1/ready` with 503 for good, and logged no cause.

**Cause.** Readiness waited while any peer claimed the missing blocks, whether or not it delivered them.

**Fix.** After 20 failed downloads in a row the backfill counts as failing. The node logs that, becomes ready, and keeps trying. A complete download ends that state.

**Tests.** `the_backfill_state_is_failing_while_a_peer_withholds_the_blocks_that_it_claims`, and a case of `a_node_is_not_ready_while_it_fetches_old_blocks`.

**Cost.** A holder that stays connected but delivers nothing for 20 attempts opens the gate, although it may recover later.
