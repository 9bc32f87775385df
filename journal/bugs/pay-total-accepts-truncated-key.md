# `--total` let a file pay under a truncated key

- **Found by** an independent, model-run test of payments. With `--allow-repeated-references`, the complete file then paid that row again.
- **Cause.** A matching total was taken to confirm the key, because the complete row would match by reference. That option waives the match.
- **Fix.** A file that ends in a key needs its line break, whatever the total.
- **Cost.** None.
- **Test.** `total_confirms_an_amount_an_asset_or_a_keyed_row`, which had expected the acceptance.
