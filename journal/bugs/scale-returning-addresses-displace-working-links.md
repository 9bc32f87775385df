# Returning nodes displaced working links at once

- **Found by** an independent, model-run test of scale.
- **Symptom.** On 32 nodes, the running ones lost over 40% of their mutual links within 2 s of a return. That may be why 599 of 600 nodes reported `rival_votes` on 800 machines, which was not reproduced.
- **Cause.** An address that had failed and answered again replaced an outbound peer, so that partitions heal. Its node may be far behind, and then relays no block.
- **Fix.** It gets one of two further links, and displaces a peer only after a random time of one to two minutes.
- **Cost.** Up to two more outbound links for that time.
- **Tests.** `returning_nodes_displace_the_links_of_the_others_only_after_a_minute`: in 32 simulated nodes 236 of 288 links remained before the fix, and now at least 95% do.
