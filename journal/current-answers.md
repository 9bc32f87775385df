# When a client may act on an answer

## Problem

Independent, model-run tests showed five wrong answers with one cause. `queued`, `rejected`, `expired` and `not_found` hold only at a height, but each caller had its own test of that height, or none.
A cut-off node thus made an ended hold read as locked, and a paid key as a conflict or as absent.

## Options

| Option | Verdict |
|---|---|
| Refuse an answer with a `withheld_reason` | Necessary, but a node that was just cut off states none for up to 6.75 s |
| Also require every height that the client has seen | Necessary, but a new process has seen none |
| Trust a node that has recently advanced | Costs no time, but only shortens the window. Not built |
| **Both, and a final block above the nodes' tips** | Chosen. It was [the rule for absent keys](absent-keys.md) already, and needs no clock |

The rule is in `freshness.rs` and `_freshness.py`. It applies to reports and refusals, but not to signatures, because an outcome above the signed height voids an attempt.
The check for [a paid row](bugs/leads-x19-transfer-repeats-paid-row.md) is the exception where no [lock](invoice-locks.md) backs it. It needs only the first two conditions: the third would double every payment's latency.

A block with a transaction that the call has signed is new by itself, so a first call waits no longer than before. A draft or an acceptance may be older than its call, which therefore asks for the tips in the background while it submits.
A repeated call on an id that is not final or cancelled takes one round of finality.

The gateway keeps no result after a job. A client that polls with `wait=0s` would thus start a new confirmation each time, and never see `rejected`. So a request waits for a running confirmation, beyond its `wait`.

An answer can still be outdated if all of a client's nodes lag by more than a round, keep advancing and state no reason.

## Halts

Letting the hedged request finish would not have been enough: `connect` passes over a slow node with a request whose answer shows no halt. So each node that is passed over gets a status request of its own.
Waiting for it before every outcome would add to each failover, which [hedging](client-failover.md) had shortened. Only a node without a recent answer is awaited, for 2 s. That now covers [every listed node](bugs/invoices-listed-halted-node-is-ignored.md). A halted node that answers later is like one that is down, until its answer arrives.
