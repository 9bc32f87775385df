# Measuring delay with signed heartbeats

## Problem

Signers must stop when the delay bound fails, since the vote bound then means nothing. A 25% attacker must be able
neither to trigger that nor to hide a real delay. The first design judged each key by the timestamp of its latest vote,
but votes are unsigned: anyone can mine one under any key, with any timestamp.

## Options

The figures for the rejected options are computed, not simulated.

| Input | Defect |
|---|---|
| The share of late votes | A burst of hoarded votes triggers it |
| Each key's latest vote | The attacker leaves its own 25% late at no cost, and mines one backdated vote after each vote of another 9% of the weight. That stops finality for good |
| The most timely of each key's last four votes | Triggering now needs more than the attacker's rate, but hiding is cheap: one forged vote per four, for 42% of the weight, is about 10% of the puzzle rate. With 800 keys on `k51`, a key votes every 4 minutes, so it also reacts too slowly |
| An attestation's arrival, relative to the own signature | Needs no clock, but signers confirm at different times, and the signal ends as soon as signing stops |
| A heartbeat that states the age of a known block | Needs no clock, but measures between 0 and twice the delay, so the threshold would have to be `2Δ` |
| A signed heartbeat with the wall clock | Chosen. Costs one message per signer per `2Δ`: 200 signatures a second with 800 signers, beside about 1,070 attestations at one block a second |

Heartbeats also separate the two reasons. During a balancing attack nobody signs either, so missing attestations cannot
mean `insufficient_signers`; missing heartbeats can.

## Details

- An absent signer counts like a late one. Neither side of an even partition keeps signing, so healing finds few
  prepares to get past.
- Signing resumes `2Δ` after the quorum is timely again, so that delayed rival votes arrive first.
- A rate limit alone lets an attacker replay a key's old heartbeats, one per slot, and keep out the current ones. So a
  timely heartbeat always replaces a late one.
- Requiring ascending timestamps would ignore a signer for minutes after its fast clock is corrected. So a timestamp
  closer to the local clock is accepted too.
- One-way timestamps cannot tell a fast own clock from delay. Such a node stops signing but still follows finality.

## Measurements

Simulated: 8 full engines in a full mesh, 100 to 600 ms of base delay, no attacker, 20 seeds per profile, with a
throwaway driver. With 5 s added for 60 s, no block above the earlier tips became final in any of the 60 runs, and every
node reported `delay_exceeded`. The table gives the time until every node has a new final block, median / worst.

| Profile | After the delay ends | After a 60 s even partition heals |
|---|---|---|
| `fast` | 8.5 s / 9.0 s | 7.5 s / 8.5 s |
| `one-block` | 7.5 s / 8.5 s | 9.0 s / 30.5 s |
| `k51` | 8.0 s / 9.0 s | 8.5 s / 9.0 s |

`cargo test -p nilvara-consensus withholding` covers a delay of exactly `Δ`, replayed heartbeats, and a quarter of the
weight with a clock that is 5 minutes off in either direction. None of them adds latency.

## Slow payloads

On 800 real nodes a cold block took up to 7 s to reach everyone, while every heartbeat was timely. Nodes confirmed it 6 s
after their own validation, so possibly before others had it.

| Option | Result |
|---|---|
| Heartbeats report the own validation time | Rejected on paper. The attacker can report its own 25% as slow, so the threshold must be a third of the weight, which misses a slow minority. A withheld payload also looks slow at every node |
| Count the votes that do not support the block | Chosen: condition 6 of the confirmation rule. It needs no message and no clock, and a slow miner's votes cannot be hidden |
| The same without a timeout | Rejected on paper. Anyone can mine on an old block, so 2% of the hash rate would stop finality |

A slow minority and an attacker's imitation of one are indistinguishable. So the wait is limited to `4Δ` unless the
lagging votes exceed the attacker's rate cap, and only then does the node claim `delay_exceeded`.

Simulated on `fast` with `--nodes 9 --blocks 300 --seeds 5` and a 25% attacker. p99 of submit to final in seconds, from one
build with the condition off and on:

| Attack | Ordinary delays | Delays up to 2 s (chosen; random without an attacker) |
|---|---|---|
| None | 8.7, 8.7 | 20.2, 20.2 |
| None, 50 nodes and 750 relays, 100 blocks | 10.1, 10.1 | |
| `silent` | 9.8, 9.8 | 50.1, 50.1 |
| `withhold` | 26.8, 26.8 | 54.9, 55.7 |
| `cold-block` | 17.0, 16.9 | 27.6, 27.5 |
| `bounce` | | 50.5, 47.0 |

The cost is a new way to add latency, which none of those attacks uses. `LaggingMiner` in the simulator's
`slow_payloads.rs` mines just above the confirmed tip. With 7 nodes, 4 seeds and 100 blocks, off and on, worst of three
release intervals:

| Attacker | p99 (s) | Longest stall (s) |
|---|---|---|
| 3% | 8.8, 10.8 | 8.1, 8.1 |
| 25% | 12.2, 16.8 | 9.4, 10.7 |
| 25%, 2 s delays | 43.7, 42.3 | 23.8, 23.8 |
| 25%, 2 s delays, `one-block` | 49.0, 48.6 | 43.4, 43.4 |
| 25%, 2 s delays, `k51` | 95.3, 94.6 | 58.0, 58.0 |
| 3%, mining on the root instead | 8.8, 16.2 | 8.2, 17.8 |
| 25%, mining on the root instead | 12.2, 17.3 | 10.3, 18.7 |

With the condition off, two tests in that file fail: a block is confirmed less than `Δ` after one slow node in ten has
validated it, and four slow nodes in ten do not withhold finality as `delay_exceeded`. When every payload check takes 30 to
60 s, nodes build rivals and mostly report `rival_votes` or `awaiting_certificate`. Votes then outweighed 3 confirmations
in 1,500 final blocks, without a conflict. Slow payloads were not injected into real processes.

With 40% of the miners slow, the lagging votes are only 2.4 standard deviations above the attacker's rate cap, and one dip
ended the wait. The limit now falls by a factor of 1.1 once it has been exceeded. In eight seeds of a 40 s payload delay at four
of ten nodes, the outweighed confirmations fell from 35 in six runs to 8 in four. None was final. The rest was not traced.

## Without agreeing clocks

At `9b2e6f3` a node whose clock was 3 s ahead found every heartbeat late. It never signed, but said that it did, so a rolling restart
stopped finality. Block version 3 also withholds finality while the monitor is suspended, so that node would have been useless. Saying
`is_signing: false` fixes the wrong answer. Three rules also make it sign:

| Rule | Corrects |
|---|---|
| No delay is negative | A local clock that is behind, which used to hide any delay |
| No delay exceeds the round trip of a nonce | A local clock that is ahead. A node asks only while blocks are still being prepared, or every 32 s (at first 64 s), because 800 requests cost each node 5 MB |
| Three late heartbeats in a row, while neither side is suspended, reset the signer's offset | A remote clock that is behind |

The third came from a failing test: with the first two, a clock 3 s behind stayed late at all peers for good. Stamping heartbeats with
the network's median time instead would step a fast clock back, after peers had already adopted its lead. The rule's cost is that a
signer on a slow uplink eventually counts as timely. No bound depends on the monitor.

The fault suite then stalled for 64 s (real) when the clock of a node that the quorum needed stepped forward: no block was prepared, so it
asked only after a minute. The engine now adds monotonic time to the wall clock of its start, and the rules only handle constant offsets.

## The hold time

Four fixes later, each sample had a confirmed and a presumed offset, and a round trip was clamped to between its half and `3Δ/4`. All of that compensated for one unknown: a signer holds a nonce for up
to `Δ/2`. It still [suspended a quorum within the bound](bugs/consensus-confirmed-offset-suspends-within-bound.md). The answer now states that time, as in NTP, for 2 bytes. The delay is then half of the round trip, and
one flag per signer says whether its offset is in doubt.

| Rejected | Reason |
|---|---|
| Round trips alone, on paper | Every heartbeat would answer every node: 8 kB instead of 130 bytes with 800 nodes. On request only, a rise is noticed a round trip later, and 800 nodes ask just when the links are full |
| Half of the round trip always, on paper | An attacker that slows only the request inflates the delay by `Δ/2`, and can then suspend the node within the bound |
| Using that half for the view timeouts and the throttle too | A test with slow inbound links failed. Those two read the clocks if the round trip allows it |

Peers took a report request from a clock that had stepped back for a replay, and each fix had added a budget. A node now stamps a request with the median of the signers' clocks if its own differs by over `5Δ`.
After three starts with falling clocks, signers with a quarter and with 1/10,000 of the weight resume within 10 s (engine test). Before, that took up to 32 s and 320 s per start.

## Clock offsets, as built

Clocks need not agree, and a node reads its own only at the start. The round trip of a [report request](../docs/protocol.md#r-restarts), less the time for which the signer has held it, gives each signer's clock offset:
the delay is half of it, unless the clocks show less. A signer that alone is late three times is presumed to have a slow clock, and a node requests a round trip once its quorum depends on such a signer.

## The fastest heartbeat limits the offset

Half of each round trip counted as the delay, and the rest of the heartbeat's age as a clock offset. So [a one-way delay of 3 s](bugs/leads-x114-one-way-delay-stays-final.md) was excused, and
[a round trip of 5.7 s](bugs/consensus-delay-monitor-keeps-false-offset.md) left an offset that hid a later delay. The engine also [kept the clock of its start](bugs/consensus-corrected-clock-moves-ledger-time.md), which the last paragraph above describes.

Within one run of a signer, the offset is at most the age of its fastest heartbeat, and at least an answer's age less its round trip. That needs no new message. The estimate stays within those limits, and only a round trip within `2Δ` can raise it above the lower one.

| Rejected, on paper unless it says otherwise | Reason |
|---|---|
| Keeping the offset of the fastest round trip, as NTP does | A node has measured none to a signer that started after it. With an assumed offset of 0, a clock that is 1 s off then suspends honest links of 1.8 s |
| A round trip of at most `Δ` for each late heartbeat | It suspends those links too |
| An upper limit that always grows by the drift allowance | A delay of 3 s passes for drift after 2.8 hours. The limit therefore grows only while heartbeats are within `Δ` of it |
| An upper limit that nothing resets | A time daemon can slew both of a node's clocks by seconds, which the node cannot see. A round trip whose lower limit exceeds the upper one by `Δ/8` resets it |
| A new random instance at each clock step | Peers would lose the limit, count a restart, and suspend a needed signer until a round trip. The instance carries the sum of the steps instead, so peers know each step exactly. Nodes of `1e56fed8` see a restart |
| Incrementing the instance, while peers assume that the delay has not changed | Built, and [broken on real nodes](bugs/clocks-small-step-hides-excess-delay.md) by a step of 0.1 s during a change of the delay |

What remains cannot be detected: if the round trip is within `2Δ`, and no heartbeat has been `Δ` faster, some constant offset makes both directions timely, and that network yields the same messages.
The price is its mirror image: on links of 0.9 s or more (computed), a clock that is slewed by about a second can look like a one-way delay, until a faster round trip or a restart.
