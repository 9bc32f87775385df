# `cancel` missed an earlier attempt on pruned nodes, and exceeded its timeout

Found by an independent, model-run test of the [previous fix](clients-cancel-ignores-attempt-below-from-height.md), the timeout on real processes.

**Symptom.** A key paid, and its repetition with `from_height` was rejected. `cancel` of the repetition exited with 0 if the nodes had pruned a slot before it.
Beside an unreachable node, `--timeout 8s` took 20 s. A test written for this fix showed the same result on an archive node, with the payment 16 slots earlier.

**Cause.** The search took the target's `read_height` and the 15 slots before it as all that its signer could have missed. A signer with `from_height` has not read the older
slots, and a pruned node forces that option. Only the search for rows had a deadline, and the wait for the target started the timeout again.

**Fix.** The lane search ignores `read_height`, and reads the whole lane for a target with a nonce. A pruned slot makes the result unknown. The waits and both searches share
[one deadline](pay-cancel-exceeds-timeout.md). Python also shortens a request to a silent node near that deadline.

**Tried.** On paper, reading every stored slot and trusting `read_height` only for the pruned ones. The payment can be in exactly those.

**Tests.** `cancellation_does_not_deny_a_pruned_attempt_below_the_read_height_of_its_target`, `cancellation_reports_an_attempt_at_the_start_of_a_long_lane` and
`search_for_other_attempts_ends_at_the_timeout_beside_an_unreachable_node`, and their counterparts in `test_history.py`. They replace
`cancellation_needs_no_history_below_the_read_height_of_its_target`, which demanded success without proof.

**Cost.** With only pruned nodes, `cancel` of a keyed payment or a row [usually ends as unknown](clients-cancel-unknown-on-pruned-nodes.md) again. The cancellation itself
takes effect, and the error says so. A keyed target costs one reading of its lane, as its payment did.
