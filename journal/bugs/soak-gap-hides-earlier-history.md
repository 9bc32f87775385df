# One gap hid all the earlier history of a node

**Found by** an independent, model-run soak test. After an outage longer than its peers' retention, a node without pruning answered
`history_unavailable` for the history, block pages and statements of heights that it still stored.

**Cause.** The API knew one stored range, the one above the last gap. Past balances were derived only backwards from the present.

**Fix.** `StoreReader::list_held_ranges` gives every range. A page or a stream is served within its range, and fails at the first
missing block. Balances below a gap come from a sample in the same range, or else from the opening balances plus the account's
history. Samples below a gap are kept.

**Tests.** `the_history_below_a_gap_stays_readable` in `crates/nilvara-http/tests/api/statements.rs`, and
`the_held_ranges_exclude_exactly_the_gaps` in `crates/nilvara-storage/tests/store/archive.rs`.

**Cost.** Such a balance takes time in proportion to the account's earlier rows. The first one loads the opening state, which stays in memory.

**What remains.** Peers are offered only the range above the last gap. For balances between two gaps, see `http-no-balances-between-gaps.md`.
