# A bootstrap name with several addresses left nodes isolated

Found twice, by independent, model-run tests of the network and of the operator's setup.

**Symptom.** Four founders that shared one name with four addresses stayed alone or in pairs, in most starts. A host without
IPv4 never reached a name that had both kinds of address.

**Cause.** The address book took a name for one node: the first that answered. It never dialed a name again that had led to
the node itself, nor while that link lasted.

**Fix.** A thread resolves each bootstrap name every 10 s, and all its IP addresses enter the book as records of their own.
Dialing the name again while slots are free was rejected: a second link to a connected node replaces the first, so every small
network would keep losing its links.

**Test.** `the_ip_addresses_of_a_bootstrap_name_enter_the_address_book`.

**Cost.** One look-up per name every 10 s. The first link to a bootstrap node can be replaced once, by the dial of its address.

## Load balancers

One IP address that leads to several nodes still counted as one. The dialer learns the acceptor's key from TLS, so it now ends a handshake with an
existing peer before its `Hello`, which works with every release. That makes it safe to dial the bootstrap addresses again, in turn, every eighth of the
uptime and at least every 10 minutes. A node that names mostly unknown addresses displaces an outbound peer.

**Tests.** `a_node_with_one_peer_dials_a_load_balanced_bootstrap_address_again` was the expected failure. `a_second_dial_of_a_peer_leaves_its_link_open` is new.

**Cost.** About 50 further handshakes in a node's first 10 minutes (computed).

Four real founders, which a UDP load balancer kept in two pairs for 8 s, were ready after 13 s. Before, they were not within 30 s. One run each.
A balancer that keeps each flow on one backend [needs new source ports](network-balancer-redial-reuses-udp-flow.md).
