# Alert rules for the scrape job "wuhollow". alerts.test.yml tests them with promtool.
groups:
  - name: wuhollow
    rules:
      - alert: WuhollowNodeDown
        expr: >-
          up{job="wuhollow"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not respond"
          description: "Read the node's log, and run wuhollow doctor."
      - alert: WuhollowNodeNotReady
        expr: >-
          wuhollow_node_ready{job="wuhollow"} == 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is still recovering"
          description: "Its /status names the phase, or the nodes that it waits for."
      - alert: WuhollowNodeRestarting
        expr: >-
          changes(process_start_time_seconds{job="wuhollow"}[30m]) > 2
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly"
          description: "The last lines of each run in its log name the cause."
      - alert: WuhollowNodeBehind
        expr: >-
          scalar(max(wuhollow_node_height{job="wuhollow"} offset 2m)) - wuhollow_node_height{job="wuhollow"} > 0
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is over two minutes behind another node"
          description: "Check its CPU, disk and connections."
      - alert: WuhollowOrderingStalled
        expr: >-
          (max without (queue) (wuhollow_orderer_backlog{job="wuhollow",queue=~"admitted_bytes|lane_bytes|certificates"}) > 0
          or (wuhollow_node_ready{job="wuhollow"} == 0 and on (instance) wuhollow_orderer_backlog{job="wuhollow"}))
          and on (instance) changes(wuhollow_node_height{job="wuhollow"}[2m]) == 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has pending transactions or cannot accept any, and finalizes no block"
          description: "Run wuhollow doctor to find the unreachable orderers."
      - alert: WuhollowCommitsStalled
        expr: >-
          increase(wuhollow_session_endorsed_total{job="wuhollow"}[5m]) > 0 and on (instance) changes(wuhollow_node_height{job="wuhollow"}[5m]) == 0
        for: 6m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps endorsing transactions and commits no block"
          description: "Run wuhollow doctor to find the unreachable orderers and peers."
      - alert: WuhollowMemberOverQuota
        expr: rate(wuhollow_orderer_events_total{job="wuhollow",event="bundle_over_quota"}[5m]) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses a member that exceeds max_organization_bytes_per_second"
          description: "The orderer's metric of admitted bytes names the member."
      - alert: WuhollowOrdererClockWrong
        expr: abs(wuhollow_orderer_clock_offset_seconds{job="wuhollow"}) > 10
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 10 s from the network's time"
          description: "Check its time synchronization."
      - alert: WuhollowChainForked
        expr: >-
          wuhollow_chain_forked{job="wuhollow"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has seen a final header that contradicts its blocks"
          description: "Its /status names the signers. Stop the orderers, and run wuhollow audit on them and the peers."
      - alert: WuhollowCommitHashMismatch
        expr: >-
          wuhollow_commit_hash_mismatches{job="wuhollow"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has a commit hash that differs from another peer's"
          description: "Its /status names the other peer. Run wuhollow audit on both."
      - alert: WuhollowPeerHalted
        expr: >-
          wuhollow_peer_halted{job="wuhollow"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} is halted, because its ledger contradicts another"
          description: "halt in its /status has the reason and the remedy."
      - alert: WuhollowPaymentUndecrypted
        expr: >-
          wuhollow_payments_undecrypted{job="wuhollow"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot decrypt a payment, so an account is unavailable"
          description: "Restore the keys that missing_encryption_keys in its /status names. Otherwise audit the ledger."
      - alert: WuhollowRecoveryBlocked
        expr: >-
          wuhollow_recovery_blocked{job="wuhollow"} > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot repair, backfill or archive blocks"
          description: "recovery_failure in its /status has the cause."
      - alert: WuhollowHistoryStalled
        expr: >-
          wuhollow_history_lag_blocks{job="wuhollow"} > 32 and resets(wuhollow_history_lag_blocks{job="wuhollow"}[5m]) == 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} answers no current report, and its history does not catch up"
          description: "history in its /status has the cause, such as a missing JAR. Without one, check its CPU."
      - alert: WuhollowEncryptionKeyMissing
        expr: >-
          wuhollow_encryption_missing_keys{job="wuhollow"} > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} lacks a private encryption key of its member"
          description: "Copy keys/encryption from the member's directory or key backup."
      - alert: WuhollowManyInvalidTransactions
        expr: >-
          sum by (instance) (rate(wuhollow_transactions_total{job="wuhollow",flag!~"VALID|DUPLICATE"}[5m])) > 1 + 0.1 * sum by (instance) (rate(wuhollow_transactions_total{job="wuhollow"}[5m]))
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} finds over 10% of the transactions invalid"
          description: "The dashboard shows the flags."
      - alert: WuhollowDiskFilling
        expr: >-
          disk_free_bytes{job="wuhollow"} / disk_total_bytes{job="wuhollow"} < 0.15 or predict_linear(disk_free_bytes{job="wuhollow"}[1h], 86400) < 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free, or fills it within a day"
          description: "Enlarge the file system, or archive blocks."
      - alert: WuhollowDiskFull
        expr: >-
          disk_free_bytes{job="wuhollow"} < 2 ^ 30
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB of disk space"
          description: "The node halts when its disk is full. Enlarge the file system."
      - alert: WuhollowCertificateExpiring
        expr: >-
          wuhollow_tls_certificate_expiry_seconds{job="wuhollow"} - time() < 60 * 86400
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a TLS certificate that expires within 60 days"
          description: "Run wuhollow member renew."
      - alert: WuhollowCertificateNearlyExpired
        expr: >-
          wuhollow_tls_certificate_expiry_seconds{job="wuhollow"} - time() < 7 * 86400
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has a TLS certificate with under 7 days left"
          description: "Run wuhollow member renew."
      - alert: WuhollowOpenFilesNearLimit
        expr: >-
          process_files_open_files{job="wuhollow"} / process_files_max_files{job="wuhollow"} > 0.8
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors"
          description: "Raise LimitNOFILE."
