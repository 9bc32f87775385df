# `pay` paid 12 for an unquoted `12,500000` or `12,50USD`

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The fraction moved into an omitted note cell.

**Cause.** The check had a narrower grammar than the parser of amounts.

**Fix.** Before an ignored column, `pay` also parses the two cells as one amount of the row's asset.

**Test.** `payment_files_are_read_exactly_or_refused_with_the_cause`.

**Cost.** A file whose amounts are all whole, in a currency with six decimals, before a column of numbers with up to six
digits, must quote them.
