# Concurrent reference look-ups for a busy account took 7 MB each

- **Found by** an independent, model-run test of the limits, on real nodes. 1,000 requests of 309 bytes took a node beyond 4 GiB.
- **Cause.** Each request copied all pending transfers to its recipients, whatever their reference, and held them while it waited for its next job. No limit counted that.
- **Fix.** A request keeps only the transfers that match a query. Its keys, those matches and the progress of its search count as an unfinished response during each wait. So do the outcomes of a waiting look-up of transactions.
- **Cost.** A client that holds 96 MiB that way gets `overloaded`.
- **Test.** `reference_look_ups_hold_only_their_pending_matches_and_count_by_them`, which fails without the fix.
