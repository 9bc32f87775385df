# Signing without the vote margin

## Problem

Most of the time to finality is the wait for the vote margin. Certificates are safe by themselves while less than a
third of the signer weight is faulty, so a signer could sign a block as soon as it is valid.

## Comparison

Simulated: 8 full engines on `fast` in a full mesh, 100 to 600 ms of delay, no attacker, 3 seeds of 300 s, with a
throwaway driver. The time is from a block's proposal to its finality, p50 / p99.

| Mode | No epoch change | An epoch change every 10 heights |
|---|---|---|
| With the margin | 8.1 s / 10.6 s | 8.1 s / 11.6 s |
| `sign_without_margin` | 1.2 s / 5.4 s | 1.2 s / 5.8 s |

## Decision

It stays off. It gains about 7 s at the median, but finality then rests on the signers' keys alone, there is no bound in
terms of `k`, the attacker's share and the delay, and `vote_risk` is reported as 1. Turn it on only on every node of a
network that accepts that.

A signer in this mode stops preparing its own tip during a stall. It prepares each height once, so its own tip would
use up every height before the tie-break for that height arrived.
