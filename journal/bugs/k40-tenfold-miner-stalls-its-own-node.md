# A tenfold miner stalled its own node for 24 s

Found in the simulator by an independent, model-run [check of liveness](../liveness-check.md), which blamed the miner's departure.

**Cause.** The stall followed its arrival. `vote_work` rose from 6 to 86 within 13 s, so each anchor's unit was outdated before enough votes followed it.
A vote counts at most one unit, and the miner's own votes do not count. Only an anchor at the final work met the bound, about 10 s later.

**Fix.** The unit is at least the work at which this node alone mines the target vote rate, averaged over a block interval. The bound holds for any unit that is fixed with the anchor.
Only votes that the process has mined count for it, since anybody can mine under its key. At a steady rate that work is below `vote_work`, and changes nothing.

**Test.** `a_tenfold_miner_that_leaves_after_a_minute_stalls_for_under_20_seconds` was the expected failure.

The longest stall in six simulated seeds of `report-reordering --rate 100 --delays ordinary --vote-work 8`, with the miner from 30 s on:

| The miner stays for | 3 s | 6 s | 15 s | 60 s |
|---|---|---|---|---|
| Before | 11.6 s | 19.6 s | 26.2 s | 23.6 s |
| After | 11.5 s | 16.4 s | 18.3 s | 11.3 s |

63 runs of the attack campaign met every limit: `miner` in full, and one seed of `restart`, both partitions and both slow profiles.

**Cost.** None measured. The miner's node still finalizes about 10 s after its peers while it has nine tenths of the hash rate.
