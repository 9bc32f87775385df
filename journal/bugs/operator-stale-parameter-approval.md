# An approval on a cut-off node never counted

- **Found by** an independent, model-run test of the operator's tools. The command succeeded, and 75% of the weight recorded nothing.
- **Cause.** The sequence number came from an outdated committed block.
- **Fix.** The command first waits for a new commit, and after 10 s accepts the heartbeats of a quorum instead. `withheld_reason` is no criterion, because a node in sync can withhold finality. A lower `reference_hash_rate` is never refused for this, since it is the remedy for a stall. The log warns if another proposal voids an approval.
- **Cost.** The command takes one commit longer, and up to 10 s without one. `recovery begin` still takes its number from the node's own view.
- **Test.** `test_approval_is_refused_without_a_quorum_and_not_repeated_once_recorded`.
