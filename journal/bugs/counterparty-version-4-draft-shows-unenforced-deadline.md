# At block version 4, a draft showed a deadline that the ledger ignores

**Found by** an independent, model-run test of the fixes, as a dishonest counterparty.

**Symptom.** A preparer set the time flag of a plain draft's expiry, which then settled after the printed deadline.

**Cause.** Block version 5 added the display, and a draft does not tell the version.

**Fix.** The check refuses such a draft, `show` names the condition, and a node at version 4 does not admit the transaction after its deadline. A node of `1e56fed8` or a dishonest leader can still include it until the activation.

**Test.** `check_refuses_a_deadline_that_the_block_version_ignores`, `a_node_at_version_4_refuses_a_plain_transaction_after_its_deadline`.

- **Cost.** None known.
