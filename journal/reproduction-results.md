# The reproductions of the bugs of `c5a38ba`, run again

Independent, model-run tests had reproduced 87 bugs of `c5a38ba`, each with a script. These are the unchanged scripts on the release build of `25a2cd1`: real processes, one run each,
six at a time on a 32-core machine that also ran the tests. Each bug has a file `bugs/NAME.md`.

## Fail (2)

`history-k1-volume-rollback-double-spend`, `network-k37-slow-quorum-stalls`. Both are known issues.
The second depends on chance: it failed in two of six runs here, and in two of six at `512391a`.

## Inconclusive (10)

`engine-secret-history-lowers-reference-rate`, `history-closed-statement-changes`, `history-k8-halt-lost-in-crash`, `history-snapshot-replaces-final-history`,
`leads-recreated-container-is-trusted-new-key`, `leads-sync-source-death-stalls-finality`, `operator-kill-in-first-start-demotes-original`,
`operator-ready-while-weighted-key-does-not-sign`, `reports-pruning-precedes-disk-alerts`, `reports-suspend-defeats-vote-bound`.

These no longer reach their trigger, so they show nothing. All but `history-closed-statement-changes` have a replacement in `tests/scenarios/`. That script's clock jump of two days now counts as
an outage. It passed with a wait of 1,000 s, and an independent variant whose clocks are shifted from the first block fails on `c5a38ba` and passes on `51f1daa`.

## Pass (75)

`clients-concurrent-key-rotation-restores-old-key`, `clients-follower-ends-on-syncing-empty-node`, `clients-follower-invalid-cursor-after-pause`,
`clients-joined-retry-entry-absorbs-next-payment`, `clients-journal-entry-removed-before-report`, `clients-key-file-lock-ignores-timeout`,
`clients-keyed-repeat-refused-exits-not-paid`, `clients-keyed-repeat-reports-old-rejection`, `clients-keyed-transfer-ignores-keyed-row`,
`clients-pay-results-mark-paid-rows-rejected`, `clients-python-forked-workers-pay-key-twice`, `clients-python-worker-thread-runtime-error`,
`clients-retry-beside-running-transfer-pays-twice`, `clients-unicode-version-splits-payment-identity`, `clients-wallet-calls-queue-beyond-timeout`,
`engine-handover-rollback-strands-weight`, `engine-joiners-stall-at-boundary`, `engine-lagging-node-never-catches-up`, `engine-second-replacement-retires-key`,
`engine-signer-without-hash-rate-never-final`, `history-blocked-disk-stays-ready`, `history-false-duplicated-key-alarm`, `history-k14-attacker-gains-third-double-spend`,
`history-k2-old-directory-double-spend`, `history-k74-final-during-excess-delay`, `history-paused-node-invalid-cursor`, `history-syncing-stream-replays-old-payments`,
`holdout-accepted-transfer-becomes-unknown`, `holdout-restart-drops-vote-risk`, `leads-follower-silent-on-401-and-403`, `leads-follower-skips-payment-on-signal`,
`leads-k10-successor-loses-next-epoch`, `leads-k11-restore-undoes-retirement`, `leads-k18-retry-after-old-transfer-pays-twice`, `leads-k22-retry-reports-other-payment`,
`leads-k33-past-balance-falls-at-full-supply`, `leads-k77-pay-ignores-reserves`, `leads-node-without-peers-finalizes`, `leads-zero-risk-without-vote-bound`,
`ledger-decoded-submissions-exhaust-memory`, `ledger-evicted-transaction-not-readmitted`, `ledger-growth-limit-rejects-dependent-payment`,
`ledger-noop-blocks-exhaust-every-node`, `ledger-partitioned-node-refuses-final-transaction`, `ledger-retry-limit-rejects-dependent-payment`,
`ledger-statement-slow-above-32-currencies`, `ledger-unpayable-transactions-fill-mempool`, `ledger-wait-duration-aborts-node`, `load-delay-within-bound-collapses`,
`network-buffers-before-hello-exhaust-memory`, `network-certificate-frames-stall-finality`, `network-empty-chunk-requests-exhaust-memory`,
`network-multi-address-bootstrap-splits`, `operator-checkpoint-disables-replay-history`, `operator-idempotency-key-pays-twice-across-successor`,
`operator-mempool-alert-silent-during-429`, `operator-pinned-client-rejects-settled-transfer`, `operator-retired-node-refuses-history-queries`,
`operator-second-successor-by-the-manual-loses-transfers`, `operator-successor-drops-signer-in-key-replacement`, `operator-successor-nodes-find-no-peer`,
`operator-swapped-key-settings-erase-signing-state`, `operator-upgrade-retry-after-rollback-never-completes`, `operator-wrong-reason-while-signers-wait`,
`reports-backup-makes-disk-untrusted`, `reports-nginx-414-hangs-follower`, `reports-rsync-restore-stays-trusted`, `reports-split-amount-before-reference`,
`soak-backfill-skips-blocks-that-peer-holds`, `soak-gap-hides-earlier-history`, `storage-archive-index-omits-blocks`, `storage-damaged-epoch-proof-blocks-sync`,
`storage-lost-last-segment-undetected`, `storage-sync-exceeds-memory-on-slow-disk`, `storage-unreadable-index-run-blocks-start`.

# After payment ids, recovery in place and log repair

An independent, model-run check ran 81 scripts once each on a release build, on 32 cores at load averages of 55 to 770. The six of deployment, which were open at `9d47542`, all pass.
It left out the eight that drive `nilvara successor`, the three that need a mock peer, and `reports-pruning-precedes-disk-alerts`.

| Result | Scripts |
|---|---|
| Pass unchanged (58) | All but those below |
| Fail, as at `9d47542` | `history-k1-volume-rollback-double-spend`, and `network-k37-slow-quorum-stalls` with 64 s against its limit of 60 s |
| Fail, because the promise is withdrawn | `clients-keyed-transfer-ignores-keyed-row`: a row and a transfer with one reference and different keys both pay. With one key they pay once. A keyed transfer after a final row without a key also pays again, which `9d47542` refused |
| Fail, because the script expects a refusal to start | `storage-lost-last-segment-undetected`: the node rolls back and syncs, no query fails, and the next start succeeds. `test_node_repairs_its_log` covers it |
| Pass once they have `rsync` or `NILVARA_ALERTS` | `reports-rsync-restore-stays-trusted`, `operator-mempool-alert-silent-during-429` |
| Pass once adapted to the new output and exit code 4 | `clients-concurrent-key-rotation-restores-old-key`, `clients-joined-retry-entry-absorbs-next-payment`, `clients-journal-entry-removed-before-report`, `clients-keyed-repeat-reports-old-rejection`, `leads-k22-retry-reports-other-payment` |
| Pass with a keyed row, a valid lane, or without the removed lane route | `clients-unicode-version-splits-payment-identity`, `ledger-growth-limit-rejects-dependent-payment`, `ledger-noop-blocks-exhaust-every-node` (unchanged, it sends nothing) |
| Inconclusive, as before | Eight of the ten above, whose replacements in `tests/scenarios/` were run. `history-closed-statement-changes` passes |
| Inconclusive | `storage-archive-index-omits-blocks`: no join lacked a row, and the script's timeout ended it before its last check |

`clients-python-forked-workers-pay-key-twice` hung in its first run: an idle worker had missed the script's own SIGTERM handler, with no frame of the SDK on its stack. A second run passed.
