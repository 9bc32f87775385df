# Open: `pay` reads an unquoted `12,50` as 12 before an ignored numeric column

Found by reading the code.

**Symptom.** Under `amount,branch`, the rows `3.00,7` and `12,50` read as 3.00 and 12.00, although the second may lack its branch.

**Cause.** An ignored column with a number in every row, and an unambiguous one in some, counts as evidence that no row is shifted.

**Tried.** Nothing. Without that exception, clean files with whole amounts and a numeric column would be refused.

**Test.** `split_amount_is_refused_before_an_ignored_numeric_column`, expected to fail.
