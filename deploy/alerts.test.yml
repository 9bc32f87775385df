# promtool test rules deploy/alerts.test.yml
# Every series is healthy for ten minutes, and then faulty.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'nilvara_halted', values: 0x10 1x20}
      - {series: 'up{job="nilvara"}', values: 1x10 0x20}
      - {series: 'nilvara_participating_weight_ratio', values: 0.85x10 0.75x20}
      - {series: 'nilvara_late_weight_ratio', values: 0.1x10 0.25x20}
      - {series: 'nilvara_missing_signer_weight_ratio{signer="nv1large"}', values: _x11 0.25x20}
      - {series: 'nilvara_missing_signer_weight_ratio{signer="nv1small"}', values: 0.001x31}
      - {series: 'nilvara_largest_key_weight_ratio', values: 0.26x10 0.31x20}
      - {series: 'nilvara_key_duplicated', values: 0x10 1x20}
      - {series: 'nilvara_signing', values: 1x10 0x20}
      - {series: 'nilvara_final_height', values: 0+100x31}
      - {series: 'nilvara_payment_index_height', values: 0+100x10 1000x20}
      - {series: 'nilvara_peers', values: 2x10 1x20}
      # Busy senders are refused from 0.5 on, and with a nearly empty mempool if blocks, the CPU or the link are full.
      - {series: 'nilvara_mempool_usage_ratio', values: 0.3x10 0.5x20}
      - {series: 'nilvara_congested{instance="slow"}', values: 0x10 1x20}
      - {series: 'nilvara_disk_available_bytes', values: 60000000000x10 40000000000x20}
      - {series: 'nilvara_own_weight_ratio', values: 0.1x31}
      # A node without weight is not expected to sign.
      - {series: 'nilvara_own_weight_ratio{instance="follower"}', values: 0x31}
      - {series: 'nilvara_signing{instance="follower"}', values: 0x31}
      # A change of the reason does not reset the alert.
      - {series: 'nilvara_finality_withheld{reason="rival_votes"}', values: 0x10 1x13 0x6}
      - {series: 'nilvara_finality_withheld{reason="delay_exceeded"}', values: 0x24 1x6}
      - {series: 'nilvara_delay_bound_seconds', values: 2x31}
      - {series: 'nilvara_block_delay_seconds_bucket{le="2.0"}', values: 0+50x10 500x20}
      - {series: 'nilvara_block_delay_seconds_bucket{le="3.0"}', values: 0+50x31}
      - {series: 'nilvara_block_delay_seconds_bucket{le="+Inf"}', values: 0+50x31}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="NilvaraHalted"}', value: 1}
          - {labels: '{alertname="NilvaraKeyDuplicated"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="NilvaraHalted"}', value: 1}
          - {labels: '{alertname="NilvaraNodeDown"}', value: 1}
          - {labels: '{alertname="NilvaraFinalityWithheld"}', value: 1}
          - {labels: '{alertname="NilvaraLowParticipation"}', value: 1}
          - {labels: '{alertname="NilvaraLateSigners"}', value: 1}
          - {labels: '{alertname="NilvaraNotSigning"}', value: 1}
          - {labels: '{alertname="NilvaraSlowBlocks"}', value: 1}
          - {labels: '{alertname="NilvaraFewPeers"}', value: 1}
          - {labels: '{alertname="NilvaraPaymentIndexBehind"}', value: 1}
          - {labels: '{alertname="NilvaraMempoolNearlyFull"}', value: 2}
          - {labels: '{alertname="NilvaraLowDiskSpace"}', value: 1}
          - {labels: '{alertname="NilvaraDiskFilling"}', value: 1}
          - {labels: '{alertname="NilvaraSignerMissing"}', value: 1}
          - {labels: '{alertname="NilvaraDominantKey"}', value: 1}
          - {labels: '{alertname="NilvaraKeyDuplicated"}', value: 1}
    alert_rule_test:
      - alertname: NilvaraSignerMissing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, signer: nv1large}
            exp_annotations: {summary: "Signer nv1large has 25% of the weight and does not sign"}
  # One node is in a crash loop, and another restarts twice.
  - interval: 20s
    input_series:
      - {series: 'up{job="nilvara",instance="looping"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1}
      - {series: 'nilvara_finality_withheld{instance="looping",reason="syncing"}', values: 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1}
      - {series: 'up{job="nilvara",instance="healthy"}', values: 1 1 0 1 1 1 1 1 0 1 1 1 1}
      - {series: 'nilvara_finality_withheld{instance="healthy",reason="syncing"}', values: 0 0 stale 1 0 0 0 0 stale 1 0 0 0}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="NilvaraNodeRestarting",instance="looping"}', value: 1}
          - {labels: '{alertname="NilvaraFinalityWithheld",instance="looping"}', value: 1}
