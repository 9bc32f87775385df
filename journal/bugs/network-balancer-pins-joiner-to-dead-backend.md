# A load balancer kept a joiner on a stopped backend

Found by an independent, model-run test of real nodes. `c5a38ba` has it too.

**Symptom.** A UDP balancer without health checks assigned a joiner's flow to a killed backend. The joiner had no peer after 180 s.

**Cause.** Redials kept that flow from expiring, and [probes from new source ports](network-balancer-redial-reuses-udp-flow.md) went only to addresses that had answered.

**Fix.** A node without peers also probes a failed bootstrap address, every 5 to 7.5 s. In one rerun, the joiner had three peers after 20 s, most of which
is the timeout of its first dial.

**Test.** `a_failed_bootstrap_address_is_probed_until_the_node_has_a_peer`.

**Cost.** About ten handshake attempts per minute while a node has no peer (computed).
