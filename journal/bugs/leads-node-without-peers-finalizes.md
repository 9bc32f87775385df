# A node without peers reported further blocks final

Found on real nodes by an independent, model-run test of suspected bugs.

- **Cause:** Rule F4 ignored the peer count.
- **Fix:** Such a node reports `insufficient_signers` and finalizes nothing, unless its key is a quorum.
- **Cost:** None.
- **Test:** `a_node_without_peers_finalizes_nothing`.
