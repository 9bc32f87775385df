# A repeated announcement stopped where the tree was broken

Suspected by an independent, model-run review, and shown in the protocol's simulation, not on real nodes. A node passed on a repeated announcement only
from its parent in the origin's tree. After links had changed, the nodes behind it did not get the transaction again until the origin sent a new one.

A node passes on the announcement of any peer if it has not handled the item for 20 s, which is far above any delay. Doing so only at nodes without a parent
failed the test, because the origin's new neighbors still had their old parents.
Test: `a_repeated_announcement_spreads_although_the_tree_is_broken`. Any peer can cause one round of announcements per pending transaction every 20 s.

The review also found that a renewed cache entry kept the slots of peers that had left, so that a later peer in such a slot could be blamed for it. A renewal
clears them. That change has no test.

**Cost.** Not measured.
