# The base fee

**Problem.** The fee was fixed. Without a link cap, one funded account sent 420,000 transfers/s for 4.2 NIL/s, and every node had to store them for good.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What moves the price | The fullness of each block, as in EIP-1559; the total use minus the target rate times the ledger time | The total. Heights take from 0.25 to over 15 s, and a leader can split or skip blocks. A unit test gives the same fee for blocks of 0.25, 1 and 10 s |
| The unit of the excess | Payments; the time that they take at the target rate | Time. In payments, a proposal that halves the rate would square the price factor at once. In time it moves nothing, so it needs no notice |
| A tip | Yes; no | No. A leader would gain from congestion, and a spammer could buy the queue |
| What a batch pays | Its signed fee; the price | The price. An offer signed a month earlier can then name a high maximum, and the maker cannot burn the taker's funds. The rule that an exchange signs exactly `operation_fee` is gone |
| What clients sign | 16 times the price, and again as it rises; the cap at once | The cap, 1,024 floors. The payer pays the same either way, and no attempts pile up under one id |
| Where readers find the price | Replay the state; the store's block summary; the header | The header. The summary is part of a released storage format, and a receipt proves the header |
| Whether large transactions pay more units | Yes; they only count as more use | Only more use. A transfer with a long reference that signs the genesis fee must stay valid at the floor |
| The refusal | A new error code; `overloaded` | `overloaded`. Every released client retries it, and none takes it for an outcome |

The first 20 s of excess are free, because leaders can hold the ledger time back for 16 s, and bursts of 30,000/s should not move the price.

## Measurement

Real processes on a busy 32-core machine, one run: 4 nodes without a link cap, 1,000 honest payments/s, and a spammer that offers 100,000/s in batches of 256 and pays at most 8 floors.

```sh
scripts/measure_spam.py target/release/nilvara rising-fee --nodes 4 --spam-rate 100000 --seconds 100 \
    --spam-option=--max-fee-factor=8 --spam-option=--max-backlog=500000
```

| Seconds | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | 70-80 | 80-90 | 90-100 |
|---|---|---|---|---|---|---|---|---|---|---|
| Base fee at the end | 11 | 39 | 72 | 76 | 67 | 56 | 49 | 50 | 76 | 72 |
| Final spam, thousand/s | 55 | 94 | 57 | 22 | 11 | 8 | 13 | 17 | 48 | 14 |
| Honest p99, s (3.0 before) | 6.5 | 6.9 | 7.9 | 3.6 | 2.9 | 2.8 | 2.8 | 4.9 | 3.4 | 3.2 |

From 30 s on, both together averaged 19,900/s against the target of 20,000. A spammer's maximum sets how long that takes: each doubling buys 400,000 more payments. With a maximum of 1,024 floors,
an earlier build reached a fee of 505 after 100 s, at about 45,000/s, and the honest p99 was 8 to 19 s. That build lacked step 3 of [fair sharing](fair-sharing.md).

## A flood with the default maximum

`scripts/measure_spam.py BINARY rising-fee`: real processes, 8 nodes without a link cap, 1,000 honest payments/s, and 200,000/s of spam in batches from 100 accounts, for 90 s. Both sides sign 1,024 floors, or 10,240.
The first 30 s let 3 to 5 million payments through, while the fee rises. No history was checked.

| Build | Machine | Mean spam after 30 s, per second | Intervals of 10 s, of 9, with an honest p99 over 10 s | Worst honest p99, s |
|---|---|---|---|---|
| Only excess traffic needs a margin | Quiet | 18,000; 17,000 | 6; 5 | 29.6; 29.6 |
| The same, on a starved VM, where the fee rose later | | 42,000 | 6 | 30.7 |
| Every sender beyond its usual traffic needs it | Shared | 11,000; 11,000 | 3; 4 | 33.4; 33.7 |

So the fee holds the use, but it overshoots the honest clients' maximum, and evicts their payments. Half of a flood has normal priority and needed no margin, so the spam went on up to the maximum itself.
With the margin it is refused from 5,120 on. That helps less than we expected: the mempool holds about 35 s of the target rate in batches, which raises the fee by more than the margin's factor of two.
The builds did not alternate.

## Leaders stop the fee below the default maximum

From 371 floors on, a leader gives a block only the target rate's use units, which its payers [share](fair-sharing.md#every-limit-of-a-block). So use is held as before, and the default maximum always covers the largest margin.
This is local policy. A stop just below 1,024 floors was rejected on paper, since a sender without a history would still be refused from 512 on. The cost: a lasting flood pays 371 floors at most, and keeps the mempool congested.

The row `rising-fee` on 4 nodes, for 100 to 120 s, at load averages of 45 to 370:

| Build | Intervals of 10 s with an honest p99 over 9 s | Worst, s | Honest refusals |
|---|---|---|---|
| `1e56fed8` | 4 of 12 | 29.3 | 377,000 |
| The stop, in two runs | 3 of 12; 2 of 10 | 26.2; 12.2 | 2,240,000; 472,000 |
| Also more of the mempool for light, established senders | 2 of 10 | 14.2 | 177,000 |
| Also the class limits again at the admission of a large batch, in two runs | 0 of 10; 1 of 10 | 8.4; 11.9 | 86,000; 96,000 |

The fee was no longer the cause in the second row. Whenever the mempool fell below congestion, the flood's concurrent requests passed the precheck together and filled three quarters of it, above every client's limit.
In the last run the one slow interval was that in which the stop began, and the next five had 2.9 to 3.6 s. Its cause was not traced.

## What went wrong

- `exchange accept` checked the offer's fee before it signed. Repeated after a timeout and a fee change, it exited with "not settled", although the first run's acceptance was valid again once the fee fell.
  The check is gone, so the node's refusal leaves the result unresolved.
- A leader executes large payloads before it knows the block's time. The excess depends on the exact time, which would have invalidated every such payload. The excess is now set again together with the rewards.
