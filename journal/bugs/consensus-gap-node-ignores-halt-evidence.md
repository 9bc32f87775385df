# A node without the fork's height ignored the evidence of a halt

Found on real nodes by an independent, model-run test of halts.

**Symptom.** A node that had joined from a snapshot above the fork kept answering `final` beside halted peers, also after restarts.

**Cause.** It compared an old certificate only with its own headers, and dropped one whose height lay in a gap.

**Fix.** It verifies such a certificate with that epoch's table, asks its peers for their hash at that height, and fetches the proof of one that differs.
In the reproduction it halts at the height of its peers (one run).

**Test.** `an_old_certificate_in_a_gap_is_compared_with_the_proofs_of_peers`.

**Cost.** One status request per peer for each valid certificate in a gap, and at most three such checks at once. A connected peer must hold the headers.
