# An old node that `c5a38ba` had retired in a copy stayed `syncing`

Found by an independent, model-run test of successor networks.

**Symptom.** The node had every block, and the remedy, `successor create`, was refused. A regression of `757cb85`. No old node of `c5a38ba` could get its adopted heights either.

**Cause.** `create` refused every key that had run on a successor.

**Fix.** [`create --existing-genesis`](successor-repeated-create.md) completes the old node and writes `outcomes.csv` and
`adopted.blocks`. It writes nothing that can start a network: the network id differs between releases, so that would be a second successor.

**Tests.** `test_repeated_create_needs_the_existing_genesis_and_the_same_reports`.

**Cost.** The operator must repeat `create` once, because the files of a complete copy do not distinguish it from a backup.

**Remains.** Until then the node is `syncing` (`test_node_that_retires_in_a_complete_copy_answers`). Only reports of a third of the weight bound what it may have
reported final, and retired peers send none over the network. That would be a new message, and was not built.
