# Slow nodes that the quorum needs stall finality (open)

First simulated, and then shown by an independent, model-run test of real nodes: three of 12 honest nodes at 2 Mbit/s, a 25% `withhold` attacker and
1,000 transfers/s. The stall lasted until the run ended, and still did after the windows were sized by the round trip (163 s, one run).

**Cause.** One real run each, with debug logs. At 5 transfers/s those links just carry consensus, and their nodes already report `delay_exceeded` at times.
At 1,000/s a slow node needed 43 s for the 2,293 transactions that it lacked of one block. The fast nodes had executed that block, so no empty rival could
win, and the next payload had 68,000 transactions.

**Tried.** Leaders propose at most 16 KiB while the signers that do not lag hold no quorum. With two of six simulated nodes at 1 Mbit/s, in four seeds of
150 s, the longest stalls went from 116 to 137 s to 46 to 120 s. It was dropped: that is no fix, it would cut throughput in any overload, and an attacker
whose heartbeats say that it signs would keep it from applying. A threshold that counts on no attacker's signature would let 25% of the weight throttle all
payloads by claiming to lag. Two [earlier rules](backoff.md) failed too. Throttling the origins by the same signal is untried.

The expected failure is `finality_continues_although_the_quorum_needs_nodes_whose_links_cannot_carry_the_load`. The links are far below the documented
25 Mbit/s.
