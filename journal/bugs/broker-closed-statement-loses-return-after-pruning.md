# A closed statement lost a return after pruning

- **Found by** an independent, model-run test of brokers' files. The row turned from `return_incoming` into `incoming`.
- **Cause.** An original that no node stored counted as a refuted claim. The index has only a hash of its content, which covers the unknown reference.
- **Fix.** Such a statement is open, and standard error names the cause.
- **Cost.** A pruning node alone cannot close a statement with such a claim.
- **Test.** `statement_with_a_return_whose_original_is_not_stored_is_not_closed`.
