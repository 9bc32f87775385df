# A stalled node without a link to the rival history keeps its outcomes final

- **Found by** a model's reading of the rules for rival histories.
- **Cause.** A halt on fresh work rests on the node's own anchor, and a peer cannot verify the certificate of a rival recovery.
- **Fix.** [Halt notices](../rival-histories.md#halt-notices) in heartbeats.
- **Test.** `a_node_learns_from_a_third_of_the_weight_that_it_has_halted_on_unverifiable_evidence`.
