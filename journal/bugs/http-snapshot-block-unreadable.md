# A node that had joined from a snapshot could not serve the snapshot's block

Found on real nodes by an independent, model-run test of [the memory limits](core-full-state-exceeds-2-gib.md), whose fix caused it. No release has it.

**Symptom.** After a complete backfill, events, proofs and past balances that needed that block got HTTP 410, so statements and receipts failed.

**Cause.** `PayloadReader` judged by the log's summary whether the payload is held. The log has that block without its payload, and the archive with it.

**Fix.** The summary comes from the record that has the payload, like the transactions. It costs nothing.

**Test.** `backfilled_node_serves_the_block_of_its_installed_snapshot`.
