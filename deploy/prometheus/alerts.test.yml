# promtool test rules alerts.test.yml
rule_files:
  - alerts.yml
tests:
  - name: every alert fires for the faulty node, and none for the healthy node
    interval: 1m
    input_series:
      - {series: 'up{job="wuhollow",instance="healthy"}', values: 1x60}
      - {series: 'up{job="wuhollow",instance="faulty"}', values: 0x60}
      - {series: 'wuhollow_node_ready{job="wuhollow",instance="healthy"}', values: 1x60}
      - {series: 'wuhollow_node_ready{job="wuhollow",instance="faulty"}', values: 0x60}
      - {series: 'process_start_time_seconds{job="wuhollow",instance="healthy"}', values: 5x60}
      - {series: 'process_start_time_seconds{job="wuhollow",instance="faulty"}', values: 0+60x60}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="healthy"}', values: 10+10x60}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="faulty"}', values: 5x60}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="healthy",queue="certificates"}', values: 3x60}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="faulty",queue="certificates"}', values: 3x60}
      - {series: 'wuhollow_chain_forked{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_chain_forked{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_commit_hash_mismatches{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_peer_halted{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_recovery_blocked{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_payments_undecrypted{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_commit_hash_mismatches{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_peer_halted{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_recovery_blocked{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_payments_undecrypted{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_encryption_missing_keys{job="wuhollow",instance="healthy"}', values: 0x60}
      - {series: 'wuhollow_encryption_missing_keys{job="wuhollow",instance="faulty"}', values: 1x60}
      - {series: 'wuhollow_transactions_total{job="wuhollow",instance="healthy",flag="VALID"}', values: 0+6000x60}
      - {series: 'wuhollow_transactions_total{job="wuhollow",instance="faulty",flag="VALID"}', values: 0+6000x60}
      - {series: 'wuhollow_transactions_total{job="wuhollow",instance="healthy",flag="READ_CONFLICT"}', values: 0+120x60}
      - {series: 'wuhollow_transactions_total{job="wuhollow",instance="faulty",flag="READ_CONFLICT"}', values: 0+3000x60}
      - {series: 'disk_total_bytes{job="wuhollow",instance="healthy"}', values: 100000000000x60}
      - {series: 'disk_total_bytes{job="wuhollow",instance="faulty"}', values: 100000000000x60}
      - {series: 'disk_free_bytes{job="wuhollow",instance="healthy"}', values: 50000000000x60}
      - {series: 'disk_free_bytes{job="wuhollow",instance="faulty"}', values: 100000000x60}
      - {series: 'wuhollow_tls_certificate_expiry_seconds{job="wuhollow",instance="healthy"}', values: 100000000x60}
      - {series: 'wuhollow_tls_certificate_expiry_seconds{job="wuhollow",instance="faulty"}', values: 86400x60}
      - {series: 'wuhollow_orderer_events_total{job="wuhollow",instance="healthy",event="bundle_over_quota"}', values: 5x60}
      - {series: 'wuhollow_orderer_events_total{job="wuhollow",instance="faulty",event="bundle_over_quota"}', values: 0+5x60}
      - {series: 'wuhollow_orderer_clock_offset_seconds{job="wuhollow",instance="healthy"}', values: 1x60}
      - {series: 'wuhollow_orderer_clock_offset_seconds{job="wuhollow",instance="faulty"}', values: -60x60}
      - {series: 'process_files_open_files{job="wuhollow",instance="healthy"}', values: 100x60}
      - {series: 'process_files_open_files{job="wuhollow",instance="faulty"}', values: 900x60}
      - {series: 'process_files_max_files{job="wuhollow",instance="healthy"}', values: 1000x60}
      - {series: 'process_files_max_files{job="wuhollow",instance="faulty"}', values: 1000x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="WuhollowNodeDown",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowNodeNotReady",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowNodeRestarting",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowNodeBehind",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowOrderingStalled",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowMemberOverQuota",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowOrdererClockWrong",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowChainForked",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowCommitHashMismatch",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowPeerHalted",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowRecoveryBlocked",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowPaymentUndecrypted",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowEncryptionKeyMissing",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowManyInvalidTransactions",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowDiskFilling",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowDiskFull",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowCertificateExpiring",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowCertificateNearlyExpired",instance="faulty"}', value: 1}
          - {labels: '{alertname="WuhollowOpenFilesNearLimit",instance="faulty"}', value: 1}
  - name: a lost quorum alerts members with and without an orderer, but an idle network does not
    interval: 1m
    input_series:
      - {series: 'wuhollow_node_height{job="wuhollow",instance="orderer"}', values: 5x20}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="peer"}', values: 5x20}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="idle"}', values: 5x20}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="orderer",queue="certificates"}', values: 0x20}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="orderer",queue="lane_bytes"}', values: 700x20}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="orderer",queue="admitted_bytes"}', values: 700x20}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="idle",queue="subscribers"}', values: 2x20}
      - {series: 'wuhollow_session_endorsed_total{job="wuhollow",instance="peer"}', values: 0+1x20}
      - {series: 'wuhollow_session_endorsed_total{job="wuhollow",instance="idle"}', values: 9x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="WuhollowOrderingStalled",instance="orderer"}', value: 1}
          - {labels: '{alertname="WuhollowCommitsStalled",instance="peer"}', value: 1}
  - name: an orderer that cannot rejoin has no backlog, but one that catches up is not stalled
    interval: 1m
    input_series:
      - {series: 'wuhollow_node_height{job="wuhollow",instance="waiting"}', values: 5x10}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="fetching"}', values: 5+9x10}
      - {series: 'wuhollow_node_height{job="wuhollow",instance="peer"}', values: 5x10}
      - {series: 'wuhollow_node_ready{job="wuhollow",instance="waiting"}', values: 0x10}
      - {series: 'wuhollow_node_ready{job="wuhollow",instance="fetching"}', values: 0x10}
      - {series: 'wuhollow_node_ready{job="wuhollow",instance="peer"}', values: 0x10}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="waiting",queue="lane_bytes"}', values: 0x10}
      - {series: 'wuhollow_orderer_backlog{job="wuhollow",instance="fetching",queue="lane_bytes"}', values: 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="WuhollowOrderingStalled",alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{instance="waiting"}', value: 1}
  - name: a history that stands still alerts, but not one that catches up
    interval: 1m
    input_series:
      - {series: 'wuhollow_history_lag_blocks{job="wuhollow",instance="stalled"}', values: 100+60x30}
      - {series: 'wuhollow_history_lag_blocks{job="wuhollow",instance="rebuilding"}', values: 9000-60x30}
      - {series: 'wuhollow_history_lag_blocks{job="wuhollow",instance="current"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="WuhollowHistoryStalled",instance="stalled"}', value: 1}
