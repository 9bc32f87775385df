# The replacement of a damaged segment was deleted at once

- **Found by** an independent, model-run test of storage. A transaction answered 500, and the node downloaded the same range about 50 times a minute.
- **Cause.** Below an installed snapshot, a packed fetched segment counted as redundant although the log's index needed it. The look-up did not continue in the pack.
- **Fix.** A fetched segment stays while the log has one of its heights, and both the look-up and the rebuild of the index continue in the pack.
- **Cost.** Up to 128 blocks per gap stay twice.
- **Test.** `a_damaged_block_below_an_installed_snapshot_is_read_from_its_pack_and_keeps_its_replacement`, `the_index_of_a_damaged_segment_is_rebuilt_from_its_pack`.
