# One look-up by reference took 20 to 30 s

- **Found by** an independent, model-run test of the limits. Two of them stopped every client's event stream.
- **Cause.** The search went by query, so each match decoded and normalized a whole batch again. The job could not be interrupted.
- **Fix.** The candidates of all queries are sorted by transaction. Look-ups by reference and by id run in steps of about 20 ms. The script's look-ups take 0.4 and 0.6 s.
- **Cost.** At most 4 searches per client and 16 per node run at once.
- **Test.** `a_search_decodes_each_transaction_once_for_all_keys`.
