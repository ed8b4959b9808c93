# promtool test rules packaging/prometheus/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster, with one restart and a new backup, raises nothing
    interval: 1m
    input_series:
      - {series: 'cutline_restorable_lag_seconds{instance="a",group="s0"}', values: 11x40}
      - {series: 'cutline_oplog_headroom_seconds{instance="a",group="s0"}', values: 7200x40}
      - {series: 'cutline_backup_overdue_seconds{instance="a",group="s0"}', values: 0x40}
      - {series: 'cutline_log_token{instance="a",group="s0"}', values: 3x20 4x20}
      - {series: 'cutline_operation_token{instance="a",group="s0"}', values: 3x20 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: each trouble raises one alert, however many agents report it
    interval: 1m
    input_series:
      - {series: 'cutline_restorable_lag_seconds{instance="a",group="s0"}', values: 0+60x400}
      - {series: 'cutline_restorable_lag_seconds{instance="b",group="s0"}', values: 0+60x400}
      - {series: 'cutline_oplog_headroom_seconds{instance="a",group="s0"}', values: 600x400}
      - {series: 'cutline_backup_overdue_seconds{instance="a",group="s0"}', values: 0+60x400}
      - {series: 'cutline_backup_overdue_seconds{instance="c",group="s1"}', values: 0+60x400}
      - {series: 'cutline_last_backup_timestamp_seconds{instance="a",group="s0"}', values: 0x400}
      - {series: 'cutline_last_backup_failed{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_dirty{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_log_token{instance="a",group="s0"}', values: 1+1x400}
      - {series: 'cutline_store_up{instance="a",group="s0"}', values: 0x400}
      - {series: 'up{instance="d",job="cutline"}', values: 0x400}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 390m
        exp_samples:
          - {labels: '{alertname="CutlineRestorableTimeLags"}', value: 1}
          - {labels: '{alertname="CutlineOplogHeadroomLow"}', value: 1}
          - {labels: '{alertname="CutlineBackupOverdue"}', value: 1}
          - {labels: '{alertname="CutlineNoGoodBackup"}', value: 1}
          - {labels: '{alertname="CutlineLastBackupFailed"}', value: 1}
          - {labels: '{alertname="CutlineRestoreUnfinished"}', value: 1}
          - {labels: '{alertname="CutlineFrequentTakeovers"}', value: 1}
          - {labels: '{alertname="CutlineStoreUnreachable"}', value: 1}
          - {labels: '{alertname="CutlineAgentDown"}', value: 1}
