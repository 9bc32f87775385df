# Queries of a large account delayed every route by 7 to 15 s

- **Found by** an independent, model-run test of the API's limits. One client repeated `GET /v1/accounts/ADDRESS` on 512 connections, for an account with 64,512 lanes.
- **Cause.** The state, the mempool and the response were all processed on the server's threads, outside every limit.
- **Fix.** They are read in a pool, as is the sample of a past balance, and a large response is encoded in one. In one run at a load average of over 100, another client's status then took 0.05 s.
- **Test.** `waiting_queries_of_a_large_account_count_by_their_memory` covers the charge. It used to block the queries on their job, and now blocks them on an unreported block. No test asserts the delay.
