# In a full ledger, `pay` refused rows for which the sender had prepaid cells

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** One row was refused with two prepaid cells left, and four rows with five. `c5a38ba` paid them.

**Cause.** A regression of the check at raised prices. It always subtracted one cell for the fallback lock, and one for a reserve of zero.

**Fix.** It subtracts each only if the run creates it, and never from the first lane. The account route has `has_fallback_lock`.

**Test.** `rows_can_use_every_prepaid_cell_of_a_crowded_ledger`.

**Cost.** One more field per account response.
