# Leads in the network

From independent, model-run reviews and tests.

**Conflicting transactions exhausted an honest peer's budget.** A node holds four candidates per slot, and charged each further one to the peer that
relayed it. A sender can give each node other candidates. They are no longer charged. Test: `conflicting_gossip_does_not_exhaust_the_budget_of_its_peer`.
They are [dropped before their signature check](network-conflicts-cost-free-signature-checks.md).

**Lowering one node's MTU to 1,400 raises p99.** It repeated on six real nodes at 500/s (9.9 and 16.4 s), but only if the router's end of the link kept 1,500,
which drops large frames silently. Every node's final height advanced as usual meanwhile, and datagrams of at most 1,200 bytes changed nothing (9.8 s), so
that change was dropped. The delay is therefore between the client and the node, probably in their TCP connections. With the router's end lowered, p99 was 2.6 and 3.4 s.

These were only read again:

| Lead | Result |
|---|---|
| Stale `holders` bits penalize an honest peer | A renewed cache entry already clears them |
| A transaction stays behind a node without a tree parent | After 20 s, any peer's announcement already repeats it |
| A chunk exceeds the frame limit | 256 transactions of 64 KiB need too many small ones beside them for an honest leader to choose that chunk size. A faulty leader can withhold its payload anyway |
