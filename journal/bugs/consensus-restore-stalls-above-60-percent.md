# One lost disk stopped a network although 64% of the weight was trusted

Found by an independent, model-run test of the operator's procedures. `c5a38ba` recovers, since it ignores [lost work](../../docs/protocol.md#lost-work).

**Symptom.** One of four founders left, and a window later the others had 36, 32 and 32%. The first lost its data directory, and stayed `syncing`. No setting helped, and a restart
left the other two `syncing` as well. The manual promised recovery at 60%, and the log named no threshold.

**Cause.** Rule R2 needs reports above `1/3 + f`. `f` included any key with a third, even the restored node's own. The threshold also applied to trusted disks below two thirds.

**Fix.** Only a reporter can hide a certificate, so the large key counts only if it reports.
Ignoring it under `consensus.reference_hash_rate` [allowed a fork](consensus-configured-rate-lets-dominant-key-fork.md). A trusted disk resumes at 60% whatever `f` is: the model check lets it resume without reports.
The node logs `required_share` with the remedy, and the manual has both.

**Tests.** `a_restored_node_does_not_count_its_own_third_as_faulty_reports` and `reference_hash_rate_lets_a_restored_node_resume_after_a_departure`.

**Cost.** Not measured.

## Why no fix is possible

After the departure, recovery takes that setting: `a_restored_node_resumes_by_itself_after_a_quarter_of_the_hash_rate_has_left` is expected to fail.
Let C have 36%, and A and B 32% each. A mines 24% of the reference rate, so it may be the attacker. While B is cut off, A and C finalize blocks with 68%. C loses its disk, and A reports B's height.
B and C now see what they would if C had failed when B was cut off. If C resumes, all three finalize a rival of blocks that C has reported final. That is worse than the stall, so the threshold stays.
