# Signing without the vote margin

## Problem

Most of the time to finality is the wait for the vote margin. Certificates are safe by themselves while less than a
third of the signer weight is faulty, so a signer could sign a block as soon as it is valid.

## Comparison

Real processes: 8 nodes in 4 emulated regions on one 32-core AMD EPYC VM, at a load average of 100 to 250 from other
work. The modes alternated, with seeds 1 to 3. All 12,000 transfers of each run became final.

```sh
scripts/measure-devnet --nodes 8 --regions 4 --set consensus.sign_without_margin=true \
    -- --rate 200 --duration 60s --seed 1
```

Submit-to-final p50 / p99 in seconds:

| Mode | Run 1 | Run 2 | Run 3 | Largest reported risk |
|---|---|---|---|---|
| With the margin | 7.06 / 7.74 | 7.04 / 7.72 | 7.03 / 7.72 | 1e-4 |
| `sign_without_margin` | 1.01 / 2.46 | 0.95 / 1.60 | 0.94 / 1.59 | 1 |

Simulated with `--sign-without-margin` and the scenarios of [the proposing policy](proposing-policy.md), which have the
longer delays of 800 nodes:

| Mode | Steady | Burst | Silent 25% attacker |
|---|---|---|---|
| With the margin | 9.2 / 10.4 | 9.6 / 15.2 | 10.0 / 11.3 |
| `sign_without_margin` | 2.4 / 6.2 | 2.8 / 8.6 | 2.7 / 7.1 |

At steady load p99 gains less than the median. The likely cause is rival blocks: signers prepare different ones, and
that height gets no certificate of its own.

In an earlier simulation of 8 engines with 100 to 600 ms of delay, an epoch change every 10 heights added 1.0 s to p99
with the margin and 0.4 s without.

## A wrong risk figure

Every final answer of the first run without the margin had a risk of 1. But a second query of a transfer, 14 s later,
gave 1e-9: the node kept lowering the figure as votes arrived. Those votes follow the certificate, so they are no
independent evidence. The node now never lowers `vote_risk` in this mode, and `tests/sign_without_margin.rs` in
`nilvara-consensus` checks that.

The setting is local, and a certificate does not show it. A node without it, in a network whose signers have it, still
reports `ε` or less.

## Decision

It stays off. It gains 6 to 7 s at the median, but finality then rests on the signers' keys alone, there is no bound in
terms of `k`, the attacker's share and the delay, and `vote_risk` is reported as 1. Turn it on only on every node of a
network that accepts that.

A signer in this mode stops preparing its own tip during a stall. It prepares each height once, so its own tip would
use up every height before the tie-break for that height arrived.
