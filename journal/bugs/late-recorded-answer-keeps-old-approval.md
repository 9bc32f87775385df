# Approving the current fee no longer withdrew a mistaken approval

- **Found by** an independent, model-run test of the fix for [repeated approvals](leads-repeated-approval-postpones-fee.md), which had caused it. The chain recorded a tenfold fee.
- **Cause.** The command returned early for a recorded change, whatever the node had approved before.
- **Fix.** It returns early only if the node has no open approval of those parameters.
- **Cost.** No change of a format. It was not timed.
- **Test.** `test_approval_of_the_current_value_replaces_an_open_approval`.
