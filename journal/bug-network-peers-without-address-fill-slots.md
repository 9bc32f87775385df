# Peers without an address could lock out a signer

Suspected by an independent, model-run review, and shown in the protocol's state machine, not on real nodes. Nodes without an `advertised_address` take
inbound slots and offer none. With over 18 of them per reachable node, a restarted signer found every slot taken.

Once the slots are full, such peers yield those above two thirds to a newcomer with an address.
Test: `peers_without_an_address_leave_a_third_of_the_inbound_slots_to_others`.

An address is only a claim, so an attacker can take that third. A signer without an address can still be locked out.
The expected failure is `a_signer_without_an_address_gets_a_link_although_the_inbound_slots_are_full`. Links are anonymous, so a
fix needs a proof of weight in the handshake. It was not attempted.
