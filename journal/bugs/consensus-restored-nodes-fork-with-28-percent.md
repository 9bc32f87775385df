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
| One key, if the restored node has 33% to 40% in the selected table. Its excess over a third is subtracted, which leaves the final blocks of later epochs uncovered. If a founder has a third, so are those of the same epoch | No subtraction | In simulated engines it stops the attack. But the largest of three nearly equal signers then never resumes after a restore, and three tests fail. The attack's test and `a_restored_node_does_not_count_its_own_third_as_faulty_reports` have the same shares |
| The same, within one epoch | While the largest key has 33% to 40%, finality needs a third beside it, even if a founder has a third | In simulated engines with 37.5%, 31.25% and 31.25%, it stops the attack within the epoch. The attack still succeeds after four epochs, when the weights have shifted. Rejected: it only postpones the attack, and three such honest founders lose finality whenever one is down |

A `signer_risk` of 1 beside a key with a third, as in `c5a38ba`, was rejected on paper. The attacker avoids it by dividing its keys, while three honest signers could never meet a `max_risk`.

## The subtraction does not cover its own epoch

The first argument for the subtraction was that finality needs as much more. That is false if a founder has a third, because rule F1 then keeps the threshold at two thirds.
An independent, model-run test of restarts showed it on real nodes, also of `c5a38ba`. Of founders with 38%, 31% and 31%, the last was down while a payment became final.
The first lost its disk, the second reported an old height, and the funds were spent again in epoch 0.
`one_key_below_a_third_hides_no_final_block_of_the_same_epoch_from_a_restored_founder` is expected to fail.

No rule both tolerates one faulty key below a third and restores the largest of three signers. Let `R` have over a third, and `F` and `H` under a third each.

1. All are honest, and stop at height `h`. `R` loses its disk.
2. `H` stops at `h`, and `R` and `F` finalize further blocks. `R` loses its disk, and `F` starts from its state at `h`.

`R` and `H` have the same disks and receive the same messages in both runs. If `R` resumes in the first, it reverses final blocks in the second. A finality threshold excludes
the second run only if `R` and `F` never finalize without `H`, even after its weight has aged out. Then no such miner could ever leave.

`F` is above `attacker_share` in these runs. Up to `f`, the reports always exceed a third plus the faulty reporters' weight, whatever is subtracted.
