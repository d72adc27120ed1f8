# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a silent recorder is told of, but not one that merely restarts
    interval: 1m
    input_series:
      - {series: 'splitpoint_node_silent_logs{instance="a"}', values: 0 600 0x8 600x10}
      - {series: 'splitpoint_node_silent_logs{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SplitpointSilentRecorder", alertstate="firing"}[9m])
        eval_time: 9m
        exp_samples: []
      - expr: count(ALERTS{alertname="SplitpointSilentRecorder", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{}', value: 1}]

  - name: one tenant's sweeper dies beside another's
    interval: 1m
    input_series:
      - {series: 'splitpoint_node_sweepers{job="splitpoint-node",instance="node"}', values: 2x5 1x25}
      - {series: 'splitpoint_sweeper_stalled{job="splitpoint-sweeper",instance="acme"}', values: 0x5 stale}
      - {series: 'up{job="splitpoint-sweeper",instance="acme"}', values: 1x5 0x25}
      - {series: 'up{job="other",instance="no sweeper"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SplitpointSweeperDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="acme"}', value: 1}]

  - name: a replacement at a new address never starts, beside a sweeper that works
    interval: 1m
    input_series:
      - {series: 'splitpoint_node_sweepers{job="splitpoint-node",instance="node"}', values: 2x5 1x25}
      - {series: 'splitpoint_sweeper_stalled{job="splitpoint-sweeper",instance="old"}', values: 0x5 stale}
      - {series: 'up{job="splitpoint-sweeper",instance="old"}', values: 1x5 stale}
      - {series: 'up{job="splitpoint-sweeper",instance="new"}', values: _x6 0x24}
      - {series: 'up{job="splitpoint-sweeper",instance="other"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{alertname="SplitpointSweeperDown", instance="new"}', value: 1}]

  - name: one cluster hides nothing of another
    interval: 1m
    input_series:
      - {series: 'splitpoint_node_sweepers{namespace="staging"}', values: 1x30}
      - {series: 'splitpoint_node_sweepers{namespace="production"}', values: 0x30}
      - {series: 'splitpoint_node_capture_lag_seconds{namespace="staging"}', values: 20x30}
      - {series: 'splitpoint_node_capture_lag_seconds{namespace="production"}', values: 20x30}
      - {series: 'splitpoint_node_silent_logs{namespace="staging"}', values: 1x30}
      - {series: 'splitpoint_node_silent_logs{namespace="production"}', values: 1x30}
      - {series: 'splitpoint_sweeper_behind_rooms{namespace="staging"}', values: 1x30}
      - {series: 'splitpoint_sweeper_behind_rooms{namespace="production"}', values: 1x30}
      - {series: 'splitpoint_sweeper_newest_split_timestamp_seconds{namespace="staging"}', values: 0x19 1200x10}
      - {series: 'splitpoint_sweeper_newest_split_timestamp_seconds{namespace="production"}', values: 0x19 1200x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", namespace="production"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="SplitpointNoSweeper"}', value: 1}
          - {labels: '{alertname="SplitpointCaptureLag"}', value: 1}
          - {labels: '{alertname="SplitpointSilentRecorder"}', value: 1}
          - {labels: '{alertname="SplitpointReplicaBehind"}', value: 1}
          - {labels: '{alertname="SplitpointNewSplit"}', value: 1}
      - expr: ALERTS{alertname="SplitpointNoSweeper", namespace="staging"}
        eval_time: 25m
        exp_samples: []

  - name: a split pages for ten minutes, and not again after a failed scrape or a restart
    interval: 1m
    input_series:
      - series: splitpoint_sweeper_newest_split_timestamp_seconds{instance="a"}
        values: 0x19 1200x2 stale 1200x25 stale 1200x20 stale _x20 0 1200x20
      - series: splitpoint_sweeper_new_splits_total{instance="a"}
        values: 0x19 1x2 stale 1x25 stale 1x20 stale _x20 0x21
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SplitpointNewSplit"}[95m]) # the clock starts at 0, which also means no split
        eval_time: 110m
        exp_samples: &ten_minutes
          - labels: '{alertname="SplitpointNewSplit", alertstate="firing", severity="page"}'
            value: 10

  - name: a split that was found before the first scrape pages too
    interval: 1m
    input_series:
      - series: splitpoint_sweeper_newest_split_timestamp_seconds{instance="a"}
        values: _x20 1200x30
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SplitpointNewSplit"}[1h])
        eval_time: 50m
        exp_samples: *ten_minutes

  - name: a wrong reducer, an unexplained difference, a stuck webhook and a filling disk
    interval: 1m
    input_series:
      - {series: splitpoint_sweeper_wrong_reducer_rooms, values: 3x20}
      - {series: splitpoint_sweeper_unexplained_rooms, values: 1x20}
      - {series: splitpoint_sweeper_unwatched_rooms, values: 1x20}
      - {series: splitpoint_sweeper_webhook_queue_age_seconds, values: 0+60x20}
      - {series: splitpoint_sweeper_webhook_failures_total, values: 0+2x20}
      - {series: splitpoint_node_disk_free_bytes, values: 10x20}
      - {series: splitpoint_node_disk_size_bytes, values: 100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SplitpointWrongReducer"}', value: 1}
          - {labels: '{alertname="SplitpointUnexplainedDifference"}', value: 1}
          - {labels: '{alertname="SplitpointUnwatchedReplica"}', value: 1}
          - {labels: '{alertname="SplitpointWebhookStuck"}', value: 1}
          - {labels: '{alertname="SplitpointWebhookFailing"}', value: 1}
          - {labels: '{alertname="SplitpointDiskFilling"}', value: 1}

  - name: a node that is no target pages by its peers' word
    interval: 1m
    input_series:
      - {series: 'splitpoint_node_silent_peers{instance="a"}', values: 1x10}
      - {series: 'splitpoint_node_silent_peers{instance="b"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SplitpointNodeMissing"}', value: 1}
