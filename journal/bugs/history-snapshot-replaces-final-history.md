# A node replaced its final history with a snapshot of another one

Found by an independent, model-run test of real nodes. After a fork, a node met peers that had pruned all of its heights. It installed
their snapshot without a halt, and then reported a payment as final whose recipient had nothing.

**Cause.** A certificate names only the boundary that opens its epoch. Nothing linked the blocks above the node's last boundary to the
snapshot, and the peers no longer had the data to do so.

**Fix.** Pruning keeps the headers (`epochs/headers/`), and a node serves proofs of pruned heights from them, with the existing request. Before
it downloads a snapshot, a node verifies the headers from its stored block to the snapshot or to the next boundary. Another parent is a
conflict, so the node halts. Without the headers it does not install the snapshot. The store checks once more that its last block is one
of the verified ancestors. If a peer lacks the common height, the survey compares the last boundary instead.

Rejected: comparing the snapshot's rows with the final state before the write, which misses a fork that created no row. Keeping only
hashes would let a peer claim agreement, and gives no evidence for a halt.

The fork search does treat a missing hash as agreement, but that only moves it to a later differing height. `find_conflict` then dates
the conflict to the start of the epoch (`a_fork_in_pruned_history_is_dated_to_the_start_of_its_epoch`).

**Tests.** `a_snapshot_of_another_history_is_a_conflict`,
`a_snapshot_is_installed_only_if_headers_or_a_boundary_link_it_to_the_stored_block`,
`a_different_boundary_is_a_conflict_although_the_peer_lacks_the_common_height`.

**Cost.** A pruning node keeps about 200 bytes per height, at most 1.7 GB (computed). A returning node fetches up to one epoch of headers.
If no peer has them, because all pruned them with `c5a38ba` or joined later, it stays `syncing` until it meets one or is started with an
empty directory.

**Remains.** A gap that `c5a38ba` left between two histories is not examined afterwards.

`tests/scenarios/test_fork_evidence.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.
