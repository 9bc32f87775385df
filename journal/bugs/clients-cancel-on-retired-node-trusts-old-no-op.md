# `cancel` on a retired node denied a payment of the successor

Found by an independent, model-run test of the clients' fixes.

**Symptom.** If an old cancellation held the same slot on the predecessor, a payment that was final on the successor read "Cancelled: yes".

**Cause.** A cancellation does not name its target, so the client's no-op equalled the old, final one. The client took that for its own win,
and vouched for the id.

**Fix.** It vouches only while the network advances, which a retired one never does.

**Test.** `old_cancellation_on_a_retired_node_does_not_deny_a_payment_of_the_successor`, in both SDKs.

**Cost.** One more request. If finality stalls right after the cancellation of an unsent transaction, `cancel` has to be repeated.
