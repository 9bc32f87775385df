# Transaction ids that locate themselves

**Problem.** `GET /v1/transactions/{id}` must answer on any node, for good, also for the losing half of a double spend,
which no block contains.

| Option | Result |
|---|---|
| A 32-byte hash | The loser is known only to nodes that saw it, and they must store it without a fee having been paid |
| Put losers in blocks | Gives a sender free block space for any number of conflicts |
| Lane key, sequence and hash: 56 bytes | Chosen. A node that finds another hash in the slot reports `conflict` with no record of the loser |

The id leaves out the signature. With it included, a signer with randomized signatures that signs the same body twice
would see `conflict` for a payment that settled, and pay again. Blocks commit to a second hash that does cover the
signature, so that a relay cannot corrupt one and make a valid block look invalid.

Expiry is a height, not a time. A block's time is the median of its votes' timestamps, which an attacker sets freely in
a privately mined block. One such block would have expired every pending transfer.
