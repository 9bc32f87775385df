# A draft settled long after its expiry once blocks were slower

**Found by** an independent, model-run test of reports and the gateway.

**Symptom.** After a change of `block_interval_ms`, a draft of 30 s paid after 75 s.

**Cause.** A plain transaction expired at a height, which the client estimated. No estimate covers a later change or an outage.

**Fix.** In [block version 5](../block-version-5.md) it has a deadline in ledger time, which both SDKs use for drafts and wallets. A network at version 4 keeps the bug until it activates that.

**Test.** `a_plain_draft_expires_by_time_however_few_blocks_follow`, `a_plain_transaction_expires_at_its_deadline_from_version_5_on`.

- **Cost.** One comparison per plain transaction.
