# Building during the prepare quorum

## Problem

In a burst, a height on 800 nodes took 1.0 to 1.2 s, and p99 is about the age plus two heights. The build and the fetch of transactions that gossip has not delivered yet take a third of that.
Both grow with the block, and a longer height makes a larger block. A leader could [build early](throughput.md), but did so only from 12 MiB on, because [a lower threshold had gained nothing](lost-region.md#not-adopted-and-wrong-guesses).

## Cause

The guess was that applying a final block discards the early payload. It does not. Every signer checks each new tip for omitted transactions (rule L7), by building a payload of one transaction.
On the next leader that check ran between the early build and its use, and replaced it. Only a backlog of over one block skips that build, which is why the saturated benchmark had gained.
The leader now reads the answer from its early payload.

## Measurements

Real processes: 28 nodes in four regions with 0.5% loss, on one quiet 32-core AMD EPYC VM without IFMA, which the bursts saturate. The variants took turns three times, with switches that were not committed.

    scripts/measure_latency.py BINARY regions --nodes 28 --seconds 36 --interval-seconds 12 --burst-interval 12s --loss 0.5% --settle-seconds 2 --no-history

| The early build starts | p50 (s) | p99 (s) | Mean build on the path (ms) | Mean payload spread (ms) | Early payloads used |
|---|---|---|---|---|---|
| From 12 MiB, and so never | 5.18, 3.28, 3.58 | 7.7, 4.5, 5.3 | 171, 72, 85 | 324, 129, 187 | |
| From 1 MiB, once the parent is executed | 3.38, 3.25, 3.24 | 4.9, 4.8, 5.5 | 20, 24, 43 | 123, 118, 126 | 103 of 114 |
| From 1 MiB, once a third has prepared the parent | 3.29, 3.21, 3.25 | 4.7, 5.0, 4.5 | 30, 37, 30 | 137, 130, 111 | 94 of 105 |

The host withheld CPU time in the first run. The build and the median gain in every run, but the gain of p99 is within the noise: the slowest payments wait 1.0 to 2.1 s for a proposal in all variants.

## Decision

The last row, because a later payload holds more transactions and rarely has the wrong parent. Its gain over the second row is not established.
The threshold is 1.5 MiB, about 10,000 payments, and was not measured alone. A fast machine builds that many in 25 ms, and then waits for votes, during which an early payload would only miss transactions.
