# `pay` paid 1.00 for an unquoted `1,250`

Found on real processes by an independent, model-run test of reported problems.

**Symptom.** With `reference` after `amount` and an omitted last cell, the reference became `250`.

**Cause.** The check for a split amount ran only before an ignored column.

**Fix.** It runs before any column, and for `weight` too. Before a required column it needs text in a later cell, where a
split would have moved it.

**Test.** `payment_files_are_read_exactly_or_refused_with_the_cause`, `ambiguous_files_are_refused`.

**Cost.** A whole amount before a reference of up to three digits and a further cell must be quoted.
