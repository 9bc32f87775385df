# A funded payment was rejected while its funding waited for the growth limit

Found by an independent, model-run test of the ledger.

**Symptom.** While another sender created 30,720 accounts, B's payment was rejected for lack of funds, up to 19 heights
before the earlier transfer that funded it.

**Cause.** A candidate that did not fit in bytes stopped the funding timeouts of later candidates, because it may hold their
funds. One that exceeded the block's limit on growth or on operations did not.

**Fix.** Every limit of the block stops those timeouts.

**Test.** `dependent_payment_does_not_expire_while_its_funding_waits_for_a_block_limit`.

**Cost.** A real overdraft is rejected only after the backlog before it has drained.
