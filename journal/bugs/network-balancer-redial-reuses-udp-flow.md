# Founders behind a flow-based UDP load balancer stayed split

Found by an independent, model-run test of real nodes. Four founders had one bootstrap address, a round-robin UDP balancer whose order of backends
paired them. After 90 s each had one peer and height 0. It showed in four of four runs, one with nginx 1.22. With an order that connects them, a block
was final after 7 to 8 s. No data is lost.

**Cause.** The [redial of bootstrap addresses](network-multi-address-bootstrap-splits.md#load-balancers) uses the listen socket, as every dial does.
The balancer sees one flow, which the first link keeps from expiring, and forwards it to the same backend. The redial did not cause the split.

**Fix.** A bootstrap address that has led to a peer, or to the node itself, is also probed from a socket of its own. If the probe reaches a new node, both exchange
addresses, and it ends. Ordinary dials then create the links. If most of the addresses are unknown, one of them displaces a peer.

**Rejected.** A redial from a new port that becomes a link. The devnet's proxy identifies a node by its source port, so such a link would cross every partition.

**Tests.** `tests/scenarios/test_load_balancer.py` was the expected failure. `a_probe_of_a_bootstrap_address_joins_two_groups_although_the_outbound_slots_are_full` is new.

**Cost.** About ten handshakes in a node's first 10 minutes and eight per hour afterwards (computed), and at most four sockets. Nodes that are reachable only through
such a balancer can still stay split.
