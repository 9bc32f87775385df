# `draft cancel` on a retired node was final for a payment of the successor

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** `draft submit` exited with 0, although the target had settled on the successor.

**Cause.** The draft equalled an old, final cancellation of that slot. Only `cancel_transaction` checked that the network advances.

**Fix.** `prepare_cancellation` refuses an unknown id in a used slot unless some node's finality advances, or the journal has it.

**Test.** `old_cancellation_on_a_retired_node_does_not_deny_a_payment_of_the_successor`, in both SDKs.

**Cost.** During a stall, such a draft cannot be prepared. It could not change the slot anyway.
