# A paused node answered its queued requests as if it were current

**Found by** an independent, model-run test of clients' histories. After 30 s of SIGSTOP, queued requests got `/v1/ready` 200
and a permanent `invalid_cursor` for a valid cursor.

**Cause.** The API threads ran before the consensus thread, and served the status from before the pause.

**Fix.** The status expires; see `history-blocked-disk-stays-ready.md`. The lag up to which a cursor is accepted was a constant
64 heights, and follows from that timeout and the block interval (108 heights in the `fast` profile).

**Test.** `status_expires_if_it_is_not_published_again` in `crates/nilvara-node/src/status_age.rs`.

**Cost.** A wrong cursor up to that lag above the chain is accepted.
