# A backfill response of 4.8 kB took 4.7 GiB

- **Found by** an independent, model-run test of faulty peers. A joiner's peak memory exceeded the documented 4 GiB.
- **Cause.** A frame could expand to the largest possible block, and a block's lists were decoded without a limit.
- **Fix.** A block has at most 8 operations and 16 MiB wherever it is decoded. A run's limit follows its headers' transaction counts, and empty records count against it.
- **Cost.** None. Where a header has over 100 transactions, a forged frame can still take about 500 MiB for a moment (computed).
- **Test.** `a_block_above_the_size_limit_does_not_decode`, `a_block_with_too_many_operations_does_not_decode`, `empty_records_count_against_the_limit`.
