# Example Prometheus rules. They assume jobs named splitpoint-node and splitpoint-sweeper.
# Where one Prometheus scrapes several clusters, each one's targets need their own `namespace` label.
groups:
  - name: splitpoint-rooms
    rules:
      - alert: SplitpointNewSplit
        # It goes by when a split was found, so no failed scrape or restart makes an old one look new.
        # Keep it if the sweepers post to Alertmanager too: it pages when their posts don't arrive.
        # docs/alerts.md has an inhibit rule that keeps it quiet while they do.
        expr: time() - max by (namespace) (max_over_time(splitpoint_sweeper_newest_split_timestamp_seconds[10m])) < 600
        labels: {severity: page}
        annotations:
          summary: Replicas have split. Run `splitpoint splits`, then `splitpoint bisect ROOM`.
      - alert: SplitpointNoSweeper
        expr: max by (namespace) (splitpoint_node_sweepers) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: No sweeper is at work, so splits go unnoticed and verdicts get slower.
      - alert: SplitpointSweeperDown
        # A pod that is never scheduled is no target. Beside another sweeper, only Kubernetes' own metrics show that.
        expr: up{job="splitpoint-sweeper"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} is down. If no other may read its rooms, their splits go unnoticed."
      - alert: SplitpointSweeperLag
        expr: splitpoint_sweeper_lag_seconds > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} can't keep up. Start another."
      - alert: SplitpointSweepFailing
        expr: splitpoint_sweeper_failing_rooms > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} can't sweep some rooms. See `splitpoint splits` and its log."
      - alert: SplitpointSweeperStalled
        expr: splitpoint_sweeper_stalled == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The sweeper {{ $labels.instance }} gives its rooms no turn, so splits go unnoticed."
      - alert: SplitpointWrongReducer
        expr: splitpoint_sweeper_wrong_reducer_rooms > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The sweeper {{ $labels.instance }} has another reducer than some rooms' replicas. See `splitpoint splits`."
      - alert: SplitpointUnexplainedDifference
        expr: splitpoint_sweeper_unexplained_rooms > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The replicas of some rooms differ, or aren't known to have healed, and no split can be named. See `splitpoint splits`."
      - alert: SplitpointUnwatchedReplica
        expr: splitpoint_sweeper_unwatched_rooms > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some replicas can't be compared since a gap, so their splits are missed. See `splitpoint splits`."
      - alert: SplitpointWebhookStuck
        expr: splitpoint_sweeper_webhook_queue_age_seconds > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The sweeper {{ $labels.instance }} has splits that its webhook doesn't take. See its log."
      - alert: SplitpointWebhookFailing
        # One instance of Alertmanager can fail while another keeps the queue empty.
        expr: increase(splitpoint_sweeper_webhook_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A webhook URL of the sweeper {{ $labels.instance }} keeps failing. Its log says which."
      - alert: SplitpointReplicaBehind
        expr: sum by (namespace) (splitpoint_sweeper_behind_rooms) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Replicas have lacked events for minutes, as after a lost message. See `splitpoint splits`.

  - name: splitpoint-capture
    rules:
      - alert: SplitpointCaptureLag
        expr: max by (namespace) (splitpoint_node_capture_lag_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A recorder is more than 10 seconds behind, so queries about its rooms are refused.
      - alert: SplitpointPastCapacity
        expr: quantile by (namespace) (0.5, splitpoint_node_shed_ratio) > 0.01
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The cluster is past its capacity, so some rooms wait in the recorders' spools. Add nodes before those fill.
      - alert: SplitpointSilentRecorder
        expr: max by (namespace) (splitpoint_node_silent_logs) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A recorder is frozen, cut off or dead, so queries about its rooms are refused. See `splitpoint status`.
      - alert: SplitpointNodeDown
        expr: up{job="splitpoint-node"} == 0 or splitpoint_node_disk_failing == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The node {{ $labels.instance }} takes no records. A second failure would stop capture."
      - alert: SplitpointNodeMissing
        # A pod that can't start is no target, and so has no `up`.
        expr: min by (namespace) (splitpoint_node_silent_peers) > 0 unless on (namespace) up{job="splitpoint-node"} == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A node that Prometheus doesn't know of is down. A second failure would stop capture. See `splitpoint status`.
      - alert: SplitpointDiskFilling
        expr: splitpoint_node_disk_free_bytes / splitpoint_node_disk_size_bytes < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The node {{ $labels.instance }} has under 15% of its disk left. Add nodes, or shorten the retention."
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
