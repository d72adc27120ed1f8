# Example Prometheus rules. They assume jobs named splitpoint-node and splitpoint-sweeper.
groups:
  - name: splitpoint-rooms
    rules:
      - alert: SplitpointNewSplit
        # The second half catches a split found before a sweeper's first scrape.
        expr: |
          increase(splitpoint_sweeper_new_splits_total[10m]) > 0
          or (splitpoint_sweeper_new_splits_total > 0 unless splitpoint_sweeper_new_splits_total offset 10m)
        labels: {severity: page}
        annotations:
          summary: Replicas have split. Run `splitpoint splits`, then `splitpoint bisect ROOM`.
      - alert: SplitpointNoSweeper
        expr: max(splitpoint_node_sweepers) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: No sweeper is at work, so splits go unnoticed and verdicts get slower.
      - alert: SplitpointSweeperLag
        expr: splitpoint_sweeper_lag_seconds > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} can't keep up. Start another."
      - alert: SplitpointSweepFailing
        expr: splitpoint_sweeper_failing_rooms > 0 or increase(splitpoint_sweeper_webhook_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} can't sweep some rooms or reach its webhook. See its log."

  - name: splitpoint-capture
    rules:
      - alert: SplitpointCaptureLag
        expr: max(splitpoint_node_capture_lag_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A recorder is more than 10 seconds behind, so queries about its rooms are refused.
      - alert: SplitpointNodeDown
        expr: up{job="splitpoint-node"} == 0 or splitpoint_node_disk_failing == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The node {{ $labels.instance }} takes no records. A second failure would stop capture."
      - alert: SplitpointMissingCopies
        expr: splitpoint_node_ready == 0 or splitpoint_node_repair_lag_seconds > 300
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The node {{ $labels.instance }} may lack copies. See `splitpoint status`."
      - alert: SplitpointDamagedCopies
        expr: splitpoint_node_damaged_ranges > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The node {{ $labels.instance }} has damage that it can't mend. Run `splitpoint verify`."
