# `pay` read an unquoted `12,50` as 12 before an ignored numeric column

Found by a model-run reading of the code.

**Symptom.** Under `amount,branch`, the rows `3.00,7` and `12,50` read as 3.00 and 12.00, although the second may lack its branch.
`genesis --balances` read `12,3450` NIL as 12 before an omitted note.

**Cause.** A number in that column of every other row counted as evidence that no row is shifted. `genesis` lacked the second reading.

**Fix.** A row that is valid both with the comma as a separator and as a part of the amount is refused. Other rows are no evidence.
Opening balances use the same rule.

**Test.** `split_amount_is_refused_before_an_ignored_numeric_column`, `genesis_refuses_a_misnamed_weight_and_prints_weights_and_supplies`.

**Cost.** A clean file with whole amounts before a column of short numbers must quote them or write decimals.
