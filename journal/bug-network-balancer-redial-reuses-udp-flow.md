# Founders behind a flow-based UDP load balancer stay split (open)

Found by an independent, model-run test of real nodes. Four founders had one bootstrap address, a round-robin UDP balancer whose order of backends
paired them. After 90 s each had one peer and height 0. It showed in four of four runs, one with nginx 1.22. With an order that connects them, a block
was final after 7 to 8 s. No data is lost.

**Cause.** The [redial of bootstrap addresses](bug-network-multi-address-bootstrap-splits.md#load-balancers) uses the listen socket, as every dial does.
The balancer sees one flow, which the first link keeps from expiring, and forwards it to the same backend. The redial did not cause the split.

**Not attempted**, for lack of time. A redial needs a new source port. The transport selects a socket by destination, so it would need a socket per such
connection, with a limit and a lifetime.

**Workaround.** List the founders' own addresses, or a host name that resolves to all of them.

**Test.** `tests/known_issues/test_load_balancer.py`, which is expected to fail.
