# Transfers that a successor adopted have no receipt, and stay `pending` on old nodes

Known from a rehearsal of the successor procedure, which ended at final height 13 and certified height 14. No final
transfer is lost, and no answer is false.

**Partly fixed.** Adopted blocks for which any report has a commit certificate become final on every old node, with receipts
(`operator-retired-node-refuses-history-queries.md`). Those that are only prepared remain.

## Why no fix is possible

A successor starts from the highest certified block, so it executes a few blocks that no survivor has finalized. Each way to avoid that
breaks a stronger promise:

| Option | Why it fails |
|---|---|
| Do not adopt them | Take two runs that the survivors cannot tell apart. In one, the lost nodes received the survivors' commits and reported the block final; in the other they did not. The first run needs the block, so both adopt it |
| Issue a receipt | A receipt is a commit certificate of over two thirds of the old weight. The survivors have less, and a verifier that accepted less would accept a forgery by one side of a partition |
| Let old nodes answer `final` | An old node cannot know which reports the operators use in the end, or whether they start that successor. Another set of reports can adopt a rival of a prepared block |

The successor's genesis names the hash of the last adopted block, and `adopted.blocks` holds the blocks that lead to it. So their outcomes
can be verified against the successor's network id, which `successor history` does. `outcomes.csv` lists them.

An independent, model-run review agrees that the blocks must be adopted, and that old nodes cannot answer `final`. It notes that a receipt is
impossible only against the old network id. One against the successor's is possible, but proves no finality (see below).

## Failed attempts

`create` was changed to finalize every adopted block in the old directory, whatever its certificate's phase. The expected-failure test then passed.
But two nodes that ran `create` with different reports, neither of which it warned about, reported different final blocks at height 2.
The change was dropped. `old_nodes_that_adopt_rival_prepared_blocks_report_the_same_final_block` keeps that case.

A proof against the successor's genesis was tried in a unit test: the genesis names the block, whose Merkle root covers the transaction. It verifies.
But other reports give a successor without that block, also without a warning, and a node cannot see which one the operators start
(`a_proof_against_a_successor_genesis_does_not_exclude_a_successor_without_the_transaction`). A certificate of the successor would not help, because
two disjoint thirds can each run one. So the proof says only "executed in this successor", as `outcomes.csv` does. Under the old network id,
`pending` is the only answer that holds in every case. No receipt format was added.
