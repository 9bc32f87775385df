# Independent check of the promises

The history checker sees only the load generator's transfers. Exchanges, receipts, `pay`, statements and event streams
had never run while nodes failed. `scripts/check_promises.py` covers them. It was written from the user documents and the
Python SDK, without reading the node.

## The promises

Cases are those of the two runs at b610b25, without and with an attacker.

| Promise | Check | Cases |
|---|---|---|
| A final transfer is never reversed or reordered | `never_reversed` | 4,268; 5,045 |
| No two final transfers spend the same slot or balance, and all balances replay | `no_double_spend` | 5,916; 6,986 |
| Honest nodes share one final prefix | `one_final_prefix` | 8,876; 10,129 |
| What a node reported final survives its restart, also without peers | `survives_restart` | 10; 10 |
| Nodes say pending, with a reason, in a partition or an excess delay | `finality_withheld` | 1,048; 1,108 |
| Every outcome states a risk within the bound, or within a stricter `max_risk` | `risk` | 4,448; 5,257 |
| A resend, or a killed and repeated `transfer`, settles once | `idempotent_resend` | 1,801; 2,121 |
| `transfer` never says "not paid" for a transaction that can settle | `exit_codes` | 267; 322 |
| An event stream neither skips nor repeats across nodes | `event_streams` | 9,108; 10,784 |
| An exchange settles both legs or neither, and not after its expiry | `atomic_exchange` | 409; 481 |
| A receipt verifies offline from the genesis or a checkpoint, with the CLI and Python | `receipts` | 189; 225 |
| Any altered field of a receipt fails in both | `altered_receipts` | 699; 654 |
| `pay` pays a row once, over killed, concurrent and overlapping runs | `pay_once` | 13,545; 15,953 |
| A statement reconciles with the blocks | `statements` | 45; 53 |
| Bad input, such as a replayed offer, gets a 4xx status and a message | `bad_input` | 27; 27 |
| Key files have mode 600, others are refused, and the API listens on loopback | `safe_defaults` | 24; 25 |
| Finality resumes within 60 s, and every client operation ends | `liveness` | 337; 394 |
| The background load passes `check-history` | `load_history` | 308,436; 356,840 transactions |

The changes since release 36ba8d4, and the operator's procedures, had no check on several nodes under load. They have
their own schedule, `--schedule maintenance`, so that the first one keeps its workload and timing.

| Promise | Check | Cases | On the binary and SDK of 36ba8d4 |
|---|---|---|---|
| Identical `transfer` commands on both sides of a partition, and a resumed one, report success once per settled payment | `reported_transfers` | 2 | **Fails**: two successes for one payment; nothing to resume |
| `pay` does not pay a row whose transfer is pending | `pay_once` | 2 | **Fails**: paid twice |
| An interrupted `transfer`, a partitioned `pay` and an `exchange accept` without a node exit with 3 | `unknown_outcomes` | 3 | **Fails** in all three |
| One address gets at most 768 streams, and another is still served | `client_limit` | 2 | **Fails** |
| A node restored from a backup says `syncing` until it has caught up, then agrees and signs | `restore` | 50 | Passes |
| Without old blocks, look-ups, `pay`, statements, receipts and followers fail instead of answering in part | `missing_history` | 5 | Passes |
| An upgrade of all nodes loses nothing final, finality resumes, and an old client still pays | `upgrade`, `liveness`, `load_history` | 8 nodes; 60,007 transactions | Not applicable |

In every run, each check must also detect a violation that is injected into a copy of the record. For all but the four
that fail on the release, that is the only evidence that they can fail.

Not covered by these two: power loss, successor networks, HTTPS, a wrong `consensus.checkpoint`, the refusal of large submissions under
congestion, vacant signer weight, the Rust SDK other than through the CLI, and whether a stated risk is true.
`missing_history` uses a node that has joined from a snapshot; only the fault suite deletes segments. The upgrade happens
before the first epoch boundary is final. A client that runs every 6 s on eight nodes finds only frequent races.

## Runs

Real processes on loopback, with eight honest nodes, on a shared 32-core AMD EPYC VM. The [runs at b610b25](#runs-at-b610b25) follow below.

| Build | Options | Result | Longest recovery |
|---|---|---|---|
| Development | `--rate 300` | 18 of 18 checks | 20 s |
| Development | `--rate 300 --attack equivocate` | **`finality_withheld` failed**, in 48 cases | 20 s |
| 797f970 | `--seed 2` | 18 of 18 | 20 s |
| 797f970 | `--seed 2 --attack equivocate` | 18 of 18, with two warnings of `check-history` | 18 s |

**The failure was a wrong test.** Two nodes on the minority side of a partition reported new transfers final. The
attacker reaches both sides. It relays no consensus message, but it answers sync requests, and node 6 logged that it
synchronized the majority's certified blocks. All hashes agreed. The script now pauses the attacker for that partition and
keeps the assertion. It then repeats the partition with the attacker running, where all other checks apply. Both
warnings belong to that second partition.

The fault suite passed all 15 scenarios at the same commit, each in its only run.

Two small findings, both fixed since:

- A repeated `exchange accept` that reaches no node exits with 1, although the exchange may have settled. `transfer`
  exits with 3 there. Repeating it is safe.
- `withheld_reason` can be `awaiting_block` or `awaiting_certificate`, which the API page lists only for transactions.

## Review of three changed tests

A replacement must be as strict as its original. The figures are simulated.

**The stall limit (6315465) was weaker.** It went from 50 s to 45 s of a 60 s fault, for both cases. Over 20 seeds, the
stall is 59.9 to 61.3 s in the partition and 49.2 to 60.3 s under a 5 s delay. The original was wrong only for the delay:
a block that is confirmed at the start needs two signature rounds of over 5 s each. The limits are now 59 s and 49 s. The
second is 1 s below the original, but the promise itself is asserted more strictly: 64 s of transfers must be pending,
instead of 60 s.

**The delay mode (6315465) hid a bug in an attacker.** The test shows that a 55% `private-fork` reverts confirmations,
and is the control for "25% reverts none" under chosen delays. It had been moved to ordinary delays. With chosen delays,
the attacker released its fork before any honest node had confirmed the payment.

| Release after the attacker's own confirmation | Seeds of 10 with a revert |
|---|---|
| `Δ`, as before | 1 |
| `Δ` + 0.1 s, or 0.25 s | 3 |
| `Δ` + 0.5 s, or 1 s | 5 |
| `2Δ`, kept | 8 |

Over 30 seeds, reverts rose from 9 to 20 seeds with chosen delays, and from 13 to 14 with ordinary ones. The original test
is restored. Its ordinary variant failed on its two seeds after the fix and was removed; `attacks.rs` has a test with
ordinary delays. Both still depend on their seeds. At 25%, four runs had identical transcripts before and after.

**The restart without peers (3ba5965) is as strict.** It compares the same blocks and balances, now read with
`allow_stale`, and also asserts that the default query is refused while the node is syncing.

## The simulator's exclusions

`reverted_confirmation_count` leaves out three cases. `conflict_count`, which is the promise to users, leaves out none.

| Exclusion | Judgment |
|---|---|
| A certificate overrules the confirmation | Justified: the theorem excludes a change of root. Counted separately |
| The fork's parent predates the end of a fault | Justified: the delay bound must hold from the parent's creation. Counted separately |
| The 10 s after a fault, and every fork older than any node's crash | Wider than the assumptions require. `docs/simulator.md` disclosed only a part, and now states all of it |

The campaign script sets no limit on the two separate counts, so read them beside the count of outweighed blocks.

## A bug found after the check

A CI run failed in `check_concurrent_identical_transfers`: two `transfer` commands returned the same id, so one payment
settled and both reported success. By reading, a node that has just started refuses account queries as `syncing`, but
accepted submissions. The second command could not see the first one's pending sequence number there, and gossip had not
yet reached the other nodes. The node now refuses both under the same condition, which the peerless restart test asserts.

Two identical payments can still become one if the second command cannot reach any node that holds the first. Distinct
references turn that case into a reported conflict. The nonce of transaction version 2 has since closed it.

After that fix (14282b5), its author reran the unchanged checks, once each: the script without an attacker passed 18 of
18, and the fault suite 15 of 15 on 32 nodes at 4,000 transfers/s with seed 2.

## Runs at b610b25

The check was repeated after the last change of the consensus rules, by someone who wrote none of the node. All runs use
`--seed 2` and 1,000 transfers/s, beside the fault suite and simulations. These are all runs, those that developed the new
schedule included.

| Build | Options | Result | Longest recovery |
|---|---|---|---|
| f6ab653 | `maintenance` | 10 of 10 | 10 s |
| 36ba8d4 | `maintenance`, as a control | 4 of 10 fail, as expected | 14 s |
| f6ab653 | `maintenance`, upgrade from 36ba8d4 | **No recovery after the upgrade** (1) | |
| b610b25 | The same | 11 of 11, with too little evidence (2) | 28 s |
| b610b25 | The same | 11 of 11 | 29 s, after the upgrade |
| b610b25 | `faults` | **Aborted at the second fault** (3) | |
| b610b25 | `faults` | 18 of 18 | 16 s |
| b610b25 | `faults`, `--attack equivocate` | 18 of 18, with the two warnings of the partition with a running attacker | 15 s |

None of the three was a defect of the node.

1. The script replaced the nodes but not the devnet process, whose proxy parses the preamble and refuses wire version 2.
   The nodes had no peers, and correctly stayed `syncing`. The script now resumes the devnet with the new binary.
2. That fix deleted `devnet.json`, so the nodes got new ports and the old load never reached them. Its history passed with
   `no evidence` for `survives_restart`. The script now keeps the file, and raises an error if a URL changes.
3. The script ran as a background job, and the two nodes under SIGSTOP got SIGHUP when its shell exited. A stopped `sleep`
   does the same. The script could then not read the final ledger, so the checks that compare with it failed. The repeat
   ran unchanged in the foreground.

The fault suite passed [15 of 15](../docs/fault-testing.md#results) on 32 nodes at 4,000 transfers/s. A first start of
`old-disk` was stopped before its fault, because the machine was 85% busy. Against 797f970, one run each, recovery rose from
11.1 to 16.7 s in `partition-minority` and from 10.6 to 15.7 s in `partition-flapping`. The p99 rose by about 7 s in
`partition-one-way`, `partition-flapping` and `delay`. The machine's load differed, and the cause was not traced.

While every node was down or `syncing`, the load generator of 36ba8d4 resent about 200,000 transactions per second, and
one such run left 2.5 GB of files. The current generator was not measured.

## After the last rule change

db29947 changed the height limit, so both checks ran again on it, once each and unchanged. The promise check passed 18 of
18. The fault suite passed 15 of 15 with seed 3. `partition-minority` again took 16 s to recover, and
`partition-flapping` 9 s.

## After the tie-break changes

A model that had written none of the code ran the script once at 472691e, with `--attack equivocate`. All 18 checks passed, on 365,218
transactions and 1,778 decided double spends. Recovery took 9 to 14 s after each fault. The history had the two known warnings for `partition 6-7`.

## Block version 3

A model that had written none of the code read the ledger's rules, the engine, the store's disk identity, sync, the upgrade and both
clients' idempotency, and then ran the checks. It wrote the first fix below, which nobody else has reviewed.

| Finding | Evidence | Result |
|---|---|---|
| Backups from before the upgrade start a [second final history](upgrade.md#the-agreement) | Four real nodes | Fixed, unless the file beside the key is lost too |
| A halted engine ignored a later, lower conflict, and kept answering `final` there | Reading | Fixed |
| A running `pay` signs the rows of a cancelled transaction again | Reading | Documented |

The script now leaves five checks of the nodes to `check-history`, and adds issued currencies and cancellations. These are all of the
check's runs, with debug builds. The longest recovery was 8 s.

| Build | Options | Checks | Transactions |
|---|---|---|---|
| Development | `--rate 300 --attack equivocate` | 18 of 18 | 89,473 |
| Development | `--rate 300`, `maintenance`, upgrade from 9b2e6f3 | 12 of 12 | 30,850 |
| 674d702 | `--rate 300 --seed 2` | 18 of 18 | 75,894 |
| 674d702 | The same, `maintenance`, upgrade | 12 of 12 | Not noted |
| 674d702 | `--seed 3 --attack equivocate` | 18 of 18 | 280,466 |
| 674d702 | `--seed 3`, `maintenance`, upgrade | 12 of 12 | 103,837 |

One-off scripts checked the rest on the same code, once each. The first two networks were founded with `key generate`, `genesis` and
hand-written configurations, as in `docs/operations.md` but without systemd.

| Network | Promises that held |
|---|---|
| Eight founders at 300 transfers/s: two killed, then one restored and one empty disk; 3 Mbit/s per node for 13 s; six restored disks; a restart of all with three restored | Six restored disks stay `syncing` and refuse balances. Malformed files and invalid recipients are refused, and other spellings pay once. A repeat after exit code 3 pays once. Each of 112 wrong digits of an id, and a foreign cursor, is an error. A closed statement does not change. Issue, audit, key rotation, 2 of 3, look-up by reference, missing signers |
| Four founders, with short epochs | An offer is withdrawn. Two keys are handed over at once. 102 NIL create 25,250 accounts. A node survives two corrupt snapshots, a full pipe, and 2,000 connections with 1,024 descriptors |
| A devnet of 9b2e6f3, upgraded during `pay` | 3,000 pending rows and one settled row, all with decomposed references, are paid once |
| Two final histories, made by deleting the upgrade's marker | Both sides answer `pending` with `halted`, also after a restart, and `transfer` exits with 3 |

The first network's history failed `balance_replay` with 888 violations. The cause was the script: `load` records the opening balances of its own
accounts only, and the genesis had five more. With those five records added, the same history passes.

Not checked: a really full disk, a corrupt index run or segment, a snapshot sync on a slow link, power loss and successors. On
eight nodes each has over a tenth of the weight, so none waits for `vote_risk` by itself.

**Changed tests.** The 15 earlier scenarios of the fault suite keep their limits, timing and workloads. The history checker accepts three more
things: the reasons `low_hash_rate` and `halted`, of which the new `no_halt` fails the second; a risk of 1 while one key has a third; and five new
rejection reasons without a replay, for transactions other than the load's. The script's identical transfers on both sides of a partition
had been given an idempotency key. The case without one is back, with its original assertion: as many commands exit with 0 as payments settle. The
others must now exit with 1, and two such commands on one machine must both pay.

## Guards, capacity and compaction

A model that had written none of the code read the changes since 84c1f93 in guards, both clients' payments, look-ups, cursors, pricing,
compaction and successors. No recorded check had run the clients on slow links, or while disks were replaced. The schedule `degradation` does
both, with all checks of `faults`, whose workload and timing stay the same.

| Promise | Check | Injected violation | Cases at b7add70 |
|---|---|---|---|
| A transfer and its row, linked keys at two nodes, and `--retry` each pay once, and report that transaction | `reported_payments` | Guards are ignored; a payment is lost | 163 |
| A retry of a running `transfer` pays once | `repeated_transfers` | Failed on the real fault | 1 |
| Restored, empty and repaired nodes give the statements and receipts of compacted heights | `old_history`, `receipts` | A different statement | 10 |
| Accounts stop at the capacity, existing ones are still paid, and a snapshot gives the same prices | `capacity` | Wrong counts | 10 |
| A mistyped id, and an untagged, foreign or future cursor, are errors | `bad_input` | A wrong status | 6 |

In one run, guards rejected 34 transactions of the raced transfers and files, 22 of keyed payments and 7 of unrelated files.

| Finding | Result |
|---|---|
| `--retry` while the first command still ran [paid twice](idempotency-keys.md#the-default). Both SDKs had the same logic | Fixed during the check; the fix has had no review |
| The `pay` and `statement` of 9b2e6f3 fail on a new node, although the changelog implied that `pay` works. They send nothing | Documented |
| `--retry` pays an unresolved `transfer` of 9b2e6f3 again, which had asked for `--transaction-file` | Documented |
| With 0.2 NIL, `pay` settles 119 of 300 rows and exits with 3, because it does not predict reserves. A funded repeat pays each row once | Documented |

These are all of the check's runs, with release builds at a load average of 200 to 1,000.

| Build | Options | Result |
|---|---|---|
| 07d9b2d | `maintenance`, upgrade, `--rate 100` | **`repeated_transfers` failed**: the first finding |
| 07d9b2d | `degradation`, `--rate 300` | **`capacity` failed** (1) |
| 1663d42 | `degradation`; `maintenance`, upgrade; `--seed 1` | 22 of 22; 13 of 13 |
| b7add70 | [All four](../docs/fault-testing.md#check-the-client-features), `--seed 4` | No violation. **One injection was missed** (2) |

1. The probe counted the free accounts while 28 account operations of the stopped load were pending, and got six fewer. Every node had exactly the
   capacity. It now waits for new final blocks first.
2. The injection for `rival_payments` changed the last conflict, which in `degradation` was a cancelled payment and so outside that check.
   It now changes all conflicts of one node. The check is unchanged, and the same four records pass with `--check-only`.

One-off scripts ran once each at 07d9b2d.

| Network | Promises that held |
|---|---|
| Four nodes of 9b2e6f3, upgraded and compacted | The old `transfer`, `balance`, receipts, Python wallet and follower work. Survivors 30 heights apart derive one successor, on which `pay` skips all 151 old payments |
| Eight nodes with 32 KiB segments: 40 kills, 396 compactions | All block hashes agree, and 184 receipts verify |

Not checked: a really full disk, power loss, a node that rebuilds a damaged index run (only the cluster tests assert that), guards in a
full pool of sender cells, look-ups in lanes of over 4,096 transactions, and the changes to consensus and gossip other than through these runs.

**Changed tests**, from 84c1f93 to b7add70.

| Test | Judgment |
|---|---|
| The engine fuzzer | **Weaker**: it dropped mutated blocks of earlier versions that had a certificate. Restored |
| `cluster/devnet.rs` | It no longer assumes an order between lanes, which nothing promises. It still requires exactly nine transfers, now on every node |
| `cli/successor.rs` | Stricter: the survivors differ in height. The refusal of a node that is too far behind moved to a unit test, at the exact limit |
| `cli/releases.rs` | As strict: restored nodes must have no participating weight after 10 s, in two cases instead of one. The test marks its "original" directories itself; `--upgrade-from` uses real ones |
| The script's followers | They may now catch up after the run, for which no limit is promised. Every event is still required, once and in order |
| The script's repeated transfers; `stall_schedules.py`; the history checker's foreign rejections | Stricter |
| Resumed payments, cursors, the wait for reports, upgrade candidates, prices, the gossip allowance | They follow deliberate changes of rules or constants. The assertions on balances are kept |

## All schedules at b7add70

At b7add70, with real processes at 1,000 transfers/s and `--seed 4`, on a busy 32-core VM:

| Schedule | Checks passed | Transactions | Double spends | Longest recovery |
|---|---|---|---|---|
| `faults` | 18 of 18 | 244,323 | 1,191 | 7 s |
| `faults`, `--attack equivocate` | 18 of 18 | 288,460 | 1,408 | 9 s |
| `maintenance`, upgraded from `9b2e6f3` | 13 of 13 | 105,055 | 423 | 6 s |
| `degradation` | 22 of 22 | 123,928 | 628 | 7 s |

## The state on disk, the archive and the base fee

Real processes with a debug build on a busy 32-core VM, from `e457394c` to `a5d59c74`, mostly at 200 transfers/s. Nodes were killed while their state, index, log, catalog
and archive files were damaged, deleted or replaced by older ones. No node gave a wrong answer.

| Finding | Result |
|---|---|
| [`pay` trusted a partitioned node](bugs/pay-trusts-partitioned-node.md) | Fixed |
| A node that prunes for space never compacted its state | Fixed, and run again |
| A damaged pack and a damaged state prevented every start | Fixed, and run again |
| The directory's lock ended before the last writes of a stopping node | Fixed |
| A joiner installs snapshots without end if all peers prune faster than one download | Seen with `retained_heights = 30`, 45 MB of state and 15 Mbit/s |

At `e33eeee`, the schedules `maintenance` and `degradation` passed on 8 real nodes, one run each.

## Operators' procedures

The S3 archive, the snapshot fetch at a start and the key handover had only their authors' tests. A model that had written none of the product ran `scripts/check_operations.py` at `88716611`: four real nodes with
epochs of 20 heights, at 200 transfers/s, and load averages near 100. Every completed run's history passed `check-history`.

| Scenario | Faults | Promise that held |
|---|---|---|
| `archive`, on SeaweedFS behind a proxy | 404, 503, disconnections, 256 bytes/s, no answer; flipped, truncated, swapped and unranged bodies; two of these with an empty disk | The node starts and finalizes. Blocks, events, proofs, statements and look-ups equal those of an intact node, or fail. A served account's statement never fails, and no repeated key pays again |
| | A changed byte in every stored object, also with an empty disk; all packs deleted | The node repairs the bucket from its peers |
| `snapshot`, with 300,000 accounts | Deleted or damaged states on 1, 3 and all nodes, also without peers; kills of the fetching node and of its sources, at 25 Mbit/s | The node fetches or replays, and keeps its disk's trust |
| `handover` | Two and all keys at once; no hash rate; eight kills; a partition over several epochs; going back after 3, 6 and 20 s; a lost disk | Each of the nine ends. The current keys have all the weight, each at least 20% |

| Run | Result |
|---|---|
| `archive`, seed 0 | Stopped: the script misread the look-up's response |
| `archive`, seed 0; seed 3, with damage to the stored objects | 41 of 41 expectations; 53 of 53 |
| `snapshot`, seed 0 | **2 failed**, and the kills came after the fetch |
| `snapshot`, seed 2, with earlier kills | 23 of 23 |
| `handover`, seed 0 | 29 of 29 |

The two failures were a wrong test. For the first 0.1 s of its API, a node reports no signers and `is_disk_trusted: false`, as four further starts showed. Its log had no warning about the disk. The script now waits for the signers.

Not covered: a real S3 service, HTTPS to it, a bucket that loses an acknowledged write, a lying snapshot source, and a handover at the default epoch length.

## After the switch timeout and the clients' hedging

These are all runs of `check_promises.py` on those changes. Every check passed, and no history had a warning.

| Build | Options | Transactions | Longest recovery |
|---|---|---|---|
| `970580cb` | `--seed 4` | 248,291 | 7 s |
| `970580cb` | `--seed 5 --rate 300`, `maintenance`, upgrade from `9d47542` | 41,240 | 7 s |
| `970580cb` | `--seed 6 --rate 300`, `degradation` | 39,255 | 8 s |
| `b89b1c64` | `--seed 7` | 247,846 | 6 s |
| `b89b1c64` | `--seed 8 --rate 300`, `maintenance`, upgrade from `9d47542` | 42,164 | 7 s |

`balance` of each of the three releases fails against a node of `b89b1c64`. The changelog says that earlier clients' reads can fail.

## Long runs

`scripts/check_soak.py` runs 8 real nodes with the default parameters on a disk, at 500 transfers/s with double spends, resends, overdrafts and two account workers. Faults of 10 to 35 s follow each other after 10 to 50 s:
kills of two or seven nodes, pauses, partitions, a delay of 5 s, 10% loss, and old or empty disks. Node 0 is never restarted, and the log is limited to 64 MiB so that the archive works.

**40 minutes at `88716611`**, at load averages of 56 to 485: 40 faults and 1,223,301 transactions, with no violation, no warning and nothing pending. The longest recovery took 6.8 s.
The worst minute had a p99 of 38.9 s, during a fault that stops finality, and the best ones 2.4 s. No node exceeded 384 MiB of memory, 343 MiB of disk, 134 open files or 63 threads.

Node 0's memory rose from 72 to 357 MiB and had not levelled off, which looked like a leak. Two runs of 30 minutes, on 2 nodes of a development build without faults, did not confirm that.
At 3,000 transfers/s and with a state cache of 16 MiB, anonymous memory stayed between 193 and 223 MiB from the eighth minute on. Without load it rose from 26 to 43 MiB, and was level in the second half.

**An hour at `b89b1c64`**, at load averages of 26 to 766: 60 faults and 1,834,728 transactions, with no violation, no warning and nothing pending. The longest recovery took 6.7 s.
The worst minute had a p99 of 38.8 s, during a fault that stops finality, and the best ones 2.4 s. No node exceeded 385 MiB of memory, 592 MiB of disk, 127 open files or 57 threads.
Node 0's memory still rose slowly: its peaks in the last three periods of five minutes were 357, 374 and 385 MiB. An hour cannot tell a filling cache from a small leak.
