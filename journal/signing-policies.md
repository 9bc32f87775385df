# Signing policies

An account was one fixed key. These choices come from reasoning and tests.

## Where the keys are

Signatures are verified in batches on other threads, before any state is read, and receipts are verified offline. Key indexes
in the transaction would save 31 bytes each, but make verification depend on the branch. So an approval carries its key:
verification stays stateless, and execution compares the keys with the policy.

The state holds the keys, not a hash of the policy, so no policy file can be lost. A plain transfer asks a separate map of the
accounts with a policy, because a search among a busy account's cells would miss the cache.

## An envelope, not a new body

Version 3 is the old body between a prefix and the approvals. The id then does not depend on the signers. With signers in the
body, a maker could not know the id of an acceptance, and a payment resumed after a rotation would get a second id.

That leaves the approvals open to relays. Each of these cases has a test:

| Alteration | Prevention |
|---|---|
| Wrap someone's body in one's own valid approvals, so that the real one is a duplicate | Admission checks the policy before the id |
| Replace the maker's approvals, so that the exchange is rejected | The taker's approvals cover them |
| Move a plain signature into an approval | Separate hash domains |

Two cases appeared only when following a payment through a rotation. The mempool took the newly signed transaction for a
duplicate of the dead one, and the payment journal resent the old signature forever. Both now replace the signatures.

An unauthorized sender prevents inclusion, or anyone could burn its fees. An unauthorized maker is a rejection, so the taker
gets an outcome. The fee of an exchange is part of its id, so its up to 20 signatures cost one fee.

## Drafts

A draft carries the genesis. Otherwise the online machine could show asset 1 to the signer under any name and decimals. It
takes a random exchange lane: in the wallet's lane, any payment during the hours of signing would consume its slot. Two open
drafts share a lane with probability 1/32768, and the second is then rejected as a conflict.
