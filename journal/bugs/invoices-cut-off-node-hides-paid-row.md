# A node that was just cut off hides a paid row from a keyed transfer

**Found by** an independent, model-run test of the fixes for invoices. **Open.**

**Symptom.** Within 6.75 s of its first node's partition, `transfer` paid an invoice that `pay` had paid through another node.

**Cause.** [The check for paid rows](leads-x19-transfer-repeats-paid-row.md) accepts `not_found` from a node that states no `withheld_reason` yet.

**Options**, none of them built. A new final block before each signature would double every such payment's latency. Asking all listed nodes does not help a client with one. A secondary id lets the ledger decide at no latency, but equal transfers with different keys then conflict, so both engines need a retry for that.

**Test.** `keyed_transfer_refuses_a_row_that_only_its_second_node_has` is an expected failure.
