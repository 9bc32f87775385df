# Finality did not resume after a partition at 1.5 s per link

Found by an independent, model-run test of five real nodes in a full mesh. After a partition healed, one to three nodes measured a quorum delay of 3.03 s
and reported `delay_exceeded` until the run ended. With two such nodes, nothing became final. No history was wrong.

**Cause.** A node subscribed to the heartbeat trees at the first peer that reconnected, two hops from the other origins. A parent changed only if a response
preceded the push. With a link delay d, the origin's announcement, the request and the response take 3d, and the push takes 2d. `c5a38ba` has the same trees,
but its delay monitor treated the excess as a clock offset.

**Fix.** If the parent pushes a small message while a request is outstanding, the requested peer becomes the parent when its response arrives less than its round trip
after the push. Its own push would have been earlier by at least `REPAIR_DELAY`. The node must have verified the item.

**Rejected without a trial.**

- A change of parent on an early announcement alone: a peer that never sends an item could displace a working parent.
- The origin pushes to all peers: that corrects only the first hop.
- The same rule for transactions: they are announced to few peers, so a change on a long link could lose those in transit.

**Limits.** A faster peer that answers, becomes the parent and then withholds costs one repair, as any faulty parent does. For that it now needs a lead of 150 ms,
and formerly a round trip more. A peer that always announces first and never answers takes the only request, and so keeps the tree as it is.

**Tests.** In `crates/nilvara-network/tests/protocol/heartbeats.rs`, `a_tree_moves_to_a_faster_path_although_the_push_precedes_the_response` fails without the fix.
`a_peer_that_announces_first_and_withholds_does_not_become_the_parent` passes with and without it.

With real processes, finality resumed 40 to 42 s after the heal in three of three runs (100, 100 and 1,000 transfers/s), and not within 160 s in one run without the fix.
A run whose delay rose 30 s after the heal also recovered. All four had one further stall of 23 to 26 s, which has [another cause](consensus-steady-delay-repeats-stall.md). A control without
a partition and without the fix had stalls of 25 and 26 s.

**Cost.** No wire change. In the simulator (`propagation`, 100 nodes, one seed), heartbeats take 8 kB/s per node at 2% loss, and 7 kB/s while a quarter withholds,
both with and without the fix.
