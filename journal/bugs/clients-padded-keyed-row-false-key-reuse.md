# A keyed transfer denied its own pending row

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** `transfer` exited with 1 for key reuse, and the row settled.

**Cause.** `get_sole_transfer` did not know the transfer to the sender that `pay` adds for a third lock.

**Fix.** It skips that transfer. This also covers the command's saved transaction file.

**Test.** `padded_row_transfers_only_its_own_asset_and_is_one_payment`.

**Cost.** Not measured.
