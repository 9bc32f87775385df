# Clients dropped chain states that a receipt needed

**Found by** an independent, model-run test of receipts of version 3.

**Symptom.** At 65% of the genesis rate, 24 of 24 receipts from the genesis verified at a `signer_risk` of 1, also with the checkpoint of the block's epoch.

**Cause.** Clients fetched at most two states, which cover one window of boundaries, and dropped both unless they sufficed from the payer's anchor. The tests supplied every epoch's state.

**Fix.** Clients fetch one state per earlier window, at most eight in all. If those do not suffice, they keep the ones that suffice from the checkpoint of the block's epoch.

**Test.** `a_receipt_is_refused_unless_the_certificates_cover_the_lost_work` now also runs the client's own selection, in both SDKs.

**Cost.** A receipt can have up to eight states, and a client verifies the epoch proofs again for each.
