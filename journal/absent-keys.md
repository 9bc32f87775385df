# Absent keys, repeated cancellations and the gateway's start

[An independent check](gateway-check.md#findings) had found these four, and the manual had only documented them.

## A 404 from a node that is cut off

Such a node withholds finality only after about 7 s. Until then the gateway's 404, and the `not_found` of `find`, denied payments that were final elsewhere.

| Option | Verdict |
|---|---|
| A limit on the final block's age | It shortens the window, but not below the latency of finality. Not built |
| Wait until the ledger time passes the time of the request | Also excludes a node that lags but advances. But a gateway whose clock is ahead would never answer 404. Not built |
| **Wait for a final block above the nodes' present tips** | Chosen. It needs no clock, and is the rule of `find --reference` and `pay` |

On real nodes, a gateway whose only node had been cut off for one payment answered 404 before the change, and `unknown` after it. An absent key now costs one round of finality, 2.0 s, and every other status is as fast as before. The answer can still be stale if all of a client's nodes lag by more than that round and keep advancing.
The rule [now covers](current-answers.md) every state that is not permanent, in both SDKs.

## Two `cancelled` events

A Cancel of a queued transfer has an outcome, and so has the resolution that ends the instruction, possibly blocks later.

| Option | Verdict |
|---|---|
| Drop the resolution's event | My first plan, and wrong: the sender can also void the transfer, and the resolution is then its only outcome |
| A further result of a resolution, or no void of a queued transfer | Changes a block's format or a ledger rule for the sake of one view |
| **Keep the event whose transaction the look-up names** | Chosen. The index already defines an id's first cancellation. It costs one request per page that has such a resolution |

A node's own events still list both transactions.

## The other two

A status has the `posted_amount` of a hold, which the index reads from the resolution that it decodes anyway.

The gateway needs the genesis for its tokens' limits. Listening without it would need a second state of every route, and a refused connection already tells a load balancer the same. So it waits for a node, and then listens.

## Not fixed

A search by reference cannot attribute a cancellation, because no block has the reference of a payment that was cancelled while pending. A reference in the Cancel would change its format and its constant content hash, on which every client relies,
and a cancellation by key has no reference to state. It has an expected failure.
