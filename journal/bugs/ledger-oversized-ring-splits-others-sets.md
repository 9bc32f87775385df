# An oversized ring of trades stopped the netting of others

- **Found by** an independent, model-run test of the ledger, on real nodes. Beside 16,385 trades of two accounts, unrelated sets stayed open for 175 blocks.
- **Cause.** A set above the limit on payers was solved in chunks by size, whose boundary split the others' sets.
- **Fix.** [A set is cut along its components](../set-parts.md#cutting-a-set-to-its-limits). All sets of the script then settled.
- **Cost.** One more pass over each set, and the dependency `petgraph`.
- **Test.** `a_ring_above_the_limit_on_payers_does_not_split_the_set_of_others` and `a_ring_above_a_limit_and_what_it_funds_displace_no_other_cycle`.
