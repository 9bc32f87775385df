# One failed read erased a pruning node's payment index

- **Found by** an independent, model-run test of operations. A single EIO deleted every table.
- **Cause.** Any error of a read counted as damage, and any damage removed all tables.
- **Fix.** The read is repeated, and [damage withdraws only claims](../index-repair.md).
- **Cost.** None.
- **Test.** `a_read_that_fails_once_discards_nothing`.
