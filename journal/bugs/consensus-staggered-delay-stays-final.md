# Finality continued at a delay of 3 s if the nodes slowed down one after another

Found on real nodes by an independent, model-run test of the core.

**Symptom.** Every 30 s, one more of four nodes got a delay of 3 s. All then reported a delay of 1 s, beside round trips of 6 s, and a new transfer became final.

**Cause.** The delay monitor stored the delay of a sole late signer as a clock offset, and nothing checked that. Each signer was the sole late one in its turn.

**Fix.** Such an offset is only presumed. A round trip above `2Δ` [ends it](consensus-confirmed-offset-suspends-within-bound.md), and a node requests one while its timely quorum depends on presumed offsets.
It keeps signing meanwhile, so that a slow clock causes no stall.

**Tests.** `finality_is_withheld_if_the_nodes_exceed_the_delay_bound_one_after_another` fails without the fix. `a_quorum_that_needs_a_signer_with_a_slow_clock_is_never_suspended` covers the slow clock.

**Cost.** Those requests. A quorum that needs a late signer with round trips above `2Δ` is now suspended, also if that signer was late before it was needed.

**Remains.** A round trip within `2Δ` confirms the offset, so a node can count a delay [in one direction](history-k74-final-during-excess-delay.md) as timely. If its own
messages become slow later, only their recipients notice. It then reports `insufficient_signers` once those have stopped signing.
