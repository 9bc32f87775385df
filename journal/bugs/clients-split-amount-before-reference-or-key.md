# `pay` paid 12 NIL for an unquoted `12,3450` before the reference

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The reference became `3450`, so the corrected row was paid again. A dry run also read `1,250.00$` as 1.00.

**Cause.** The currency's own grammar was applied only before an ignored column, and never to a group of thousands.

**Fix.** It applies wherever the shifted row would still parse. Only a plain number with more digits than the currency has decimals is exempt.

**Test.** `payment_files_are_read_exactly_or_refused_with_the_cause`.

**Cost.** With six decimals, a whole amount must be quoted before a numeric key of up to six digits, or such a reference and a further cell.
