# Honest work below the weight floor lets a silent attacker stop finality

The project's own [analysis of the floor](../weight-floor.md) computed it. Open.

**Symptom.** A quarter of the work comes from 5,000 honest keys below the floor, and a quarter from the attacker. Rule W then gives the honest signers 63.4% of the table,
which is no quorum. Vacant weight is 5% of it.

**Cause.** Work without weight cannot sign. The honest signers have only twice the attacker's work, and vacant weight must keep the attacker below a third.

**Test.** `honest_signers_are_a_quorum_beside_a_silent_quarter_if_another_quarter_is_below_the_floor` is expected to fail. It runs rule W on a window of one epoch, without a network.

## Failed attempts

| Attempt | Result in the tests of rule W |
|---|---|
| A floor of 1/40,000 | A quorum with 5,000 keys, and again 63.4% with 12,500. Tables can exceed the limit of 10,000 signers, and stored boundaries become invalid |
| No vacant weight | No table is adopted. One miner with short-lived keys then freezes the table, and `short_lived_keys_neither_bloat_the_state_nor_displace_800_miners` fails |

No weighting of the keys above the floor helps: any third of their work can be the attacker's, so a quorum without it and the intersection of quorums exclude each other.
Drawing signers from the small keys by lot could help. It needs a new block version and a new signer bound, and was not tried.
