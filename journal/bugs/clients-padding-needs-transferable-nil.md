# A dry run accepted a row whose padding was rejected

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** With no NIL above the reserve, each run lost two fees to `insufficient_reserve`.

**Cause.** The transfer to the sender was in NIL, and the balance check treated it as a fee.

**Fix.** It uses the first row's asset. An issuer's would count as an issue and a redemption, so it stays in NIL, and the check includes the reserve.

**Test.** `padded_row_transfers_only_its_own_asset_and_is_one_payment`.

**Cost.** The padding is in a currency that recipients credit, which [followers then delivered](clients-padding-reads-as-incoming-payment.md).
