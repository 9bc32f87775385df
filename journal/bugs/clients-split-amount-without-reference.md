# `pay` paid 12 NIL for an unquoted `12,3450` in a row without a reference

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** Under `amount,note,reference`, the cells `12,3450,rent` paid 12 NIL.

**Cause.** A regression: [the second reading](clients-split-amount-before-key-column.md) counted only if it had a reference.

**Fix.** It needs none if the first reading discards the digits in an ignored column.

**Test.** `split_amount_is_refused_before_an_ignored_column_in_a_row_without_a_reference`.

**Cost.** A whole amount before a numeric note needs quotation marks or decimals in this column order too.
