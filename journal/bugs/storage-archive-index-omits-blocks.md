# The archive index omitted stored blocks

Found by an independent, model-run test of the storage.

**Symptom.** Account histories lacked final transfers, and past balances were wrong.

**Cause.** A run covered heights that were not read: pruned meanwhile, or above a restored log.

**Fix.** A run of the archive covers only blocks that were read, and pruning skips the archive while runs are built.
Segments above the stored height are not published. Runs have a new version, so existing ones are rebuilt.

**Cost.** The first start reads the whole archive once.

**Test.** `archived_blocks_above_a_replaced_log_are_indexed` and
`the_archive_deletes_the_runs_of_release_c5a38ba_which_may_omit_blocks`.
