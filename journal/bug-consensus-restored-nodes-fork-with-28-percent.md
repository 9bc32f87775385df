# A key with 28% reversed a payment through restored nodes

Found on real nodes by an independent, model-run test of the core. Partly fixed.

**Symptom.** A founder with 32.8% stopped in epoch 0. A key with 28% then grew to 34.4%, and a payment was final at a `signer_risk` of 7.9e-31. The other 39% lost
their disks. That key reported a height of epoch 0, the empty nodes resumed on 60.8%, and the same funds were spent again.

**Cause.** Rule R2 counted a reporting key as faulty only from a third on, in the table of the reported height. The faulty reporter selects that height, and so a table
in which it has less.

**Fix.** The largest reporter counts at any share, so the others must have over a third in whichever table is selected. They then include a signer of every certificate
of that epoch, and every later block depends on one of those.

**Tests.** `one_key_with_28_percent_hides_no_final_block_from_restored_nodes` fails without the fix. `two_keys_within_attacker_share_hide_no_final_block_from_restored_nodes`
covers the attacker that `signer_risk` assumes.

**Cost.** With reports of 60% to 67%, of which an honest key has over 26.6%, restored nodes can need further reports or a successor. A single restore while all others report
is unaffected (computed).

## What remains

Both cases need an attacker above `attacker_share`, and have a test that is expected to fail.

| Case | Attempt | Result |
|---|---|---|
| Over 26.6% in several keys | Count the two largest reporters, or require two thirds | Rejected on paper. Four of six equal nodes could no longer restore the other two, which the fault suite requires. Keys cost nothing, and their stale reports equal those of honest nodes that stopped together |
| One key, if the restored node has 33% to 40% in the selected table. Its excess over a third is subtracted, which covers the final blocks of that epoch but not those of later ones | No subtraction | In simulated engines it stops the attack. But the largest of three nearly equal signers then never resumes after a restore, and three tests fail. The attack's test and `a_restored_node_does_not_count_its_own_third_as_faulty_reports` have the same shares |

A `signer_risk` of 1 beside a key with a third, as in `c5a38ba`, was rejected on paper. The attacker avoids it by dividing its keys, while three honest signers could never meet a `max_risk`.
