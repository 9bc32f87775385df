# A pruning node could not check the date of a paid pain.001 row

- **Found by** an independent, model-run test of brokers' files. A paid file exited with 3 for good, and `--from-height 1` then reported an unpaid rent as paid.
- **Cause.** The check needed the headers around the date, and `from_height` skipped it after any error.
- **Fix.** Look-ups report the time of an outcome's block, which the index keeps. Without it, `pay` asks for the blocks around the date, and then for the row's own. If no node has either, it exits with 3, unless that row lies below `from_height`.
- **Cost.** About 30 bytes for each outcome in a look-up. A dated row that a node knows only from a peer needs a node with its block.
- **Test.** `value_date_is_checked_without_the_blocks_around_it`.
