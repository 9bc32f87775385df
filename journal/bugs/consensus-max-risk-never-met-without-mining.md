# `max_risk` is never met on a node that neither signs nor mines

- **Found by** an independent, model-run test of consensus. A final payment ended with exit code 3.
- **Cause.** Such a node mines one anchor for its first final block, and no other.
- **Open.** No fix was tried. Regular anchors earn weight where epochs are short, which changes section V. Mining only while a request waits needs a new input of the engine.
- **Test.** `a_node_that_neither_signs_nor_mines_keeps_bounding_the_vote_risk`, which is expected to fail.
