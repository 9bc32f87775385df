# With epochs of over 10,000 heights, a node that returns to pruning peers stays syncing (open)

**Found by** an independent, model-run test of the operator's tools, on real nodes with `epoch_length=14400`. The default of 3,600 is not affected.

**Cause.** A node installs a snapshot only if headers link it to its stored block. Sync serves headers only with a certificate, and a pruned epoch keeps only that of
its boundary. A response holds at most 10,000 pruned headers. `c5a38ba` had no such check, and could replace final blocks, which is worse.

**Considered, not built.** A limit that grows with the epoch lets any peer make a node read tens of megabytes per request. Requests for headers without a certificate
would fix it, but need a new wire version.

**Test.** `a_node_catches_up_with_peers_that_have_pruned_over_10000_heights_of_its_epoch`, an expected failure.

**Cost.** None, since nothing changed.
