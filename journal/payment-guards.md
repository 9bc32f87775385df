# Excluding a payment across lanes

## Problem

A sequence number excludes only a rival in the same lane. Three double payments and one delay followed from that.

- `pay` repeated a transfer that it could not see, if that came from `--lane`, `sign_transfers`, a draft, or a key that the row lacked.
- A clean file and a copy with encoding damage put one row in two lanes.
- A shared lane held one open transaction, so 3% of a broker's referenced or keyed payments took a second round of finality.

## Options

Only the last was built. The other figures are computed.

| Option | Result |
|---|---|
| `pay` fills the other lanes with no-ops | Stops one sequence number per lane, and no unknown lane |
| Every reference in its row's lane | Ends atomic batches, and a key needs a lane of its own |
| A transfer first settles a marker in its row's lane | Needs no ledger rule, but every payment takes two rounds |
| A permanent set of references in the ledger | Exact, but 5.5 GB a day at 4,000/s |
| The same for an hour | 230 MB at 4,000/s and 4.6 GB at 80,000/s, in every snapshot |
| A ring of the last 2^20 references of all senders | One sender of full blocks flushes it in seconds, after which nobody's guard can be checked |
| One fence height per account | One row would reject all of the account's open transfers, and one transfer a whole run |
| **Shared and exclusive locks on 1,024 buckets per sender, each with the height of its last holder** | Bounded, paid for by the sender's reserve, and no other account can cause a rejection |

Transfers take shared locks, so they never reject each other at any rate. A payment without a key therefore returns to the
wallet's lane. The price is a false conflict: a row rejects a concurrent unrelated transfer with probability 1/1,024, so a file of 10,000
rows rejects all that are open. Single payments sign again. A batch of `sign_transfers` cannot, because its caller has stored the bytes.

The second attempt must be unique too, and copies of a transaction file may run anywhere. It therefore goes to the shared
lane that its nonce selects, like a payment with a key.

## Encoding damage

The first idea was a lane that survives damage, chosen by the reference's ASCII characters or digits. Neither does: Shift JIS has
ASCII trail bytes, and NFKC turns the `¼` of a damaged `ü` into digits. A lane by recipient and amount puts 100,000 equal
payments in 391 rounds. So a row also locks its recipient, asset and amount, and the transactions of one round share an owner.
That lock is shared for ASCII references, which keeps ordinary concurrent runs from rejecting each other.

## Keys

| Option | Result |
|---|---|
| 16,384 lanes | Waits fall from 3% to 0.2% at 13 payments/s, but return at 200/s, for 16 times the state |
| Sign behind a committed transaction | No ledger rule, but across regions a commit comes hardly before finality |
| An exclusive lock per key | Rejects as often as the lane made it wait |
| **A link to the pending predecessor's digest** | Exact. If a rival wins any earlier slot, the rest of the chain is rejected |

A link to the predecessor's nonce was wrong: a rival with that nonce can itself follow a different chain. A lost predecessor
leaves a gap, so a linked payment reads its lane again after the failover timeout.
The first version also linked behind a chain that had already failed. Two payments could then follow each other's doomed
attempts until their timeout, so a signer checks that the chain's own predecessor has settled.

## Figures

The previous SDK ran alternately with the new one, against one node build, at a load average of 80 to 330.
Each run had 390 payments at 13 per second, or 750 at 50.

| p99 before | 13 per second | 50 per second | What removes the gap |
|---|---|---|---|
| Without a reference | 2.5, 2.5, 2.9 s | 2.5, 2.5, 2.5 s | |
| With a reference | 3.8, 4.2, 4.5 s | 4.5, 4.4, 4.4 s | The shared lock, in the wallet's lane |
| With a reference and a key | 4.2, 3.9, 3.8 s | 4.6, 4.6, 4.6 s | The link |

The slowest keyed payment fell from 6.6 to 5.0 s. Not measured: several regions, and the guard's cost in a saturated node, since the
load generator attaches none.
