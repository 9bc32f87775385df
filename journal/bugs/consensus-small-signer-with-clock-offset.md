# A small signer with a clock offset stayed syncing after restarts

Found by an independent, model-run test of real nodes. With 1/10,000 of the weight and a clock 15 s ahead, it was `syncing` for 125 s after its third restart.

**Cause.** [The link's budget](network-small-signer-waits-after-restarts.md) paid only for requests with a current timestamp.

**Fix.** It also pays for a distant timestamp that exceeds the signer's earlier distant ones and lies outside the range of its current ones.
Every admitted request now counts toward these timestamps, so a link pays for no request that the node has admitted before.

**Test.** `a_link_pays_for_a_small_signer_with_a_clock_offset_but_not_for_replays`.

**Cost.** An old request that the node has never admitted can pass once, at the price of a request from a new key.
A small signer whose clock steps back into that range has only its own budget until the clock has passed it.

**Remained,** until requests [carried the signers' clock](../delay-monitor.md#the-hold-time). After a step back between two wrong clocks, that budget takes up to 320 s per recent start: `a_small_signer_is_answered_after_a_backward_clock_step` is expected to fail.
Such a request looks like a replay. If links or votes paid for those, a replay could spend what the signer's next request needs, so no fix was built.
