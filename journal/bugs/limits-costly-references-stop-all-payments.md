# Costly references kept the payment index behind on every node

- **Found by** an independent, model-run test of the limits. With 8,000 such payments per second, no other account could pay.
- **Cause.** One thread ran NFKC twice per level of quotation marks, on a text that NFKC expands 18 times.
- **Fix.** The text is normalized once, with the same result, and a large block is indexed on up to 16 threads. The index's height has a metric and an alert. In the script, the index used 9 s of CPU time for 320,000 payments instead of 75 to 90 s.
- **Cost.** None measured. Such a payment still costs about ten times an ASCII one.
- **Test.** `levels_of_quotation_marks_do_not_multiply_the_cost`. `every_character_and_random_texts_normalize_as_in_the_stored_format` compares with the earlier definition.
