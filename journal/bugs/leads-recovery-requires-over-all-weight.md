# A recovery after lost work requires over all of the weight

- **Found by** an independent, model-run test of the leads. Commits needed 103% until the next epoch.
- **Cause.** An automatic recovery divides `f` by the reporters' share. From two thirds on, the attacker may be a quorum by itself, so no threshold is safe.
- **Fix.** Rule G2 then offers the proposal that needs a confirmation. The rules of approval are unchanged.
- **Cost.** Operators and receipt verifiers must confirm. Nodes of `1e56fed8` show the automatic proposal instead, but can approve the other hash once they have an approval of it.
- **Test.** `a_recovery_after_lost_work_requires_an_attainable_share_of_the_commits`.
