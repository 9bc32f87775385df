# A row paid twice if its key changed while it was open (partly open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `pay --ignore-other-transfers` was killed, and repeated at once with the row's key removed, added or changed. Both transactions settled.

**Cause.** A key selects the row's lane, and with that option a row takes only a shared lock on its amount.

**Fix.** With that option, a keyed row takes the lock exclusively.

**Test.** `open_rows_that_differ_only_in_their_idempotency_key_settle_once`.

**Cost.** Those rows conflict with concurrent runs of their sender, like rows whose reference is not ASCII. Eight unrelated runs of 200 keyed rows took 31 s instead of 18 s
(real processes, one run each, a loaded machine). With over 16 such runs, rows can end as `pending`.

**Remains.** A keyed row without the option, beside a copy that has the option and no key. The exclusive lock for every keyed row passed the tests and closes that case.
It was not kept, because there are only 64 amount locks: by calculation, two unrelated runs of 10 keyed rows would conflict in 80% of cases instead of 10%.
`open_keyed_row_excludes_its_copy_without_the_key_that_ignores_other_transfers` is expected to fail.
