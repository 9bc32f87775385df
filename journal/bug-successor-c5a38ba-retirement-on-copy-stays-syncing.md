# An old node that `c5a38ba` had retired in a copy stayed `syncing`

Found by an independent, model-run test of successor networks.

**Symptom.** The node had every block, and the remedy, `successor create`, was refused. A regression of `757cb85`. No old node of `c5a38ba` could get its adopted heights either.

**Cause.** `create` refused every key that had run on a successor.

**Fix.** If that successor has the derived last block, and there is no other finality risk, `create` completes the old node and writes `outcomes.csv` and
`adopted.blocks`. It writes nothing that can start a network: the network id differs between releases, so that would be a second successor.

**Tests.** `only_a_started_successor_without_another_risk_is_a_repetition`.

**Cost.** The operator must repeat `create` once, because the files of a complete copy do not distinguish it from a backup.
