# An id that the node had never seen read `rejected`

**Found by** a reading of the look-up code (a mistyped id, an id of another network), and by an independent, model-run test
of the operator's procedures: on a successor network, the id of a transfer that was final on the predecessor read
`rejected (conflict)`, after which the manual allows a new payment.

**Cause.** An id has no checksum and no network. The node presumed that any id whose slot another transaction had used was
a real loser, unless it found a similar id.

**Fix.** The presumption is reversed. `conflict` needs a proof that the id is a transaction of this network: the request
carries its valid signature, the node has held or verified it (`DroppedIds`, the last 65,536), or a batch sets `are_computed`
and names this network in its `nilvara-network-id` header. Any other id is `unknown` with `conflicting_id`. A submission that
is signed for another network also had `rejected` beside its `invalid_signature`; it is `unknown`.

**Rejected options.** Answering `conflict` only to a submission would turn every accepted loser from `pending` into `unknown`.
Storing all losers is unpaid state; for the latest, see `http-conflict-loser-unknown-after-restart.md`.

**Test.** `an_unseen_id_is_not_rejected` in `crates/nilvara-http/tests/api/mistakes.rs`.

**Cost.** About 7 MB (computed). On a node that never received the loser, a look-up by id alone gives `unknown`
with `conflicting_id` where it gave `rejected`. A program that sets `are_computed` must add the header, or resend.

**What remains.** A client that names the network in the header is believed.
