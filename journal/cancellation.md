# Cancellation

These choices come from reasoning and tests, not from measurements.

A no-op in a payment's slot already excluded it, but leaders select oldest first, so it lost against every payment that could
execute. Replacement by fee would change which of two conflicting *payments* wins. Preferring every no-op would let a wallet's
automatic gap filler displace a payment that is merely slow. So only a no-op with the nonce 0 is preferred. The mempool dates it
just before its rivals, which costs selection nothing.

An offer occupies a slot of the *taker*, which the maker cannot consume.

| Option | Consequence |
|---|---|
| Offers also consume a slot of the maker | A new offer format, and old offers stay irrevocable |
| A counter that voids all of the maker's offers | Also withdraws unrelated deals |
| Mark the taker's slot | A later offer that draws the same slot is withdrawn from the start |
| **Mark the hash of the terms** | One permanent row, which the reserve prices |

The withdrawal is rejected if the taker's slot is already consumed. Its own outcome therefore proves which side won, without a
second query to a node that may lag.
