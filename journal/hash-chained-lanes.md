# Hash-chaining a lane

## Problem

At 40,000 transfers/s, signatures took half of a node's CPU time. If each signed message included the hash of its
predecessor in the lane, a node could verify only the last signature of each lane in a batch.

## Measurements

`cargo run --release -p nilvara-types --example signature_benchmark` implements the chained check beside the ordinary
one. Real µs per transaction, three alternating runs on one core of an AMD EPYC (Zen 5) VM. Five of 300 senders send half
of the transactions, on one lane each, which favors chaining: the load generator uses two or three lanes per broker.

| Senders | Batch | Library | Library, chained | AVX-512 | AVX-512, chained |
|---|---|---|---|---|---|
| Skewed | 128 | 19.6, 14.9, 15.1 | 12.8, 12.7, 13.3 | 5.8, 5.8, 4.8 | 4.4, 4.1, 3.7 |
| Skewed | 1,024 | 12.7, 11.8, 11.4 | 5.5, 5.0, 5.0 | 4.9, 3.8, 4.0 | 2.4, 1.3, 1.9 |
| All distinct | 1,024 | 16.8, 20.2, 15.3 | 17.0, 20.5, 17.5 | 5.7, 7.5, 6.6 | 6.0, 7.3, 7.0 |

At 4,000/s a batch has about 100 transactions, and most lanes appear in it once. Chaining saves about 15 to 25% there. It
halves the cost only in the large batches of a saturated node, and gains nothing if senders do not repeat.

## Costs

These come from reasoning; the node was not changed.

- A transaction grows by 32 bytes, or cannot be verified without its predecessor.
- Replacing or canceling one transaction invalidates all later ones of its lane, which the sender must sign again.
- A skipped signature may be invalid. Validity then depends on the successor, a relay can alter the signature and with it
  the gossip identity, and a receipt no longer shows the sender's own signature on the transfer.

## Decision

Not adopted. The [vector verifier](signature-verification.md) gains more at every batch size from 16 up, with no change of
format. After it, chaining would save another 2 µs of about 15 per transfer, and a saturated network is bound by its block
size. On processors without AVX-512 IFMA, batching transfers under one signature is the remedy.
