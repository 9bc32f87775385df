# Peers without an address could lock out a signer

Suspected by an independent, model-run review, and shown in the protocol's state machine, not on real nodes. Nodes without an `advertised_address` take
inbound slots and offer none. With over 18 of them per reachable node, a restarted signer found every slot taken.

Once the slots are full, such peers yield those above two thirds to a newcomer with an address.
Test: `peers_without_an_address_leave_a_third_of_the_inbound_slots_to_others`.

An address is only a claim, so an attacker could take that third, and a signer without an address was still locked out. Links are anonymous, but a signer
proves its weight by its heartbeats. A full node therefore accepts three more peers for 20 s, and keeps one that was the first to deliver a valid
heartbeat or signature, in place of the inbound peer that has not done so for longest. Well-connected nodes back off, which leaves the trials to others.

Tests: `a_signer_without_an_address_gets_a_link_although_the_inbound_slots_are_full` was the expected failure, and
`a_peer_on_trial_replaces_an_idle_one_only_if_it_delivers_a_signature` is new. The first test above now counts the peers after the trials have ended.

Cost: up to 21 inbound links instead of 18. An attacker that redials every reachable node fast enough competes for the trials too.

On real nodes, with one reachable node whose four slots were taken, a signer without an address signed after about 20 s. Before, it had not within 60 s. One run each.
