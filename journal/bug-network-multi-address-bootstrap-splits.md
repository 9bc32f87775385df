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

**What remains.** One IP address that leads to several nodes, such as a load balancer's, still counts as one node. A node
without peers dials it again if it has led to the node itself (`a_node_without_peers_dials_a_bootstrap_address_again_that_has_led_to_itself`).
A node with a peer does not. The expected failure is `a_node_with_one_peer_dials_a_load_balanced_bootstrap_address_again`.
A fix needs acceptors that keep the first of two links, which older releases do not. It was not attempted.
