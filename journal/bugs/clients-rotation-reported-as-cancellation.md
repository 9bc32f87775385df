# In a full ledger, `key rotate` made `pay` report rows as cancelled

**Found by** an independent, model-run test of clients' histories, on real nodes. The first fix in
`clients-concurrent-key-rotation-restores-old-key.md` caused it.

**Cause.** The policy change took the account's highest lane, which was a shared one. Clients read a transaction without transfers there as a cancellation.

**Fix.** `policy_lane` is never a shared lane.

**Test.** `policy_lane_changes_only_once_the_previous_one_cannot_be_opened`.

**Cost.** Such an account changes its policy in lane 0, where the change can conflict with a transfer.
