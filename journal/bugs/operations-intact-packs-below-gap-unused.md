# A new disk ignored its archive below a gap

- **Found by** an independent, model-run test of operations. Every archived block answered 410, because no peer had the few blocks above the last pack.
- **Cause.** The import started only directly below the held blocks.
- **Fix.** It fills every gap, and searches inside a gap for packs that end at an epoch proof or a pruned header.
- **Cost.** One listing per missing epoch and bucket, once an hour. Packs between the last boundary and the missing blocks stay unused, because no trusted hash names them.
- **Test.** `a_new_disk_adopts_the_packs_below_blocks_that_no_source_has`.
