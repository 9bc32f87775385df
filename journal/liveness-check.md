# Liveness check

A reviewer who did not write the engine read it for ways to stall finality, censor transfers or gain weight with a quarter
of the weight, and tried again after the fixes. The limits: p99 15 s with ordinary delays; 60 s for any stall, censorship,
p99 or recovery with delays chosen up to `Δ`; 20 s for a tenfold miner; 27% of the weight.

Every figure is from the simulator's message model on `fast`, unless it says otherwise. The strategies are in
`crates/nilvara-sim/src/attack/liveness`, and the tables give the arguments of

    cargo run --release -p nilvara-sim --example liveness -- ARGUMENTS

Its defaults are 12 honest nodes, 100 attacker keys, chosen delays and 10 minutes. A *permanent* stall lasted to the end of its run.

## Found and fixed

| Flaw | Arguments | Before | After | Fix |
|---|---|---|---|---|
| The leader draws were known in advance, and the table is sorted by key. Handovers to chosen keys covered all 32 draws of one height | `key-placement --nodes 65 --delays ordinary --tick 100ms --duration 3h` | Permanent stall at the chosen height | Stall 7.6 s (8 minutes, epochs of 200) | The seed is unknown when the table is fixed. In backoff every signer leads |
| The first fix used the boundary's hash as the seed, which its leader can vary for free | `seed-grinding --delays ordinary --epoch-length 300 --tick 100ms --duration 30m --seeds 3` | 32,768 variants gave about 12 consecutive heights. Censorship 13 s, and 54 s in a similar run with chosen delays | Censorship 7.7 s | The seed is the epoch's smallest vote, and the weights are those of the previous table |
| That draw removed departed keys before summing, so a handover moved the intervals of other keys | A test in `faulty_blocks.rs`; no strategy | One handover reordered the other leaders | No change of order | A departed key keeps its interval |
| A report was dropped if a later heartbeat overtook it | `report-reordering --fault '20s restart 0-1'` | Permanent stall | Recovery 6.7 s | Heartbeats repeat a nonce for `Δ` |
| Small signers filled the nonce list of a heartbeat | `request-flood --attacker-keys 2100`, same fault | Permanent stall | Recovery 6.5 s | One nonce per key, largest signers first, and a rate limit by weight |
| A key without weight requested the honest nonce first, which made the real request a duplicate | `nonce-copy --attacker-keys 1100`, same fault | Permanent stall | Recovery 6.5 s | Duplicates are detected by key and nonce |
| After a restart of all nodes, replayed requests drained each signer's rate limit | `request-replay`, with all nodes restarting every 4 s until 96 s, and at 240 s | Permanent stall | Recovery 9.6 s | Old timestamps have their own token bucket |
| Empty blocks of ranks 1 and 2 displaced so many payloads that leaders kept theirs small | `payload-shrinking --nodes 33 --duration 8m` | Censorship 106 s, p99 96 s | 8.8 s, 22.5 s | Only a loss in backoff lowers the size |
| A clock offset plus a delay near `Δ` suspended a node for good | `forced-backoff --tick 100ms --duration 5m --fault '20s clock 0-1 200ms' --fault '21s restart 0-1'` | Permanent stall | Recovery 36 s, as without an offset | A round trip that two timely messages explain recalibrates the offset |
| An anchor took its unit from the stored block, whose `vote_work` stays low while finality waits. It needs no attacker | `report-reordering --attacker-share 0.001 --attacker-keys 1 --nodes 17 --delays ordinary --vote-work 8 --duration 4m --fault '30s miner 0 10x' --fault '36s miner 0 0x'` | Stall 38 s, and 105 s if the miner stays for 60 s | 5.7 s, and at most 16 s for stays of 4 to 60 s | The unit is at least the tip's `vote_work` |

Two more were found and fixed by reading, and never reproduced:

- An orphan needed neither work nor a certificate, and outlived its peer, so each reconnection could add about 8 MB (computed).
- A late vote that meets only the ancestor's work was added to an uncle with a higher one. That would penalize honest peers,
  or panic the next leader. It has no regression test.

## Still over the limits

Measured at d4955aa, the last two rows at 5b960d0.

| Case | Result |
|---|---|
| `forced-backoff --tick 100ms --duration 1h --seeds 4`: the attacker wins each of its heights late, with its worst leading key | p99 57 s and censorship 50 s, but the longest stall is 66 s. Runs of attacker-led heights are geometric, so no timeout bounds them |
| The same for 4 minutes with `--vote-work 8 --fault '60s restart 0-11'` | Recovery 69 s, censorship 68 s, p99 83 s |
| A tenfold miner that leaves, while a quarter of the weight is silent | Stall up to 26 s |
| The `withhold` attack through a partition of one hour | Recovery 4.4 s and a later stall of 45 s. The attacker has 43.5% of the work included in that run of 70 minutes, because honest miners stop at the vote limit |

## Tried without a finding

- `forced-backoff --delays ordinary --relays 787 --duration 20m`: p99 11.8 s. It does not keep the nodes in backoff.
- The first `payload-shrinking` hid its block from the honest leader, who then never proposed a payload that could lose: p99 24 s.
- The first `seed-grinding` released its blocks so late that they lost: censorship 10 s.
- 140 random schedules of 2 to 7 faults on 9 nodes: partitions, lost signatures, delays, clock steps, crashes, restarts from current,
  old and empty disks, and tenfold miners, with epochs of 8, 20 and 3,600 heights. None had a conflict, a panic or a penalty of an honest
  node. A stall or recovery exceeded 60 s in 17, which revealed the clock offset and the anchor unit, and in 5 at f9eb18e. Four of those
  have chosen delays and a crash, and recover in 39 to 69 s. The fifth did not recover within 100 s: a tenfold miner stayed for
  110 s with epochs of 8 heights, which probably moved the reference rate.

## Read but not tried

- The simulated attacker answers no sync request. A peer that first claims a far height and then proves each commit early might
  keep one node syncing.
- In backoff every signer may lead. While no honest block exists at a stalled height, each attacker key can have two blocks relayed.
- A signer whose clock is over `5Δ` slow shares its token bucket with replays of its old requests.
- None of these strategies ran on real processes, on the links model, or on the other profiles.
