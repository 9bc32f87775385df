# View timeouts from the measured delay

## Problem

There were two schedules: rank 1 was due after 0.5 s, or after 5 s in [backoff](backoff.md). At any delay between about 0.5 s and 1.5 s, signers prepared two blocks at each height and committed
none, while rank 0 kept winning. Only a stall of 20 s started backoff. Three more rules then kept it on, and restored the score after a partition. A rise of the delay still
[stalled finality once](bugs/consensus-delay-increase-stalls-once.md), and [each restart repeated that](bugs/consensus-restart-under-delay-repeats-stall.md).

## Options

Backoff's schedule, `2.5Δ · log3(2 + i)` with a proposal `Δ` sooner, is right for any delay `d` in place of `Δ`. The question is where `d` comes from.

| Source | Result |
|---|---|
| The duration of the last height, on paper | A late leader lengthens the next timeout, so consecutive hostile heights grow |
| The lower of the last two, on paper | An attacker with fast links halves it at every second height. A restarted node has none |
| The heartbeat delay of the quorum | Rejected in a model-run review: with a region down the quorum needs the attacker, which then sets `d` by backdating its heartbeats |
| The median heartbeat delay of the present weight | A test failed: a clock offset of 1.25 s counts as delay |
| **That median, at most the duration of the last height** | Chosen. A restarted node has it with its first reports |

The score remains for an attacker that delays blocks and not heartbeats. The stall timer, the score of 27 and its two exceptions are gone.

## What failed

- Counting a height toward backoff from 5 uncommitted heights on: `balance` reached that with three draws, and its simulated p99 rose from 8.3 to 14.8 s. The limit is 8.
- A floor of `Δ/8` made a dead leader cost more than before, which a test noticed. It is `Δ/10`.

Timers also restart when the quorum returns. Otherwise every rank is due at that moment.
