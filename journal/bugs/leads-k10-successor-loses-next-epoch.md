# A successor at an epoch boundary lacked final transfers

Known from reading the code, and shown on real processes by an independent, model-run test of the known bugs.

**Symptom.** A survivor with a third of the weight was killed between its commit on a boundary and the others'. `successor create`
accepted its report, and a transfer that the lost nodes had finalized in the next epoch was missing.

**Cause.** If no reporter had entered the next epoch, `create` checked only the ending epoch's signer table. The reporters had under a
third of the next one, so its quorums did not need them.

**Fix.** If the last block is a boundary, `create` computes the next table, requires a third of both, and takes the founders' weights
from the next. The comparison uses integers instead of floating point.

Three more ways to lose final data or a guarantee, found by reading the same code:

| Fault | Fix |
|---|---|
| `retire` ignored a stored halt, so a successor silently chose one of two histories | The report states the halt, and `create` refuses |
| `retire` and `create` opened the store with default options, and compacted regardless of `certificate_heights` | They build the options as the node does (`a_stopped_node_opens_its_store_with_the_configured_options`) |
| The opening balances were sorted by key, so other accounts were the first 512, which have guaranteed capacity | They keep the ledger's order, with an entry of 0 for an empty founding account |

**Tests.** `a_prepared_boundary_needs_a_third_of_the_next_table` and `a_halt_of_any_reporter_is_a_risk` in
`crates/nilvara-node/src/successor/tests.rs`; `a_successor_keeps_the_order_that_selects_the_founding_accounts` in the ledger's tests.

**Cost.** `create` refuses in more cases. Reports have version 3; version 2 is still read. The same reports give another network id than
with `c5a38ba`, so all operators must run one release.
