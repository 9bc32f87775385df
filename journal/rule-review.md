# A review of the rules of block version 4, before they were built

## Problem

At least 49 of the 393 recorded bugs were regressions of other fixes, and most new rules had been checked only by their author.
This model-run review searched them for counterexamples. It examined rules, not their implementation. The design journals record which fixes were adopted.

## Payment ids

`scripts/payment_model.py` searches all states of one sender, with a window of 2 heights, lagging look-ups, crashed calls and a leader that
includes any valid batch. It took 32 s with two processes on a busy VM.

| Configuration | Calls | Heights | States without a violation |
|---|---|---|---|
| One id: two contents, cancel, close | 3 | 5 | 205,428 |
| Overlapping batches of two ids | 3 | 3 | 219,575 |
| Atomic batches | 3 | 4 | 664,252 |
| Retention, with expiry and re-creation | 2 | 7 | 374,768 |
| The upgrade, with an old keyed transaction | 2 | 7 | 151,071 |
| A faulty proposer of a draft or offer | 2 | 6 | 200,486 |

Fourteen more configurations each omit one rule, and each has its expected violation (`--traces` prints them). The model has no balances, fees or ledger time.

| Flaw of the draft | Fix | Modelled |
|---|---|---|
| Anyone's `Retain` keeps any signed batch valid for ever | Only a batch that is signed as long-lived uses a record | Yes |
| A record that covers heights before the upgrade, or is extended after its expiry, pays twice | `checked_height` is at least the last old height. An expired record is seeded again | Yes |
| A maker or one key of a policy signs a false or future `checked_height`, so a cancelled id settles | Every signer looks the id up | Yes |
| Of two concurrent calls with one key, the one with the other amount reports success | The content is compared after waiting too | Yes |
| A retry of an atomic call signs its open subset | It is an error | Yes |
| The look-up of references lags behind that of ids, so an old row is paid again | `pay` signs the smaller height | Yes |
| A fee payer's signature consents to an exchange's debit | The taker signs in its own role | No |
| The maker chooses a fee that burns the taker's balance | The taker limits it | No |
| An empty hash chain passes as a complete index of old keys | The old lane's sequence number counts them | No |
| An old rejection hides a pending retry | Without `after_height`, pending has priority | No |

## Upgrade, time and reference rate (on paper)

The safety proof of section S spans the upgrade, because statements and signing state continue, and nodes that do not connect are only a partition.

| Flaw | Fix |
|---|---|
| A leader selects the timestamp of a version 3 block. As a lower bound of ledger time, it lasts for ever | No input from version 3 |
| The first block of version 4 then has the genesis time, which changes closed statements | It needs a clock proof |
| Heartbeats with future times can be collected over months, until they have half of the weight | Only those of recent heights count |
| Epoch durations from ledger time hide lost work while that time lags | Durations come from votes |
| Stolen keys lower the reference rate in two steps, and meet the bound at the intermediate rate | The bound uses the node's own stored rate |

## Recovery

With a 25% attacker, 63% approve a recovery. One approver of 6% is then restored from a backup beside the other 37%. Their reports and the attacker's
pass the 60% of rule R2, and 68% finalize the old branch. Three rules together prevent that:

1. An untrusted disk resumes only on reports of over `(1 + f)/2`.
2. A node gives no trusted report once it has begun a recovery.
3. A key approves only a proposal with its current report, which an abort invalidates.

A separate search, which is not kept, found two histories without any one of them. With all three it found none, for five distributions of the weight and
two restores (8,808 or 207,945 states each). The design instead keeps R2 and raises the automatic threshold to 65%. With rules 2 and 3, the search found no violation
of that either, for six distributions (8,808 to 219,849 states). The other flaws were found on paper, the last five in the second draft.

| Flaw | Fix |
|---|---|
| "The base extends my highest certificate" deadlocks on two prepared rivals | The base is compared with the key's highest commit |
| A recovery needs 63%, so stolen keys bypass a node of 35% that waits for no votes | A node that has not approved waits for the vote bound |
| An ordinary approval also counts as consent to a minority's recovery | That needs a separate statement |
| The new epoch's number can equal one of the old branch | Positions include the count of recoveries |
| Three quarters on restored disks can never recover | Untrusted disks count, but only with explicit consent |
| Those disks then outvote the trusted quarter with a stale base | Reports carry commit certificates, and a base below one is refused |
| Nodes ignore a rival recovery, so stolen keys fork within the delay bound | Two automatic certificates halt a node |
| A leader carries too few approvals of an automatic recovery, so every joiner needs consent | The proposal fixes the threshold |
| The base meets the vote bound, and the node then has no weight and waits for nothing | It waits until the base's child is final |
| A certificate that is completed late captures joiners for ever | Consent moves a node that has finalized nothing under it |

## Queues, holds and netting (on paper)

This and the next two reviews were model-run too. They read the written rules before the code existed, and used no state search. Each fix is a proposal to the rule's author.
No lone leg, negative balance or second settlement was found in the rule for sets. The second draft adopted the first six fixes.

| Flaw | Fix |
|---|---|
| A hold's sender posts 1 minor unit after the cash is paid out, which is a void | The sender posts only the whole amount |
| A Cancel of an open transfer ignores `checked_height`, so one signed batch is valid repeatedly | It needs a transfer that is not yet void, and obeys the window |
| Changing the keys from A to B and back revives a thief's trade | Any SetPolicy since the queueing voids it |
| 8,193 senders of tiny payments exceed a limit on batches that the solver cannot see | Only instructions are limited |
| Repairing a stale set by dropping the latest debits cascades: [under 60% of the value remains](settlement-solver.md) | The solver repairs it |
| A decision signs only a number, so a lying node redirects it | It signs the sender and the id |
| With only the id, a delayed void hits a later hold with that id | It signs the number too |
| An issuer with an unlimited balance queues two transfers of 2^63, and every proposed set overflows the supply | Its available balance is the remaining supply |
| A reserve above the balance makes a payee's available NIL negative | It saturates at 0 |
| 262,144 free resolutions can be due at once: about 86 MB in a block, outside the limits on ids and cells (computed) | A leader's own limit of 65,536. The 16,384 that was first proposed [loses value](settlement-solver.md#failures-and-wrong-guesses) |
| A relay changes a field of an outline that no hash covers, or an outline claims another transaction's digest | Decoding fixes those fields, and no cache uses the claimed id |
| A receipt's reader takes "not rejected" as paid, also for a queued or cancelled instruction | Verifiers refuse each such payment |
| A million expired instructions delay a hold's release by 122 blocks | Holds go first, and senders take turns |
| A block with only resolutions could escape rule T3, and settle after the deadline | Resolutions count as transactions |

## Gateway (on paper)

Signing only at a height where the id has no outcome gives each key one outcome among gateways. No counterexample was found.

| Flaw | Fix |
|---|---|
| A node that is catching up has a complete index and advancing finality, so a settled key gets 404 | The node must be current too |
| Two accounts' events have equal ids, so a shared receiver drops one | The id and the cursor name the account |
| A page that ends inside a block gives one `webhook-id` two contents | The id names the first and the last event |
| Events ignore `max_risk` | It applies to them |
| A stranger's reference with a NUL fails in the receiver's database, and blocks all later events | Control characters are replaced |
| 100 events per message need a round trip under 10 ms at 10,000 payments/s | 1,000 |
| A route by payment id bypasses a token's key prefix | Such a token cannot use it |
| A token that may only pay closes another pending payment with a past deadline | No Close while other content is pending |

## Banking files (on paper)

| Flaw | Fix |
|---|---|
| A preparer drafts a paid file with a fresh `checked_height`, and the signers skip the optional check | Signing checks by default |
| A row settles between the file's checks and the later `checked_height` | The look-up is repeated at that height |
| A refused submission leaves signed batches valid | Their rows are pending, never rejected |
| Ledger time lags, so a row seems paid before its execution date, and its refusal invites a new id | Dates use ledger time, with a tolerance of 26 h |
| RJCT makes the sender's system issue a new id, and a rerun of the old file pays too | Cancel the id first, or state that a rerun can pay |
| A stranger's reference has a character that XML cannot hold | It is replaced |
| A second return with another reason reports other content | It reports the first return |

## The first code of netting (read, not run)

| Flaw | Fix |
|---|---|
| A stranger queues an unfunded transfer to a broker, whose `pay_in` then reads 0, so its trades expire | Only trades, which the broker has signed, offset it |
| A ring of 200,000 senders is feasible only whole, and exceeds a payload, so every leader solves it again until its deadline | The proposal obeys the byte limit, and shrinks while it resolves little |
| Reserves are returned in the order of a randomly seeded hash map | A deterministic order |

## The switch timeout of rule L4 (on paper)

The change lengthens the timeout by the ledger's time, and lets signers follow a worse block with prepares of a third. Rules S1 and S2 are unchanged, and both liveness arguments hold.
An attacker's worse block wins against the same share of slow signers as before, 42% of the weight. The first fix [was adopted](late-blocks.md).

| Flaw of the draft | Proposed fix |
|---|---|
| A leader has 45 to 60% prepare its block, and then equivocates. The rest is under a third, so all wait for the longer timeout: up to 1 s more per height | No timeout once the first block is disqualified, replaced or stale |
| An empty block that is released while the full one has under a third still displaces it | None. Measure several release times, and keep the known issue |
| Signers that hold a better block wait for the download of a large, supported one | None. The timeout bounds it |

## The acceptance deadline of a trade (on paper)

No counterexample was found. Ledger time never falls, and a shorter retention record only makes the batch invalid.
The content hash covers neither deadline, so an expired offer says nothing about another offer with its key. Only a withdrawal ends them all.
