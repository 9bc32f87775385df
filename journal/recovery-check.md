# An independent check of recovery, the upgrade and ledger time

A model that had written none of that code ran this check. It drove devnets of real processes with the operator's commands, on one shared
32-core VM with a load average of 25 to 800, in the development build. Most runs had `load --history` at 50 to 200 transfers/s, with double spends and retries. A script also recorded every node's
final hash four times a second, and compared about 60 of them per run with each node's blocks at the end. Each row is one or two runs. The script is not kept.

No run gave two histories or lost a final block unless an operator had made a false statement. One such statement was too easy to make, and a client could stop a recovery for good.

## Defects

| Defect | State |
|---|---|
| After `begin`, `status` hid a complete recovery that the node knew, and `approve` accepted a rival. Two returning signers of five finalized a second history on a connected network, and no node halted | Fixed. The node shows the certificate, and needs `begin --abandon HASH` to approve another. A plain refusal would let a minority's false confirmation block the majority for good |
| A client posted its last final block in the second between a node's following of a recovery and its first commit. The node could no longer use that certificate, and signed nothing below its height. The stall outlasted a restart | Fixed. A followed base at or above the block ends the wait |
| A restart kept a client's proof but lost its certificate, so the survivors stayed `syncing` and offered no proposal | Fixed. Sync passes the certificate to the engine again |
| The proof of a boundary required the height of its certificate, above the boundary. Found by reading | Fixed |
| Two epochs after a recovery, no node printed its hash, with which verifiers must compare | Fixed: `confirmed_recovery_hashes` |
| An empty node after two recoveries kept showing the first, which was already confirmed. Its engine had stayed below that base, and sync waited for the second | Fixed: `status` shows what sync waits for. Seen once in the fault suite; 12 attempts did not reproduce it. A test of sync now shows a cause: one proof covers both bases, so no block is stored until both are confirmed |
| `check-history` judged a partition after a recovery by the founding weights | Fixed: only the blocks below the first recovery are judged |
| A returned signer stayed `syncing` for 124 s after a restart, in 1 of 2 runs with epochs of 4 s | The probable cause is a request budget that it had spent with under 1/1,000 of the weight, and kept after gaining more. That debt now shrinks, and [any signer can pay with a vote](bugs/histories-quick-restarts-exhaust-report-budget.md). 24 further restarts did not reproduce it |
| `approve` of a recovery that the node followed over two epochs ago fails with "knows no proposal" | Fixed: the chain state keeps every hash |

## Recovery

Times run from the last approval to three new final blocks on every survivor.

| Promise or attempt | Result |
|---|---|
| 4 of 10 nodes killed, 2 of them erased | 5.2 and 5.3 s. A pending payment settled. Receipts from after it need the confirmation. All four returned with one `approve` |
| 8 of 20 killed; 1 of 2; 2 of 5 after a stall of 130 s | 6.3, 4.2 and 4.8 s |
| 6 of 8 from disks of three epochs before; 3 of 4 from empty disks | 5.1 and 5.2 s; 4.5 s. No final block lost |
| `one-block` and `k51`, to the first final block | 34 and 43 s |
| Python SDK, 3 of 4 from old disks | A follower got all 8 payments once and in order, a retry had its first id, and all receipts verified |
| Partitions of 50/50 and 64/36, `begin` and `approve` on both sides | Both refused. After the heal, `abort` or a recovery of all resumed finality |
| Partitions of 70/30 and 67/33, then two approvers restored beside the minority | Only the majority recovered. The restored side finalized nothing |
| A 25% `equivocate` attacker, with a partition of 50/25 | Neither side recovered. After the heal, 75% did in 5.4 s |
| Survivors killed after each step; three recoveries in a row with epochs of 8, one at a boundary | 4.2 to 5.5 s. Lost nodes followed all of them |
| The last approval is cut off, and the others recover again with `--restart` | One final history. If the first proposal was a confirmed one, the node that had followed it halts when it approves the second, and needs an empty directory |
| 3 of 4 survivors restored from before the recovery; a survivor without its newest log segments | Both pass the recovery without a command. The former then needed a second one |
| Returning nodes and a joiner, up to 10 epochs later, also with pruning peers | One `approve` each. A checkpoint above the recovery does not replace it |

## Upgrade, time and parameters

| Promise | Result |
|---|---|
| Pause after the third of four nodes, with three kills in between | 7.7 s from `9d47542`, 7.2 s from `c5a38ba`, 13.9 and 14.5 s from `9b2e6f3` |
| Data of the old release | Old receipts verify, and statement rows are equal but for the new column `payment_id`. For the two later releases, a closed period kept its height, and a repeated key did not pay again |
| A successor of `9d47542` | Resumed in 5.2 s. Its retired directories serve balances, statements and receipts, and give no report after `begin` |
| Clocks a day fast or slow on 40%, slow on 60%, corrected, and a joiner | All 35 closed periods kept their heights on every node, and match the blocks' timestamps. With 60% slow, the ledger time stands still |
| Two changes of the reference hash rate at 200 transfers/s | The longest gap between final blocks was 0.8 s. A node with an empty disk had the same rate |

This release's `load` cannot read the answers of `9b2e6f3`, so that history covers only the upgraded nodes. All its 7,000 transfers settled, and the checker reported only the
risks that the old answers lack. In the other run, the `load` of `9b2e6f3` left 4,589 of 7,149 pending after the upgrade. The cause was not examined; the changelog requires upgraded clients.

## Replaced tests

| Tests | Verdict |
|---|---|
| Damaged logs: refusal became repair | As strict. The mutation test accepts an untrusted prefix, but 146 of its 151 opened stores were trusted and complete |
| `running_nodes_relay_the_commits_that_a_joiner_needs` | Passed with that relay removed. It now runs at three quarters of the reference rate, and fails without the relay |
| `a_joiner_of_an_old_network_…` | Accepted any rate down to the chain's, which is the fault that it covers. It now requires the checkpoint's |
| The observer's reference rate | Waits 520 s instead of 150 s, because the rule has changed |
| A restored node after a departure | Narrower: the remedy now precedes the restore. Afterwards it takes a recovery |
| `every_attack_acts_and_keeps_the_p99_under_15_seconds` | As strict: same seed, load and limit, and no transfer may stay pending |
| Guards and shared lanes | The same assertions, on blocks of version 3 |
| Retired nodes | Narrower: one test on processes replaces four, and none has a restored retired node catch up |

## A second check

Another model, which had written none of the recovery, the key handover or the snapshot fetch, read them and ran real processes on the same shared machine, with a load average of 25 to 190.

### Defects

| Defect | State |
|---|---|
| A receipt verified at a `signer_risk` of 1 | [Fixed](receipts-and-offers.md#a-receipt-whose-risk-has-no-bound) |
| A volume that was mounted under a running node received a manifest of the payment index in 4 of 4 runs, and in another run a checkpoint of the state. Only the store checked for the mount, and only the store was tested | Fixed. The other writers use `/proc/self/fd/N`. A check before each write would have left a race, and cannot reach into the state's library |
| Deleting the inferred retirement let a key that `c5a38ba` had retired sign from an empty directory, also after it had run on the successor with `9d47542`, which prevented that | Fixed. That start fails, and names the record to delete if the successor is another network's. Inferring the retirement again would [retire live keys](bugs/retire-same-name-successor-retires-live-key.md) silently |
| A retired node that fetches blocks above its final one refuses balances, and `successor create` no longer exists to end that | Open. `9d47542` still does it before the upgrade (one run). Reporting stored blocks final at a start would bypass rule F, and was rejected |

### What the manual called assumptions

| Failure | Can a node prevent it? | Now |
|---|---|---|
| A quorum returns to images or old machines; over 26.6% hide blocks from restored nodes | No. The [pairs of executions](rollbacks.md#what-no-node-can-prevent) hold. Up to `f`, the reports include an honest signer | Disk, Share |
| A kill before the conflict is stored | Yes, by the run token | Fixed earlier |
| A stolen key hands its weight on | No: the owner's handover has the same bytes. A second, offline key would only move the assumption, and the thief could still sign | Keys |
| Keys of a past epoch mislead a node without a checkpoint | No: both histories are valid from its state, and a finished one can be replayed at any speed. Only votes on its own anchor tell them apart, which its first final block awaits | Keys |
| A third of the hash rate in several keys | No: several honest miners send the same messages, so a figure that showed it would always be 1 | Share |
| A silent quarter beside miners that are down or below the floor | [Not the stop](outage-weight.md#no-rule-prevents-the-stop). The rules against the halt, and [against the floor](weight-floor.md), have their costs there | Presence |
| A restored node after a quarter of the miners has left | No: within Share, the attacker may then hold a third, and hide blocks. A proposal before the restore, or a recovery after it, resumes the node | Presence |
| A day that `c5a38ba` closed under wrong clocks | No: that release closed one period at two heights | Clock |
| A node without weight waits for no vote bound | Yes, at [a cost to every observer](bugs/k75-large-and-small-signers-skip-vote-bound.md#failed-attempts). It violates no assumption | A stated limit, which `nilvara status` prints |
| Restored nodes wait beside an honest key with over 26.6% | Yes, by trusting Share. But one faulty key of that size could then reverse final blocks. A recovery resumes them | Known issue |
| An upgrade from copies waits for every signer | Only by counting old backups too. Running the old release on the copies ends it: three of four then upgraded in 8.3 s | Known issue |
| A key that retired in a log which no later release has opened | No: no other file has changed | Known issue |
| A node that retired on a copy refuses balances | Only by serving those of an old backup too | Known issue |

### Attempts at two histories

Release build `b89b1c64`, one run each, at a load average of 270 to 760. The development build had given the same results. A script compared every node's final hash five times a second, and about 430 of them per run with the nodes' blocks.
Each run had a load of 100 transfers/s with double spends, whose history passed its check. The script is not kept.

| Attempt | Result |
|---|---|
| Three of four nodes replace their keys while the fourth is cut off. Two then return beside it: from backups before and after the handover, from empty directories, and from ones marked for a new key, in eight combinations with the old and new keys | All stayed `syncing` and untrusted, and `recovery begin` gave no proposal. The originals then resumed. Half of that load stayed pending, because it ended during the outage |
| Five nodes replace their keys, and split 3:2 at the boundary that moves the weight. Both sides begin a recovery | Both refused without the confirmation. The three resumed 4.8 s after theirs |
| A survivor's old key and backup return beside the two lost nodes | Nothing became final |
| Lost nodes without their snapshots fetch one after the recovery | They did not pass it until their operators had confirmed it |
| Three of five nodes return from backups without snapshots, and fetch one from a stale peer | They stayed untrusted, also after a second start |
| Trusted disks without snapshots start beside that peer, or are killed three times in the first 1.2 s | They stayed trusted, and lost no block |
| Both sides of a partition confirm falsely. A node of the smaller side then loses its snapshots, and meets the larger | Two histories, as documented. The node installed no snapshot of the other side, kept its blocks, and logged the rival recovery |

### The upgrade

Four nodes were upgraded one by one, with a kill of the second just after its first start. The pause runs from the third node's start to a new final block on all three, with no load. Three runs each of `b89b1c64`.

| From | Pause (s) |
|---|---|
| `9b2e6f3` | 12.1, 12.3, 10.5 |
| `c5a38ba` | 6.6, 5.6, 5.7 |
| `9d47542` | 6.5, 6.2, 7.3 |

In every run, all old block hashes, balances and statement rows were equal. Old receipts verified from the genesis and from an old checkpoint, with their old risk. A transaction file, a payment file, an offer, and from the two later releases
a draft and keyed transfers, paid nothing again: also without the client's state, and through a node with an empty disk.

In five more runs per release, four of them with the development build, each node was killed eight times between 6 ms and 4.5 s after a start. All disks stayed trusted, and three nodes resumed in 5.3 to 7.4 s.
Successors of `c5a38ba` and `9d47542` resumed in 5.0 to 6.7 s.
