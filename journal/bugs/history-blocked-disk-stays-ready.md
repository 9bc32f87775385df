# A node whose disk blocked stayed ready

**Found by** an independent, model-run test of clients' histories. With one volume frozen, `/v1/ready` was 200 for all 150 s,
no alert fired, and a valid cursor got the permanent `invalid_cursor`.

**Cause.** `withheld_reason` followed the engine's decision to finalize, not the block that clients see. Once the storage queue
was full the consensus thread blocked too, and the API served its last status without checking its age.

**Fix.** `Context::get_current_status` in the node is the only status that routes and metrics read. It is `syncing` and not
signing once the last publication, or the oldest final height that clients do not see, is older than the engine's own
`withheld_timeout` (6.75 s in the `fast` profile). That covers a blocked disk, a starved ledger thread and a pause.

A limit of one second was considered and not used: `syncing` refuses submissions, so every scheduling delay would cost availability.

**Tests.** `crates/nilvara-node/src/status_age.rs`, and `a_status_that_has_timed_out_is_syncing` in `worker_tests.rs`.

**Cost.** A node whose ledger is that far behind refuses submissions and current balances until it catches up.

**What remains.** Up to two timeouts pass before the node notices. `age_seconds` shows the lag meanwhile.
