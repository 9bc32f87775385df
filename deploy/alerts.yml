# Prometheus alert rules for a scrape job named `nilvara`. docs/operations.md gives the action for each.
groups:
  - name: nilvara
    rules:
      - alert: NilvaraHalted
        expr: nilvara_halted == 1
        labels: {severity: critical}
        annotations: {summary: "Two certificates conflict; stop acting on outcomes"}
      - alert: NilvaraRivalHistory
        expr: nilvara_rival_peers > 0
        labels: {severity: critical}
        annotations: {summary: "A peer has proven another final history; compare final blocks with the other operators"}
      - alert: NilvaraNodeDown
        expr: up{job="nilvara"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer"}
      - alert: NilvaraNodeRestarting
        expr: changes(up{job="nilvara"}[5m]) > 5
        labels: {severity: critical}
        annotations: {summary: "The node stops answering again and again, as in a crash loop"}
      - alert: NilvaraFinalityWithheld
        # A failed scrape marks the series stale, which would reset `for`.
        expr: max without (reason) (last_over_time(nilvara_finality_withheld[2m])) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Transfers stay pending; /v1/ready gives the reason"}
      - alert: NilvaraLowParticipation
        expr: nilvara_participating_weight_ratio < 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over a fifth of the signer weight is absent; finality stops at a third"}
      - alert: NilvaraSignerMissing
        expr: nilvara_missing_signer_weight_ratio > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Signer {{ $labels.signer }} has {{ $value | humanizePercentage }} of the weight and does not sign"
      - alert: NilvaraDominantKey
        expr: nilvara_largest_key_weight_ratio > 0.3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One key has {{ $value | humanizePercentage }} of the weight; at a third it can stop finality"
      - alert: NilvaraKeyDuplicated
        expr: nilvara_key_duplicated == 1
        labels: {severity: critical}
        annotations: {summary: "Another process uses this node's mining key; stop one of the two"}
      - alert: NilvaraLateSigners
        expr: nilvara_late_weight_ratio > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Signers exceed the delay bound; check the network"}
      - alert: NilvaraNotSigning
        expr: nilvara_signing == 0 and nilvara_own_weight_ratio > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node has signer weight and does not sign"}
      - alert: NilvaraSlowBlocks
        expr: histogram_quantile(0.9, rate(nilvara_block_delay_seconds_bucket[5m])) > nilvara_delay_bound_seconds
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Blocks take longer than the delay bound"}
      - alert: NilvaraFewPeers
        expr: nilvara_peers < 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node has fewer than two peers"}
      - alert: NilvaraMempoolNearlyFull
        expr: nilvara_mempool_usage_ratio > 0.4 or avg_over_time(nilvara_congested[2m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Busy clients get HTTP 429, or are about to"}
      - alert: NilvaraPaymentIndexBehind
        expr: nilvara_final_height - nilvara_payment_index_height > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The payment index is behind, so look-ups answer unknown and clients cannot pay"}
      - alert: NilvaraArchiveFailing
        expr: nilvara_archive_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The archive is unusable or damaged, so the local disk grows; the log has the cause"}
      - alert: NilvaraLowDiskSpace
        expr: nilvara_disk_available_bytes < 50e9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Under 50 GB is free; an index merge needs up to 35 GB"}
      - alert: NilvaraDiskFilling
        expr: predict_linear(nilvara_disk_available_bytes[6h], 3 * 86400) < 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk will be full within three days, at the same time as equal disks of other nodes"}
