# A retained draft and a run of the other release both paid one invoice

- **Found by** an independent, model-run test of [the locks](../invoice-locks.md), which had caused it.
- **Cause.** Long-lived batches were exempt from the conflict between locks and the secondary ids of `1e56fed8`.
- **Fix.** The ledger stores each account's last height of both kinds, and exempts no batch.
- **Cost.** One state record per account that uses `pay`. Any run with the other kind of id now rejects a signed draft, also one from before the activation. The same test has reported that as a false rejection.
  It stays, since the ledger cannot compare the two kinds. The error names the cause, and the changelog has the upgrade step.
- **Test.** `a_long_lived_batch_conflicts_with_the_other_kind_of_secondary_id_also_after_a_snapshot`.
