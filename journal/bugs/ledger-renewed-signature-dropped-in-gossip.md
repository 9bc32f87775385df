# A copy with an outdated signature suppressed the renewed one in gossip

Found by an independent, model-run test of real nodes. A regression of [dropping pending gossip unverified](network-conflicts-cost-free-signature-checks.md).

**Symptom.** A payment that was signed again after a key rotation took 6 to 12.6 s instead of 2.5 s.

**Cause.** Peers that had not finalized the rotation dropped the renewed copy by its id, and later evicted the old one.

**Fix.** While a tentative block changes the sender's policy, a copy under other keys reaches admission, which replaces the outdated one.

**Rejected.** The verifier cannot read the tip's policy. A check of the final policy alone would miss a renewal by keys that both policies accept.

**Test.** `gossip_under_other_keys_is_retained_only_during_a_tentative_rotation`.

**Cost.** Until that block is final or discarded, the account's owner can again have duplicates verified without a charge.
