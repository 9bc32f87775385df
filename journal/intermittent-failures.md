# Intermittent test failures

All figures are from real processes of the test build, on one 32-core VM that other work kept at a load average of 50 to 650.
Each test binary was copied and run in a loop, several copies at once. Most failures were faults of the node.

## Transfers from a partition

The devnet test sends a workload during a partition and again after the heal, and counted 8 final transfers instead of 9 in 13 of 24 runs.
The first guesses were a lost or a wrongly rejected transfer. In 16 scripted runs that continued afterwards, none was: in 6, one was
included 1 to 3 heights after the last transfer of the later workload.

Links close after 8 s of silence, so the other side never receives a transaction from the partition. It waited for a leader of its own
side, or for its origin to gossip it again, which needed 5 to 10 s of undisturbed finality ([overload](overload.md)).

| Option | Result |
|---|---|
| Announce the mempool to each new peer | Not built. Any peer could request that traffic by reconnecting |
| Gossip again while finality is withheld | Not built. That adds load to an overloaded network |
| Gossip again once when a quorum of signers returns, within the existing limits (chosen) | See below |

| Four nodes, 20 s partition, six heals each: seconds from the heal to final | Before | After |
|---|---|---|
| Transfer of one isolated node | 6.8 to 9.1 | 4.0 to 5.2 |
| The later transfer of two halves | 5.8 to 8.9 | 4.6 to 6.1 |

The test was wrong too, because nothing orders different lanes. It now waits for the count on every node.

## The end of `syncing`

The fault suite's history check found nodes with replaced disks that answered from height 0 or 17 without `syncing`, in 3 of 5 runs of the suite. The engine
published its status when it finalized, and clients see a block only after the fsync and the ledger. The node now extends `syncing` until then.
Comparing the two heights in each request would have reported `syncing` briefly at every block.

## The block of an installed snapshot

The log holds it without transactions, and hid the complete copy that was fetched later. The test compared heights 1 to 40, and the
snapshot was among them only on a slow machine. It now compares all heights.

## A halt before its fsync

Once, a node that was killed just after it had answered `halted` restarted without the evidence. Reporting the halt only after the fsync
would prevent that, but the node would answer `final` for longer, and without limit on a stalled disk. So the order stays, the node
logs when the evidence is stored, and the test waits for that.

## Locks and `fork`

A child holds every descriptor of its parent until `exec`, so closing a lock file did not release the lock while another thread
started a process. A data directory is now unlocked explicitly.

## The equivocating process

With 48% of the weight and a partition, one side stalled or halted within 60 s in 3 of 6 runs. The guess was that the attacker's own
engine had halted. It does halt, but signing never depended on that. The attacker signed only in its own epoch. By reading, it could also miss
prepares from before it connected, and reveal the fork through the candidate in its summaries and through its sync answers. All four were
changed together.

## Extracts of served accounts

`the_history_of_served_accounts_needs_no_archive` failed in 14 of 60 runs, although it already waited for as many extracts as packs. That count is also reached while the last extract is missing and another is being replaced.
It now waits for equal height ranges, and passed 120 of 120.

## Deleted payment indexes

A test deleted the index of four running nodes, and expected `history_unavailable`. A node notices that within 500 ms, so the first could fetch the right answer from a peer that had not yet. The test now waits until all have.
