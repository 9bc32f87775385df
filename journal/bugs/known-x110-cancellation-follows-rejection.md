# A cancellation after a rejection was a second unpaid event

**Found by** an independent, model-run test of the gateway.

**Symptom.** A consumer of the gateway that refunds per event refunded twice. This was a recorded known issue.

**Cause.** A key that is rejected can still be cancelled, and each outcome was an event.

**Fix.** The look-up marks such a cancellation with `follows_rejection`, and the gateway omits its event. A node's own events list transactions, and so still have both, as well as the Cancel and the resolution of a queued transfer.

**Why the node's events stay** (by reading). Each states what the ledger did with one transaction, from that block alone. Omitting an outcome would shift the ordinals in the event ids that every gateway derives, so during an upgrade two gateways would name one event differently. Marking a cancellation after a rejection needs the payment index, which streams do not wait for.

**Test.** `the_cancellation_of_a_rejected_or_paid_key_is_no_event`.

- **Cost.** One look-up per page with a cancellation.
