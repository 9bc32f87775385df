# An account was never fetched over a slow link

Found by an independent, model-run test of slow links.

**Symptom.** At a one-way delay of 1.1 s, a replaced node among pruning peers answered `unknown` with `syncing` without end.

**Cause.** Each page had a fixed timeout of 2 s.

**Fix.** The node's timeout grows by half at each expiry, up to 32 s. A verified transfer sets it to twice its slowest response, and a peer's allowance includes it.

**Cost.** Consecutive silent peers take 2, 3, 4.5 s and so on, instead of 2 s each.

**Test.** `an_account_is_fetched_over_a_round_trip_above_the_first_timeout`.
