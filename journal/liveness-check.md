# Liveness check

An independent review, made by a model, searched the engine for ways to stall finality, censor transfers or gain weight with a quarter
of the weight, and tried again after the fixes. The limits: p99 15 s with ordinary delays; 60 s for any stall, censorship,
p99 or recovery with delays chosen up to `Δ`; 20 s for a tenfold miner; 27% of the weight.

Every figure is from the simulator's message model on `fast`, unless it says otherwise. The strategies are in
`crates/nilvara-sim/src/attack/liveness`, and the tables give the arguments of

    cargo run --release -p nilvara-sim --example liveness -- ARGUMENTS

Its defaults are 12 honest nodes, 100 attacker keys, chosen delays and 10 minutes. A *permanent* stall lasted to the end of its run.

**The last attempt, at 5580e36, still found [cases over the limits](#still-over-the-limits).** No run had a conflict, a panic, a halt or a penalty of an honest node.

## First attempt

### Found and fixed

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

### Over the limits at its end

Measured at d4955aa, the last two rows at 5b960d0.

| Case | Result |
|---|---|
| `forced-backoff --tick 100ms --duration 1h --seeds 4`: the attacker wins each of its heights late, with its worst leading key | p99 57 s and censorship 50 s, but the longest stall is 66 s. Runs of attacker-led heights are geometric, so no timeout bounds them |
| The same for 4 minutes with `--vote-work 8 --fault '60s restart 0-11'` | Recovery 69 s, censorship 68 s, p99 83 s |
| A tenfold miner that leaves, while a quarter of the weight is silent | Stall up to 26 s |
| The `withhold` attack through a partition of one hour | Recovery 4.4 s and a later stall of 45 s. The attacker has 43.5% of the work included in that run of 70 minutes, because honest miners stop at the vote limit |

### Tried without a finding

- `forced-backoff --delays ordinary --relays 787 --duration 20m`: p99 11.8 s. It does not keep the nodes in backoff.
- The first `payload-shrinking` hid its block from the honest leader, who then never proposed a payload that could lose: p99 24 s.
- The first `seed-grinding` released its blocks so late that they lost: censorship 10 s.
- 140 random schedules of 2 to 7 faults on 9 nodes: partitions, lost signatures, delays, clock steps, crashes, restarts from current,
  old and empty disks, and tenfold miners, with epochs of 8, 20 and 3,600 heights. None had a conflict, a panic or a penalty of an honest
  node. A stall or recovery exceeded 60 s in 17, which revealed the clock offset and the anchor unit, and in 5 at f9eb18e. Four of those
  have chosen delays and a crash, and recover in 39 to 69 s. The fifth did not recover within 100 s: a tenfold miner stayed for
  110 s with epochs of 8 heights, which probably moved the reference rate.

### Read but not tried

- The simulated attacker answers no sync request. A peer that first claims a far height and then proves each commit early might
  keep one node syncing.
- In backoff every signer may lead. While no honest block exists at a stalled height, each attacker key can have two blocks relayed.
- A signer whose clock is over `5Δ` slow shares its token bucket with replays of its old requests.
- None of these strategies ran on real processes, on the links model, or on the other profiles.

## Second attempt

A second review started at cbaab48, which added rule C7 and mining on the candidate. `SHORT` stands for `--delays ordinary --rate 100`.

### Fixed in this attempt

| Flaw | Arguments | Before | After | Fix |
|---|---|---|---|---|
| A leader sent each peer a different block. Each mined on its own for `Δ`, and dropped the votes on all but two | `vote-splitting --nodes 65 --duration 4m` | 29.5% of the weight, without any fault | 25.0% | Miners vote only on prepared blocks again |
| Votes expired on the smaller side of a partition only. One old vote per height then made that side delay every honest block for 32 heights | `partial-expiry --seed 2 --delays ordinary --duration 12m --fault '60s partition 0-2' --fault '90s heal'` | Stall 61 s | 10.5 s | Prepares from over a third on a delayed block cancel the expiry |
| A node with a wrong clock let votes expire at each restart, with the same effect | The same for 8 minutes, with `--fault '59s clock 0-3 -2m' --fault '60s restart 0-3'` instead | Stall 79 s | 6.0 s | The same |
| One block with a future timestamp hid an outage of all nodes from rule C7 | `future-timestamps SHORT --duration 30m --fault '100s crash 0-11' --fault '280s restart 0-11' --fault-period 5m` | 43.5% | 24.4% | The median of nine timestamps |
| Suspended nodes relayed and kept two blocks of every attacker key, and each poll took quadratic time | `block-flood --seed 2 --delays ordinary --attacker-keys 1000 --duration 3m --fault '20s partition 0-2' --fault '140s heal'` | 32 s of CPU time | 4 s | While cut off, a node relays only the drawn leaders' blocks |
| `vote_work` rose for 20 s after a tenfold miner had left, while a quarter was silent | `report-reordering --delays ordinary --vote-work 8 --duration 140s --seeds 20 --fault '30s miner 0-9 1x' --fault '40s miner 0-9 0x'` | Stall 28 s, over 20 s in 5 seeds | 14 s | No rise after a slow height |

The first, third and fourth have a test in `tests/simulation/liveness.rs`. The scenario of each test was over its limit before the fix.

### Still over the limits

| Case | Result | Cause |
|---|---|---|
| `leader-suppression --duration 1h`, 12 seeds | p99 58 to 76 s, over 60 s in 10. The longest stall is 92 s, and over 60 s in 6 | A leader that has executed a better block proposes none, and learns of its twin almost `2Δ` late. Each leading key repeats that. With the [fallback blocks](backoff.md#fallback-blocks) of db5410b, the engine's author measured p99 51 to 63 s, over 60 s in one of 12 seeds, and stalls of up to 64 s. No reviewer has attacked them |
| `vote-omission SHORT --duration 20m --fault '60s partition 0-2' --fault '660s heal'` | 39.8% of the run's work, and 27.4% with `--variant no-vote-expiry` | The larger side needs the attacker's prepares, so the attacker ends each height after 22 s. Leaders then omit the honest late votes, and signers still accept the attacker's |
| The same with a partition of one minute in five, or of 20 s at 50/50 in every two minutes | 27.4 to 30.1%, and 28.0%. Without rule C7, 24.4% and 24.9% | The same |
| `expiry-cancellation SHORT --duration 1h --fault '100s partition 0-5' --fault '280s heal' --fault-period 5m` | 28.0% at 25005a1, and 25.1% at 07d9b2d with the same rule | One side gets the attacker's hidden votes, so that the other delays its block and then cancels the expiry |
| `report-reordering --delays ordinary --vote-work 8 --duration 190s --fault '30s miner 0 10x' --fault '90s miner 0 0x'` | Stall 24 s, at the miner's own node. Spread over ten nodes, it stalls them for about 11 s | A node's own votes do not count for its vote bound. This explains the third case of the first attempt |
| `nilvara simulate --seed 1 --nodes 13 --attacker-share 0.25 --attacker-keys 100 --attack withhold --network links --delays ordinary --rate 1000 --duration 200s --fault '10s bandwidth 4Mbit 0-2'` | Heights of 20 to 60 s until the end, and a stall of 95 s. With `silent`, p99 is 5.9 s | Not traced. The quorum needs the slow nodes. Probably each payload holds the backlog of the last height, and none loses, so leaders never propose less |

`scripts/stall_schedules.py` now also steps clocks, and allows 15 s without an attacker. It reported 0 of 300 schedules at cbaab48, 9 of 500 from seed
730,000 at 25005a1, and 1 of 150 from 740,000 at 5580e36. None of the ten has an attacker, and all recover within 16 to 34 s. The causes are
inferred from status logs:

| Seeds | At 07d9b2d or later | Probable cause |
|---|---|---|
| 730,025, 730,131, 730,165, 730,493 | 13 to 29 s | After a restart during a delay over `Δ`, the next report request is up to `16Δ` away |
| 730,037, 730,164, 730,382, 730,423, 740,052 | Two pass, the others take 19 to 24 s | Rule C5 delays each of the four heights that rule R2 needs. Restarted nodes now skip that wait, but the others do not |
| 730,203 | 15.8 s | Rule C7 delays an honest block |

### The geometric tail

`forced-backoff` uses no flaw, only its share of the leaders. Each run is one simulated hour.

| Delays | Hours | p99 | Hours with a stall or censorship over 60 s | Longest stall |
|---|---|---|---|---|
| Chosen, `--tick 100ms` | 12 | 47 to 61 s | 2 | 70 s |
| Ordinary, `--relays 787` | 4 | 10.5 to 11.2 s | 0 | 16 s |

With chosen delays, a restart of all nodes took 30 to 41 s in 29 of 30 seeds, and 59.6 s in one (25005a1).

### No finding

- The four strategies against rule R1 with the shorter wait of rule R2: recovery within the 15 s of their tests, and 9.1 s with two empty disks of 12.
- `vote-starvation --nodes 65 --duration 6m` splits votes and hides its own, to starve the vote bound: p99 28 s, even with mining on the candidate.
- `vote-splitting` with ordinary delays gained nothing: 25.1%.
- `future-timestamps --delays ordinary --vote-work 8` against retargeting: p99 5.7 s, and a stall of 17 s with a tenfold miner.
- `forced-backoff --network links --tick 5ms --delays ordinary --rate 500 --duration 3m`: p99 11.2 s.
- Of 200 schedules on the links model, four took over 15 s. One took 18.6 s before rule R2 changed. Three combine 20% loss with a delay of 5 s. The model
  fixes a retransmission's time when the packet is first sent, so that fault outlasts its heal.
- `forced-backoff --epoch-length 240 --tick 100ms --duration 2h --rate 500` at d3a9a45: p99 155 s on `one-block` and 207 s on `k51`, with at most 25.3% of
  the weight. The time limits do not apply to those profiles.

### Wrong guesses

- The first `vote-splitting` seemed harmless. The simulator never served the payload of a hand-built block whose parent had transactions, so no node
  executed it. `key-placement` and `seed-grinding` build blocks the same way, and were repeated: stall 5.9 s, censorship 7.6 s.
- The first `partial-expiry` defeated itself: its first delayed height exceeded 20 s, after which all leaders omitted the old votes.

### Not tried

- No strategy forges `is_lagging`. By reading, at most a third of the weight abstains, so the attacker leads at most 37.5% of the heights outside backoff.
- Five future timestamps among the last nine blocks would still hide an outage.
- False answers to sync requests, replays against a signer with a slow clock, votes on forged uncles or across an epoch boundary, and real processes.

## Repetition at c4b2ff4

### Random schedules (K42)

`scripts/stall_schedules.py` reports 6 of 500 schedules from seed 730,000, and 1 of 150 from 740,000. All seven were among the earlier ten. None has an attacker,
a conflict or a halt, and all pass with a limit of 60 s. They stay open, and no fix was tried.

| Seeds | Recovery | Cause |
|---|---|---|
| 730,131, 730,165, 730,493 | 26 to 29 s | A restart during a delay over `Δ`. In 730,165 signing resumes `16Δ` after the last report request (computed). Probably a slow round trip leaves part of a clock offset as apparent delay until then |
| 730,382, 740,052, 730,037 | 23 to 24 s; not isolated for the last | Rule C5. In 730,382 each of the four heights that rule R2 needs takes 4.5 s |
| 730,203 | 15.8 s | Not traced again |

### A tenfold miner for 110 s (K43)

The original schedule was not recorded, so this one stands in:

    nilvara simulate --nodes 9 --seed 1 --delays ordinary --rate 100 --duration 400s --stall-timeout 250s \
        --parameter initial_vote_work=8 --parameter epoch_length=8 --fault '30s miner 0 10x' --fault '140s miner 0 0x'

| Code | Longest stall |
|---|---|
| c5a38ba | 163 s, and then it recovers |
| c4b2ff4 | 262 s, to the end of the run |
| c4b2ff4, epochs of 3,600 heights | 5.2 s, and 23 s beside a silent quarter |

The guess was right: the miner stays for over half of the window of 192 heights, and so becomes the reference rate. Since that falls by only 1/64 per window,
the stall lasts until operators set `consensus.reference_hash_rate`. A node cannot tell this from an outage of nine tenths of the miners, in which it must not finalize.

`crates/nilvara-sim/tests/simulation/liveness.rs` has an expected failure for this case, and for the first two causes above.

## Repetition at 6a055eb

No fix was tried. The campaign's 45 runs of `chosen` and `hour` at 024e5fb met every limit. Their worst times equal those of c4b2ff4, except for one recovery of 5.0 s instead of 7.0 s.

### Chosen delays (K38, K39)

Each strategy ran for one hour with seeds 1 to 12, and with the arguments above. No run had a conflict, a halt or a penalty of an honest node.

| Strategy | p99 | Hours with a stall over 60 s | Longest stall | Selected draw | The same at c5a38ba |
|---|---|---|---|---|---|
| `leader-suppression` | 50.9 to 62.5 s | 2 | 64.0 s | 128.2 s | 122.6 s |
| `forced-backoff` | 45.6 to 58.0 s | 1 | 61.1 s | 84.2 s | 80.3 s |

The selected draw is `--nodes 7 --duration 4m --rate 100 --tick 100ms --seed 2127`, the best for the attacker among the heights 4 to 17 of 8,000 seeds. It leads six
consecutive heights, one of them with seven keys. So twelve hours understate the tail. The difference from c5a38ba was not traced.
Both runs are expected failures in `tests/simulation/liveness.rs`.

### Retargeting (K40, K41)

The tenfold miner that leaves after a minute still stalls finality for 23.7 s. The model of `chain/tests/retarget.rs` has three expected failures (one seed, no network):

| Case | Result |
|---|---|
| A tenfold fall of the hash rate on `one-block` or `k51` | The work is within 25% after 1,827 s |
| A hundredfold fall on `fast` | After 293 s |
| Three quarters of the votes have a clock at a tenth of its speed | The work reaches 9.3 times the ideal one within 60 heights |

## Attempts after 8316ec6

The stall of the tenfold miner (K40) is [fixed](bugs/k40-tenfold-miner-stalls-its-own-node.md). The other attempts failed, and are not in the code.

### Chosen delays (K38, K39)

The longest stall in the selected draw above, against a limit of 60 s:

| Change in backoff | `leader-suppression` | `forced-backoff` |
|---|---|---|
| None | 128.2 s | 84.2 s |
| Ranks due at `2.5Δ · log6(5 + i)` | 114.4 s | 79.6 s |
| At `2.5Δ · log16(15 + i)` | 130.3 s | 78.2 s |
| Eight fallback blocks instead of two | 121.4 s | 84.2 s |

With every delay at `Δ` a height takes over 6 s, and the liveness proof needs rank 1 to wait `2.5Δ`. So six heights of the attacker take about 66 s at any spacing (computed).
A fix must keep it from leading them, and demoting a key does nothing against 100 keys.

### Retargeting (K41)

In the model of `chain/tests/retarget.rs`:

| Change of rule C6 | Tenfold fall on `one-block`, `k51` (limit 600 s) | Hundredfold fall on `fast` (limit 65 s) | Other tests |
|---|---|---|---|
| None | 1,827 s, 1,826 s | 293 s | Pass |
| A step down of up to 16-fold | 1,776 s, 1,757 s | 276 s | Pass |
| Also keep intervals of up to 200 times the median | 1,273 s, 1,214 s | 156 s | An outage lowers the work to 0.7, and false timestamps exceed their limit |

The four settling heights alone take 600 s after a tenfold fall on the slow profiles (computed), and they are what keeps one leader from choosing the times.
A majority's false timestamps raised the work over ninefold in each variant. Every node validates `vote_work`, so any of these changes also needs a new block version.
