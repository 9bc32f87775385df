# A restored survivor signed with the returning signers

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After a correct recovery by two of five, one survivor was restored from a backup, and the lost signers returned. It reported two payments of 900,000 from 1,000,000 as final.
- **Cause.** The approval that stops the key on the old branch was only in the data directory. Below 40% of survivors, the lost signers alone supply the reports on which a restored disk resumes.
- **Fix.** Rule G8. `key-state` holds the open approvals and the last followed certificate, and is fsynced before the signing state that holds them. An engine whose disk lacks them starts stopped, and follows that recovery again.
- **Cost.** One small file, written only when a recovery advances. A key without its `key-state` is unprotected, and so is one whose recovery was over two epochs old when it left release `1e56fed8`.
- **Test.** `a_restored_survivor_signs_nothing_with_the_returning_signers`.
