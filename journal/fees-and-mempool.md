# Unpayable fees and mempool policy

These choices come from reasoning and tests, not from measurements.

## A sender that cannot pay the fee

Every accepted transaction should reach an outcome, but an outcome takes block space and may create a lane.

| Option | Consequence |
|---|---|
| Include it as rejected, and burn what is left | A leader writes history and creates 65,536 lanes per account for free |
| The same, for existing lanes only | No state growth, but one balance funds different lanes at each of 800 nodes, and a new lane still needs eviction |
| **No block may contain it** | Every included transaction pays. The mempool must refuse or evict it |

With the last option, admission requires the sender's pending fees to fit in its balance. A sender can still spend that
balance afterwards; its transactions are then evicted after five minutes, and a resend names the cause.

## Sharing a full mempool

A fixed quota per sender fails either the broker that sends 100,000 rows or the others. Instead a sender may hold four
times the free bytes, so the quota shrinks as the mempool fills.

The first version had a hole: transactions behind a gap, or behind a payment of the sender's whole native balance, never
pay, so a few funded keys could keep the mempool full for free. Evicting them early would also evict honest
transactions that gossip had reordered. Such transactions are now refused once the mempool is 75% full, which leaves
room for about 39,000 executable ones. Draining the balance through another node still evades this until eviction.

## Conflicts

Refusing the second transaction of a slot would leave its client without a pending status, and would lose both if the
first were evicted. Up to four are kept, and the oldest executable one is selected.

## Detecting censorship without false positives

Testing executability on the parent's state lets a censor include one transaction per lane and omit the rest. Testing
the fee on the state after the block marks an honest leader whose sender was briefly empty when its turn came. So the
sequence is tested after the block, and the fee against the balance after the block less the block's credits.

The first version also subtracted the credits of rejected transactions. A censor could then hide an omission for one
fee, with a huge overdraft to the victim. A test reproduced that, and only settled credits count now.

## The mempool's refusals and limits, with the base fee

| Refusal | Cause | What to do |
|---|---|---|
| `PaymentsDecided`, `SequenceConsumed` | The transaction or a rival is final | Look it up |
| `OutdatedBatch` | Fewer than 16 heights of its window would remain. A batch that expires unselected pays no fee | Look the ids up, and sign again |
| `OutdatedFee` | It offers less than a raised `operation_fee` | Look it up, and sign again |
| `BaseFeeTooHigh` | It offers less than the base fee. [Excess](../docs/ledger.md#fair-sharing), and any sender beyond four times its usual bytes, needs a margin of the fee's rise above its floor, or half of that in gossip, since spam that is priced out pays nothing | Resend later |
| `FeeTooLow`, `UnknownAsset`, `InvalidKey`, `RetiredFormat`, `Unauthorized` | No block can contain it, or nobody controls a recipient | Correct it |
| `CannotPayFee`, `CannotCoverReserve`, `UnknownSender` | The paying account's native balance is below its pending fees and reserve | Fund it, and resend |
| `TooManyAttempts`, `TooManyConflicts` | 16 batches have one of its ids, or four transactions its slot. Cancellations have further space | Wait for their outcome |
| `CheckedHeightAhead` | `C` is over 64 heights above the node's final height | Resend later |
| `SenderLimit`, `Full`, `Congested` | The limits below, which apply to the paying account, or [full links](../docs/architecture.md#overload) | Resend later |

A transaction is **executable** if its fee is covered, and it follows no gap or has a `C` at most 16 heights ahead.

| Limit | Value |
|---|---|
| Estimated memory of the waiting transactions (`ledger.max_mempool_bytes`) | 256 MiB, about 280,000 single payments |
| The same for all pending transactions, once the state has about 6 million accounts | Congested from 256 MiB. All clients are refused from 320 MiB |
| One account's waiting bytes | 4 times the free bytes, and half of the mempool. To fill a gap, 64 times and 5/8 |
| The same for clients under congestion, when executable transactions fill two blocks or half of the mempool | 1/256 of the mempool, or 1/4,096 for [excess](../docs/ledger.md#fair-sharing) |
| Unexecutable transactions | Not in the last quarter. Those of clients only while they fill under 1/8 |
| One account's share of those two thresholds | 3/4. Beyond it, only its own clients are refused |
| Wait behind a gap or an unpayable fee before eviction | 300 to 375 s. Under congestion about 2 s, if it was executable on arrival |

| Transaction | Selection |
|---|---|
| Lacks funds, or its predecessor in the lane | Directly after the transaction that it needs, so dependent payments settle in any arrival order |
| Still lacks funds after 3 s, or after 0.5 s if it delays a funded payment of its batch or lane | Included with its rejections, unless a full block has excluded an earlier transaction, which may hold its funds |
| Its paying account has its [share](../docs/ledger.md#fair-sharing) of a block that cannot hold all transactions | After those of other accounts |
| A batch of only Cancel and Close, or one no-op with the nonce 0 | Before the transactions that it cancels |
