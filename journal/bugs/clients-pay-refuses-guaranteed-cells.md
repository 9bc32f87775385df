# `pay` refused a founding broker's affordable file

Found on real processes by an independent, model-run test of the clients.

**Symptom.** In a crowded ledger it asked for 6,529 NIL, where the reserve was 0.79 NIL.

**Cause.** A regression: the check of reserves was an upper bound, with the pool's raised price, every lock as new, and two
fees of bytes per row.

**Fix.** Lanes and locks count at the base price, locks of settled rows and prepaid cells of recipients are free, and bytes
are computed per row.

**Test.** `row_that_creates_no_state_needs_no_free_balance`. The raised price was checked only with the finder's script on
real nodes.

**Cost.** See `leads-k77-pay-ignores-reserves.md`.
