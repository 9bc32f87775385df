# The loser of a conflict read `unknown` after a restart

**Found by** a model-run review of `unseen-id-reads-rejected.md`, whose fix caused it.

**Cause.** Only memory held the proof that an id belongs to a signed transaction.

**Fix.** The node appends its dropped ids to `index/dropped-ids-1` after each final block and before it reports a conflict, and reads
them at start-up. A checksum keeps a damaged record, or one of another network, from making an unsigned id read `rejected`.

**Tests.** `tests/test_conflict_loser.py` on real processes, and those in `crates/nilvara-node/src/dropped_id_file.rs`.

**Cost.** A file of at most 8 MB. It is not synced, so a power loss can still turn the newest losers into `unknown` with `conflicting_id`.
So do 65,536 later dropped transactions.
