# A row with the reference `0000` was `already_paid` by a transfer without one

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `pay` skipped the row and exited with 0. `find` listed the unrelated transfer.

**Cause.** Removing leading zeros left the empty text.

**Fix.** Comparisons keep one zero. Lanes, locks and journal names are unchanged.

**Test.** `zero_is_not_the_empty_reference`, in Rust and Python.

**Cost.** None.
