# An offer of version 1 could take its taker's policy slot

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** Accepting it ended a signed policy change.

**Cause.** The lane had only a lower bound.

**Fix.** The policy lane is refused.

**Test.** `a_plain_offer_cannot_name_the_takers_policy_lane`.

- **Cost.** None known.
