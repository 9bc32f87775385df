# After a successor, no old node served a statement, `find` or a balance

Found by an independent, model-run test of the operator's tools.

**Symptom.** Old nodes stayed `syncing`, and refused all account queries. On a survivor that had caught up from the others,
`successor history` failed too.

**Causes.** A node is `syncing` until 60% of the weight has reported, which retired and lost keys never do. And blocks from sync are
reported only with a later final block, so that survivor's ledger was above its final height for good.

**Fix.** The API of a retired node that reports all its stored blocks gives `insufficient_signers`, under which reads are served with
their age. A new reason was rejected, because existing clients would not know it. `successor create` stores each adopted block for which a
report has a commit certificate, and reports all stored blocks final. They are in the successor, so no later vote can matter. Every old
node then has the same history, with receipts.

**Tests.** `every_old_node_reports_the_adopted_blocks_that_are_committed`, and the `balance` in `crates/nilvara/tests/cli/successor.rs`.

**Cost.** Those last blocks have no `vote_risk`. The log and the metrics of an old node still say `syncing`, and it refuses submissions.

**Regression.** The [fix for adopted payments](clients-recipient-misses-adopted-payments.md) refused a `statement` without an end, and this bug's script failed again.
Such a statement is labelled open and names the successor's `outcomes.csv`, so it is now written. Only a requested end in the adopted blocks fails.
`a_statement_by_date_that_would_omit_adopted_blocks_is_refused` covers both.
