# An honest peer with an S3 archive was always too slow

- **Found by** an independent, model-run test of storage. With 50 ms of latency, an account with 600 payments could never pay through a pruning node.
- **Cause.** A peer got at most 2 ms per payment.
- **Fix.** After all other sources, each late peer gets a turn at half of its own measured rate, the fastest first. In the script the account pays after 39 s.
- **Cost.** While no faster source has the account, a slow lying peer can hold its fetch for 60 s, which doubles with each such attempt.
- **Test.** `a_slow_peer_supplies_an_account_that_no_faster_source_has`.
