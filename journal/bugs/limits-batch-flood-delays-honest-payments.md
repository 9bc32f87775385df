# A flood of large batches delayed honest payments on full links

- **Found by** a model-run measurement of 8 real nodes with 25 Mbit/s each: the honest p99 was 11 to 13 s instead of 2.6 s.
- **Cause.** Congestion holds back only excess traffic if that is over a quarter of the gossip. The share counted transactions, and 100 batches per second are few beside 1,000 single payments. So all clients were throttled and refused.
- **Fix.** It counts bytes. In `scripts/measure_spam.py BINARY large-batches`, which offers 100,000/s, the worst p99 was 4.4, 4.5, 4.8 and 4.8 s without a refusal. `1e56fed8` had 11.9, 13.7 and 11.2 s, and 17,000 to 29,000 refusals. Most runs alternated, at load averages of 24 to 307. 20,000/s do not fill the links (3.9 s).
- **Cost.** None measured.
- **Test.** `normal_transactions_do_not_wait_behind_a_few_large_excess_ones`.
