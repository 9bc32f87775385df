# A fee payer's gateway reported a hold between two other accounts

**Found by** an independent, model-run test of the clients.

**Symptom.** The fee payer got an `instruction` event, and none for its end.

**Cause.** The node lists all instructions of a batch to its fee payer, and the gateway converted each.

**Fix.** The gateway drops those without its account in a leg, after it has assigned the ids, so that all other ids stay the same.

**Test.** `a_fee_payer_gets_no_event_of_a_hold_between_other_accounts`.

- **Cost.** None known. The SDKs' `follow_events` still pass the node's whole list to a fee payer.
