# Instructions that offset exactly never settled after the surplus ones had ended

- **Found by** an independent, model-run test of the ledger, on real nodes.
- **Cause.** The solver searched only what a gain of a paying position reaches. That suffices for an exact solver, but a heuristic can also succeed once a competing instruction is gone.
- **Fix.** The end of a due instruction marks the positions of its payers and payees for the next search.
- **Cost.** Each such end repeats the search of what those positions reach, as a credit does.
- **Test.** `instructions_that_offset_exactly_settle_once_the_surplus_beside_them_has_ended`, which fails without the fix.
