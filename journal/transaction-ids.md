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

## Mistyped ids

**Problem.** Any 56 bytes are an id. With one wrong digit in the hash, a settled payment read as `rejected (conflict)`, after
which the docs allow paying again. A wrong digit in the sequence number does the same whenever it names another used slot.

| Option | Result |
|---|---|
| Append a checksum, or encode one in the letter case | Both SDKs compare a response's ids with their own, so every deployed client would fail. Ids in brokers' records would stay unprotected |
| Put a checksum inside the hash of new transactions | An old id cannot be told from a mistyped new one |
| Report `conflict` only to a request with the signed bytes | A recipient, who has only the id, never learns that a payment lost |
| Search for a similar known id | Chosen. No format changes, and old ids are covered |

Two real hashes within 16 edits of each other do not occur by chance. A sender who searched for such a pair would gain only an
error in place of `rejected`. The search tries the 1,791 ids with one wrong digit or one swap, in memory unless a variant names
a used slot. Submissions carry their bytes and skip it.

That search presumed a conflict unless it found a near miss, so two wrong digits in the sequence number still gave `conflict`.

| Option | Result |
|---|---|
| Also try two wrong digits | Moves the fault to three |
| An index by digest | Complete, but a second index entry for every transaction |
| Remember the losers that a node has seen | Unpaid state, and the answer changes with a restart |
| Report a conflict only after comparing the whole lane | Chosen |

A lane of over 4,096 transactions is too long for a request, so its answer is `unknown` with the winner. Programs compute their ids,
say so, and skip the search. What remains is the mistyped id of a transaction that the node does not hold, which only a checksum
could reveal.

The search no longer decides between `rejected` and `unknown`: see `bugs/unseen-id-reads-rejected.md`.

A look-up of an unknown id took 2.0 ms, and 51 ms in a lane of 4,000 transactions, against 1.1 ms for a final id (real processes on a
busy machine, medians of 30). The search runs in the pool of scans, so it delays no look-up of a known id.
