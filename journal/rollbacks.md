# Rollbacks, unstored conflicts and old keys

Three faults had one cause: everything that a node knows is on one disk, and that disk can be behind.

| Fault | State from outside the disk | Code |
|---|---|---|
| A quorum returns to VM images or volume snapshots, or resumes on reports that hide final blocks | A client's last final block | `routes/finality_proofs.rs`, `sync/client_proofs.rs`, `last_final_block.rs` |
| A node withdraws outcomes on a conflict, and is killed before its blocked disk has stored that | A token in memory | `run_token.rs` |
| Keys that have left the signer window certify a rival of an old block | The window that the node has followed itself | `own_checkpoint.rs` |

## What no node can prevent

**Claim.** Let a set `Q` of signers, with the weight that finality needs, be returned to a state `S` that includes everything that
they can read: disks, `key-state`, memory and keys. If no message that depends on anything after `S` reaches them, no protocol is both live and safe.

**Argument.** Compare two executions.

- In A, the members of `Q` are paused at `S` for a time `t`, and then resume while all other nodes are unreachable. Nothing was lost.
  `Q` has the weight for finality, so a live protocol finalizes a new payment `p'`.
- In B, `Q` runs on from `S` and finalizes a payment `p` that conflicts with `p'`. After the time `t` it is returned to `S`, while all other nodes
  and every client that saw `p` are unreachable.

After the resumption, each member of `Q` has the same state, clocks and inputs in both, and its random numbers have the same distribution. So it
finalizes `p'` in B with the same probability as in A, and B has two histories. A rule that refuses after a long pause does not help: `t` can be shorter
than any timeout that an ordinary restart must survive, because `p` is final within seconds. Proof of work does not help either: `Q` mines at its usual rate in both.

A rule can only remove a premise.

| Premise removed | Cost | Chosen |
|---|---|---|
| Liveness: every start needs an operator's confirmation, or a report of every signer | One dead machine stops all restarts, and a memory snapshot has no start | No |
| `S` is everything: a monotonic counter in a TPM or a remote service | Hardware or a trusted third party. A virtual TPM returns with its VM | No |
| No later message arrives: one peer that saw `p` is reachable | None. Sync and the fork search do this | Already there |
| The same, with one client that saw `p` | One request per node, and a stored proof | **Yes** |

The second case is the report threshold. Restored nodes must resume while 40% of the weight is silent or restored, so they resume on reports of 60%.
A certificate has over 2/3, so the two sets share only over 26.6%. If that much is faulty and reports an old height, the honest reporters are exactly
those of an execution without the hidden blocks. The same comparison applies, and the same remedy.

An independent, model-run check of this argument found no flaw. `tests/assumptions/test_rollbacks.py` keeps the executions B. They fail for a new client, and pass for the one that saw the first payment.

## A client's last final block

A client keeps the finality proof of the highest block that it has seen final, and posts it to a node before it relies on that node.

| The node | Answers | And |
|---|---|---|
| Has reported the block | `contains` | Verifies no signature |
| Is below it | `behind` | Is `syncing`, and signs nothing, until it has that height. An engine that advances first gets `2Δ` for up to 24 heights. The proof is stored, so a restart changes nothing |
| Has another block | `conflict` | Halts, as on any rival certificate |
| Lacks the table of the proof's epoch | `unverifiable` | Changes nothing. The client still refuses it |

So that client never sees two histories, and its first request ends the second one at that node. A valid commit certificate is required, so a stranger cannot stop a node.
A faulty signer can post a certificate that only it has assembled. The engine gets that certificate too, and its honest signers hold the block, so the node goes on.

A followed recovery whose base is at or above the block ends that wait, because only the new signers can commit it.

What remains: the proof must be of an epoch that the node has reached, the client stores a proof without verifying it, and a client without a stored block sees nothing.
Sending a chain of epoch proofs would remove the first limit, but a client would have to keep every epoch's table.

## The run token

| Option | Problem |
|---|---|
| Withdraw outcomes only after the fsync | A node that knows a fork keeps answering `final` while its disk is blocked |
| Serve no outcome after any start until the node has caught up | A killed node would not serve its outcomes while a third of the weight is down, which it does today |
| Write the conflict to a second place, such as `/dev/shm` | Fails unsafely: a power loss or a new container erases the only trace |
| **Keep a token in `/dev/shm` while there is no conflict** | Fails safely. After a power loss the node answers 503 until it has caught up |

The node answers with an error, and not `pending`, because it does not know that anything was withdrawn. Halted nodes give no trusted reports, so it cannot catch up on theirs.

## The node's own checkpoint

The first idea was to ignore every conflict more than a signer window below the final block. That is unsafe for a joiner: a forged history of two windows
would become permanent at once, where the node used to halt on meeting the real one. So a boundary becomes the checkpoint only after the node has counted
`window_epochs` further epochs, at most one per `epoch_length` block intervals of its own uptime. It trails by one to two windows.

Two sides of a fork which stay apart for longer than that halt only on [fresh work](rival-histories.md). A node that has been away for over a window cannot tell the real
continuation from one by the keys of its last table, for the reason above: both are valid from its state. It waits for the vote bound if it has weight, and halts if it meets both.
