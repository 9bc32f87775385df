# Submissions within the API's limits exhausted a node's memory

Found by an independent, model-run test of the ledger.

**Symptom.** One client that resent a final transaction of 256 no-ops took a node from 35 MiB to its limit of 2 GiB.

**Cause.** The limit on request bodies counted encoded bytes, and small bodies not at all. The decoded transactions are 55
times as large, and stayed in memory while their signatures waited for verification.

**Fix.** Each transaction's `estimate_memory` is charged to a limit of 160 MiB before the next is decoded, in binary and in
JSON bodies of any size. At the limit the answer is HTTP 429. The largest request takes 84 MiB, so a retry can succeed.

**Test.** `decoded_transactions_count_by_their_memory`.

**Cost.** One lock acquisition per submitted transaction. One client can have about 148,000 single transfers in requests at
once (computed).
