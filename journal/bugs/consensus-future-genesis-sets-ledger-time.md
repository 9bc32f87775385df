# A genesis timestamp in the future became the ledger time

- **Found by** an independent, model-run test of consensus, on real nodes. With a timestamp two hours ahead, new payments expired and scheduled ones settled at once.
- **Cause.** The ledger time starts at the genesis's timestamp, which no signer has proven, and never decreases.
- **Fix.** A node without a block resumes only once the latest heartbeats of over half of the weight have reached that timestamp, and logs the wait. `genesis` says so too, and its examples have a past date.
- **First attempt.** It checked the node's own clock, so brief errors of one clock after another started the network. An independent, model-run test of the fix found that (`clocks-brief-error-ends-genesis-wait`). Checking that clock before each signature failed too, because the prepares add up.
- **Rejected.** Refusing the timestamp in `genesis` protects no file that exists, and forbids a planned launch. Waiting at any height would stop a running network whose time is already ahead, which nothing can undo.
- **Cost.** Such a network starts later.
- **Test.** `the_first_block_waits_for_the_timestamp_of_the_genesis`, which fails without the fix.
