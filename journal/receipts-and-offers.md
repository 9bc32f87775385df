# Receipts and offers

## Readable fields

People read a receipt's summary, and software verifies its proofs. If the two can differ, the receipt can deceive.
Verification rebuilds the whole summary from the proofs and compares the structs, so a later field cannot be left unchecked.

That alone accepts text that parsing discards, such as an added `"note": "paid in full"`. The parser therefore serializes
its result and requires the same JSON value. The test changes each character, number, list entry and field of a receipt
with two epoch proofs, over 3,000 variants. It fails if either check is removed.

A receipt lists all transfers of its transaction. Listing a chosen subset was considered, but deleting an entry would then
be an alteration that verifies, and the transaction's bytes disclose the others anyway.

`vote_risk` is left out, because nothing in the file could prove it.

## Size

An epoch proof for 800 equal signers is 534 signatures of 66 bytes and 800 table entries of 40 bytes: 67 KB, or 135 KB in
hexadecimal (computed). A year of hourly epochs would be 1.2 GB, so checkpoints are the normal case on an old network.

A receipt that starts at one checkpoint does not verify against a later one. Skipping its earlier proofs would leave
fields that can be altered freely. The verifier creates the matching checkpoint from its own node instead.

## The lane of an offer

An offer is bound to one of the taker's sequence numbers, which the maker has to choose. A dishonest maker could choose
that of a pending payment, so that accepting the offer cancels the payment. Offers are therefore confined to the upper half
of the lanes, and wallets to the lower half. A random lane needs no round trip between the two parties, and collides for
one pair of open offers in 32,768.

## One id per offer

At first the taker was free to choose the transaction's fee and expiry, which are part of the id. By adding one unit to the
fee, a taker could settle the exchange while the id that the maker was watching became `rejected` with `conflict`. A maker
who then offered again would trade twice. This was found while writing the limits in the manual.

Clients could inspect the winning transaction after each conflict, but a plain status query would still mislead. Adding the
fee to the terms would change the encoding. Instead the ledger requires the minimum fee and the expiry of the terms. The
cost is that an exchange cannot offer a higher fee.

## A receipt whose risk has no bound

Verification succeeded with a `signer_risk` of 1 if the certificates missed the thresholds of lost work. A script that checked the exit code took that for proof.
On eight real nodes of `c5a38ba`, two of which had doubled their hash rate while two stopped mining, all four receipts verified like that with `9d47542`.

| Option | Verdict |
|---|---|
| Succeed, and document the field | The fault itself |
| Fail like an altered receipt | A genuine receipt of an earlier release would no longer open, and would read as forged |
| Fail, unless an option accepts any risk | That option would end up in every script |
| **Fail with exit code 3, and with the content** | Chosen. It is the code for an unknown outcome, and the SDKs' error carries the summary |

The four receipts now exit with 3. Fetched again after the upgrade, from a founder or from a node that had replayed the history, all verify at 7.9e-31.

A table with a key of a third also gave 1, whatever the certificate. With the refusal, such a network would have had no receipts at all. Its thresholds already count that key
as the attacker's, so verification now returns the table's figure, as the node's outcome does. The file keeps the 1, because released receipts state it.
