# A refuted successor still made `successor create` refuse

Found by a review of the code, and reproduced in a unit test.

**Symptom.** After a rehearsal on a network of the same name, a real recovery needed `--allow-lost-finality`, which also disables the other checks.

**Cause.** `find_successor_name` ignored the `.refuted` files.

**Fix.** It omits a refuted successor whose last old block is older than the stored block. The file alone does not suffice: clocks that are ahead
can refute a real successor, whose transfers a second one would lack.

**Test.** `a_refuted_successor_prevents_another_only_if_it_may_extend_the_stored_block`.

**Cost.** None.
