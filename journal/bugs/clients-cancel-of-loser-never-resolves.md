# `cancel` of a transaction that had lost its slot never resolves after a restart

Found on real processes by an independent, model-run test of the ledger. Open.

**Symptom.** It exits with 3 on every repetition, where it exited with 0 before the node's restart. Resending the signed
transaction still gives its outcome.

**Cause.** A node reports a conflict only for an id that it has seen, or that the client vouches for. `cancel` vouches only
if its own no-op has won the slot, or the journal has the transaction.

**Tried.** Vouching in every lane that is short enough for the node's search of mistyped ids. That gave two wrong answers, and
was undone: `clients-cancel-on-retired-node-reports-cancelled.md` and `clients-cancel-of-mistyped-id-reports-cancelled.md`.

## Why no fix is possible

An id alone does not prove its network or its spelling, so the answer stays unknown: an unsent payment's id with a
wrong sequence number cannot be told from a loser's, and that payment can still settle.

**Test.** `cancelling_a_loser_that_the_node_has_never_seen_reports_its_conflict` is expected to fail.

A second model has checked this argument.
