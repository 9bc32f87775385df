# A quoted row paid beside an open transaction of `c5a38ba`

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** An old transfer or row with `="00123"` settled after the new release had paid that row.

**Cause.** A regression: the row took only the lock of `00123`.

**Fix.** A row always takes the lock of earlier releases. If its reference is quoted and ASCII, the plain text's lock replaces the amount's.

**Test.** `quoted_row_excludes_an_open_transfer_of_the_previous_release`.

**Cost.** The ledger allows two locks per row, and three are needed. A quoted ASCII row does not exclude a concurrent run's copy in another
lane that differs by dropped characters, or takes no reference lock. A quoted row that is not ASCII does not exclude an open, plain transfer.
`quoted_ascii_row_excludes_a_concurrent_copy_without_encoding_damage` and `quoted_non_ascii_row_excludes_an_open_plain_transfer` are expected to fail.
