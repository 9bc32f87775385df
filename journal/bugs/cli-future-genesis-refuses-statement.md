# A genesis timestamp in the future made `statement` refuse days with transfers

Found by an independent, model-run test of the operator's tools.

**Cause.** `statement` took the genesis timestamp as a lower bound of the blocks' timestamps, which no rule enforces.

**Fix.** It refuses a date before that timestamp only if no block precedes the date either. A check in `genesis` would not help existing networks.

**Test.** `a_statement_lists_blocks_that_precede_the_genesis_timestamp`.

**Cost.** For a date before the network's start, a pruned node now reports missing history instead.
