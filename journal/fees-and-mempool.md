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
