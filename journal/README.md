# Design decisions

Each entry records a problem, the options with their figures, and the choice, as of its own time. [`bugs/`](bugs) has one entry per bug.

## Consensus

- [When ranks are spaced for the delay bound](backoff.md)
- [`k` and `T` of `fast`](block-size-and-interval.md)
- [Censorship by an attacker that sets delays](censorship.md)
- [Certificate rules and their model check](certificate-rules.md)
- [The block tree and the state per block](chain-state.md)
- [A commit that leaves with a later prepare](deferred-commit.md)
- [Echo anchors](echo-anchors.md)
- [The wait for the vote bound](vote-bound-latency.md)
- [Attackers against re-election](re-election-attackers.md)
- [Committing at once](immediate-commit.md)
- [Votes in the grandchild](pipelined-votes.md)
- [Measuring delay with signed heartbeats](delay-monitor.md)
- [Mining before the certificate](early-mining.md)
- [Preparing before confirmation](early-prepare.md)
- [Votes hoarded during a pause](hoarded-votes.md)
- [Hold-out and leader ranks](holdout.md)
- [Handing a key's weight to a new one](key-handover.md)
- [Leaders on slow links](lagging-leaders.md)
- [Tickets against table ranks](leader-tickets.md)
- [Ledger time](ledger-time.md)
- [The vote margin: count votes, not seconds](margin-rule.md)
- [Finality levels](finality-levels.md)
- [Finality after one block](one-block-finality.md)
- [The attacker's weight while honest miners are down](outage-weight.md)
- [Recovery from a partition](partition-recovery.md)
- [Changing `k`, `T` and the block version](parameter-changes.md)
- [Nodes that pause at different times](pause-agreement.md)
- [Mining through a pause](pause-mining.md)
- [Signer weight from work that honest miners did not match](pause-weight.md)
- [Choosing k, T and the thetas](profiles.md)
- [When to propose](proposing-policy.md)
- [Announcing a payload before its block](payload-notices.md)
- [Prepares far above the tip](provisional-root.md)
- [Why the published k=51 bound does not apply at 15 s](published-bound.md)
- [Recovery in place](recovery.md)
- [The reference hash rate and the thresholds in the chain](reference-rate.md)
- [When a restarted signer may sign](restart-rule.md)
- [Re-election of approved leaders](re-election.md)
- [View timeouts from the measured delay](view-timeouts.md)
- [A region is lost in a burst](lost-region.md)
- [A better block arrives late](late-blocks.md)
- [Building during the prepare quorum](early-payloads.md)
- [Retargeting against false timestamps](retargeting.md)
- [Evidence of other histories](rival-histories.md)
- [Cases that no node can prevent](unpreventable-cases.md)
- [Rollbacks, unstored conflicts and old keys](rollbacks.md)
- [Signing without the vote margin](sign-without-margin.md)
- [The signer bound in integers](signer-bound.md)
- [Memory and recovery in a long stall](stall-memory.md)
- [The tie-break](tie-break.md)
- [The order of tie-break turns](turn-order.md)
- [Upgrading a running network to block version 3](upgrade.md)
- [Votes mined during a stall](vote-expiry.md)
- [Work below the weight floor](weight-floor.md)

## Payments and clients

- [When a client may act on an answer](current-answers.md)
- [Acting on another account's instruction](foreign-instructions.md)
- [A gateway without state](gateway.md)
- [Absent keys, repeated cancellations and the gateway's start](absent-keys.md)
- [Cancellation](cancellation.md)
- [Known limits of the clients, judged by three rules](client-outcomes.md)
- [Client retries, gaps and failover](client-retries.md)
- [Timing the SDKs and the CLI](client-timing.md)
- [Payments that spend funds still in flight](dependent-payments.md)
- [External signers](external-signers.md)
- [Issued currencies](issued-currencies.md)
- [An independent check of payment ids](payment-check.md)
- [Payment ids in the ledger](payment-ids.md)
- [The payment index](payment-index.md)
- [Repairing the payment index without deleting it](index-repair.md)
- [The Python SDK's payment engine](python-payment-engine.md)
- [A pure Python SDK](python-sdk.md)
- [Receipts and offers](receipts-and-offers.md)
- [The identity of a row of `pay`](row-identity.md)
- [Unread columns of a payment file](ignored-columns.md)
- [Locks on invoices](invoice-locks.md)
- [ISO 20022 files and returns](iso-20022.md)
- [Approving a payment file with several keys](file-approval.md)
- [Rows with a future value date](scheduled-rows.md)
- [Signing policies](signing-policies.md)
- [A client on payment ids](thin-client.md)
- [Transaction ids that locate themselves](transaction-ids.md)

## Ledger and API

- [Block version 5](block-version-5.md)
- [Answers that a client cannot misread](api-answers.md)
- [Limits per HTTP client](api-limits.md)
- [Unpayable fees and mempool policy](fees-and-mempool.md)
- [The base fee](base-fee.md)
- [Fair sharing among paying accounts](fair-sharing.md)
- [Admission beside the ledger's thread](concurrent-admission.md)
- [Hash-chaining a lane](hash-chained-lanes.md)
- [HTTP API: streams without queues, and the cost of a status query](http-api.md)
- [Final and tentative state](ledger-state.md)
- [The state on disk](state-on-disk.md)
- [The base state of a node without a snapshot](base-state.md)
- [Balances at a past height](past-balances.md)
- [Statements in bounded memory](statement-streaming.md)
- [The price of state](state-reserve.md)
- [Queues and netting in the ledger](netting.md)
- [Instructions in the clients and the history checker](instruction-clients.md)
- [The settlement solver](settlement-solver.md)
- [Settling a long set in parts, and searching only what has changed](set-parts.md)

## Storage and sync

- [A backfill that fills the link](backfill.md)
- [The bytes of an archived transfer](archive-format.md)
- [The disk use of an idle network](compaction.md)
- [Disk identity](disk-identity.md)
- [Old blocks, damage and full disks](history-archive.md)
- [History in tiers](history-tiers.md)
- [Repairing the log, and keeping history through replacements](log-repair.md)
- [Snapshots at the same height on every node](snapshot-pacing.md)
- [Storage: a log with a watermark, and an index of merged runs](storage.md)
- [Sync](sync.md)
- [Sync at the link's rate](sync-rate.md)
- [Sync against a faulty peer](sync-against-faulty-peers.md)
- [Sync as a state machine](sync-state-machine.md)

## Network

- [Spreading and verifying attestations](attestation-gossip.md)
- [Backpressure: a delay-based window for everything but consensus](backpressure.md)
- [References to batches against short ids](batch-references.md)
- [Cold blocks on real nodes](cold-blocks.md)
- [Erasure coding against chunk requests, for cold blocks](erasure-coding.md)
- [The delay of one message](message-delay.md)
- [Gossip in a burst, with a region down](burst-gossip.md)
- [Sharing full links: two priorities](link-sharing.md)
- [Naming a block's transactions, and spreading cold blocks](payload-announcements.md)
- [Limits on one peer](peer-limits.md)
- [Fewer bytes: flooding against reconciliation for signatures](signature-gossip.md)
- [Spreading transactions: trees, announce-and-pull or flooding](transaction-gossip.md)
- [The transport: TCP or QUIC, and which congestion control](transport.md)
- [Packet loss, pacing and false queues](packet-loss.md)
- [Spreading votes: flooding, trees or announce-and-pull](vote-gossip.md)

## Speed

- [Reaching the target on 800 nodes](800-nodes.md)
- [Where the time goes](time-breakdown.md)
- [The burst in which a region fails](burst-latency.md)
- [Client failover](client-failover.md)
- [Measurements of earlier builds](earlier-performance.md)
- [Baseline](baseline.md)
- [The network thread's CPU time](network-cpu.md)
- [A node's CPU time at 4,000 transfers/s](node-cpu.md)
- [The ledger's CPU time per payment](ledger-cpu.md)
- [Flat records, and hashes in vector lanes](flat-records.md)
- [Reads of records that no cache holds](cold-reads.md)
- [Overload and the block size](overload.md)
- [Signature verification](signature-verification.md)
- [The node's share of the latency](signing-path.md)
- [Writing a payload while it executes](staged-payloads.md)
- [Thread priorities and huge pages](thread-priorities.md)
- [Finality after one block against `9b2e6f3`, simulated](simulated-comparison.md)
- [A node's throughput](throughput.md)

## Testing

- [Checking the fixes since `1e56fed8`](fix-check.md)
- [Attack campaign: more keys, strategies and nodes](attack-campaign.md)
- [Review of the vote bound: the proof held, the code around it did not](bound-review.md)
- [Tests that were changed beside a fix](changed-tests.md)
- [History checker and fault suite](fault-suite.md)
- [Fuzzing the decoders](fuzzing.md)
- [An independent check of the gateway, banking files and instructions](gateway-check.md)
- [Replaying block version 3 in the history check](history-replay.md)
- [Installing from a clone, an archive and a git URL](installation.md)
- [Intermittent test failures](intermittent-failures.md)
- [Liveness check](liveness-check.md)
- [Checking the real signing code exhaustively](model-check.md)
- [Rehearsing the operator's procedures](operations.md)
- [Independent check of the promises](promise-check.md)
- [An independent check of recovery, the upgrade and ledger time](recovery-check.md)
- [The reproductions of the bugs of `c5a38ba`, run again](reproduction-results.md)
- [Regression tests, run without their fixes](reverted-fixes.md)
- [A review of the rules of block version 4, before they were built](rule-review.md)
- [The simulator: real engines on computed delays](simulator.md)
- [One node under both drivers: deterministic replay](deterministic-replay.md)
- [Random schedules of operations, and the reverted fixes that they detect](random-operations.md)
- [The testbed: devnet, faults and load](testbed.md)

## Replaced designs

- [Paying each row at most once](bulk-payments.md)
- [Repeating a payment without paying twice](idempotency-keys.md)
- [Excluding a payment across lanes](payment-guards.md)
- [Recovering from the permanent loss of a third of the signers](successor-network.md)
