# A partly paid file with one reference could not be resumed

- **Found by** an independent, model-run test of brokers' files. With 300 of 600 rows paid, every run exited with 3.
- **Cause.** Each open row had its own query, and the node repeats all matches for each, up to 65,536.
- **Fix.** Each reference is sent once. Further amounts, and the cancelled lanes, are asked with a reference that no transfer has. A request that is still too large is split.
- **Cost.** None. Over 65,536 settled transfers with one reference still need `--allow-repeated-references`.
- **Test.** `partly_paid_file_with_one_reference_is_completed`.
