# For each alert, a time at which it must be silent, and one at which it must fire.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart is no alert; staying down is
    interval: 1m
    input_series:
      - {series: 'up{job="twinvol",instance="a:9"}', values: 1 0 1 0 0 0}
      - {series: 'up{job="other",instance="b:9"}', values: 0x5}
    alert_rule_test:
      - {alertname: TwinvolDown, eval_time: 4m, exp_alerts: []}
      - alertname: TwinvolDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: twinvol, instance: "a:9", severity: critical}
            exp_annotations:
              summary: "a:9 does not answer"
              description: "Run `twinvol health` there, and move clients to the other node if it is down."

  - name: a divergence
    interval: 1m
    input_series:
      - {series: 'twinvol_state{volume="v",node="a",state="diverged"}', values: 0 0 1 1}
      - {series: 'twinvol_state{volume="v",node="a",state="connected"}', values: 1 1 0 0}
    alert_rule_test:
      - {alertname: TwinvolDiverged, eval_time: 2m, exp_alerts: []}
      - alertname: TwinvolDiverged
        eval_time: 3m
        exp_alerts:
          - exp_labels: {volume: v, node: a, state: diverged, severity: critical}
            exp_annotations:
              summary: "v on a has diverged"
              description: "See `twinvol diff`, and choose with `twinvol resolve`."

  - name: an ERR, but not a WARN or a second alert for a divergence
    interval: 1m
    input_series:
      - {series: 'twinvol_problem{volume="v",node="a",id="DISK_FULL",level="err"}', values: 0 1x3}
      - {series: 'twinvol_problem{volume="v",node="a",id="DIVERGED",level="err"}', values: 1x4}
      - {series: 'twinvol_problem{volume="v",node="a",id="COPIES_HELD",level="warn"}', values: 1x4}
    alert_rule_test:
      - {alertname: TwinvolNeedsOperator, eval_time: 2m, exp_alerts: []}
      - alertname: TwinvolNeedsOperator
        eval_time: 3m
        exp_alerts:
          - exp_labels: {volume: v, node: a, id: DISK_FULL, level: err, severity: critical}
            exp_annotations:
              summary: "v on a has the problem DISK_FULL"
              description: "`twinvol status` says what to do."

  - name: a loss at once, even of unknown size, and with no second alert
    interval: 1m
    input_series:
      - {series: 'twinvol_unaccepted_loss_bytes{volume="v",node="a"}', values: 0x5}
      - {series: 'twinvol_problem{volume="v",node="a",id="WRITES_LOST",level="err"}', values: 0 1x4}
    alert_rule_test:
      - {alertname: TwinvolWritesLost, eval_time: 0m, exp_alerts: []}
      - {alertname: TwinvolNeedsOperator, eval_time: 4m, exp_alerts: []}
      - alertname: TwinvolWritesLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {volume: v, node: a, id: WRITES_LOST, level: err, severity: critical}
            exp_annotations:
              summary: "v on a lacks writes that went with a disk"
              description: "Bring that disk back, or run `twinvol accept`."

  - name: a new refusal, but not old ones
    interval: 1m
    input_series:
      - {series: 'twinvol_refused_writes_total{volume="v",node="a"}', values: 7x5 8 8}
      - {series: 'twinvol_refused_openings_total{volume="v",node="a"}', values: 3x5 4 4}
    alert_rule_test:
      - {alertname: TwinvolOpeningsRefused, eval_time: 5m, exp_alerts: []}
      - alertname: TwinvolOpeningsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a has refused to open for a client"
              description: "The log names the client and the reason. Point probes at NAME.ro, and backups at NAME@now."
      - {alertname: TwinvolWritesRefused, eval_time: 5m, exp_alerts: []}
      - alertname: TwinvolWritesRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a has a client that tries to write without the hold"
              description: "`twinvol hold` shows the holder, and the log names the client."

  - name: a short cut is no alert; a long one is
    interval: 1m
    input_series:
      - {series: 'twinvol_state{volume="v",node="a",state="separated"}', values: 1 1 1 0 1x6}
    alert_rule_test:
      - {alertname: TwinvolNotMirroring, eval_time: 8m, exp_alerts: []}
      - alertname: TwinvolNotMirroring
        eval_time: 9m
        exp_alerts:
          - exp_labels: {volume: v, node: a, state: separated, severity: warning}
            exp_annotations:
              summary: "v on a is separated"
              description: "Restore the link or the other node."

  - name: an hour of writing alone, but not of a divergence that is on both disks
    interval: 1m
    input_series:
      - {series: 'twinvol_changed_age_seconds{volume="v",node="a"}', values: 0+60x70}
      - {series: 'twinvol_unmirrored_bytes{volume="v",node="a"}', values: 4096x70}
      - {series: 'twinvol_changed_age_seconds{volume="w",node="a"}', values: 0+60x70}
      - {series: 'twinvol_unmirrored_bytes{volume="w",node="a"}', values: 0x60 4096 0x8}
    alert_rule_test:
      - {alertname: TwinvolWritesAtRisk, eval_time: 60m, exp_alerts: []}
      - alertname: TwinvolWritesAtRisk
        eval_time: 61m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: critical}
            exp_annotations:
              summary: "v on a has had writes on one disk only for over an hour"
              description: "Restore the link or the other node's disk."

  - name: a replica whose source stays away, but not one in a short cut
    interval: 1m
    input_series:
      - {series: 'twinvol_problem{volume="v",node="a",id="REPLICA_HELD",level="err"}', values: 1 1 0 1x3}
    alert_rule_test:
      - {alertname: TwinvolReplicaHeld, eval_time: 4m, exp_alerts: []}
      - {alertname: TwinvolNeedsOperator, eval_time: 5m, exp_alerts: []}
      - alertname: TwinvolReplicaHeld
        eval_time: 5m
        exp_alerts:
          - exp_labels: {volume: v, node: a, id: REPLICA_HELD, level: err, severity: critical}
            exp_annotations:
              summary: "v on a has writes of its absent peer outside the volume"
              description: "Bring the other node back, or see `twinvol copies` and `twinvol promote`."

  - name: a cut every minute, but not a restart that resets the counter
    interval: 1m
    input_series:
      - {series: 'twinvol_separations_total{volume="v",node="a"}', values: 0+1x20}
      - {series: 'twinvol_separations_total{volume="v",node="b"}', values: 500x5 0x14}
    alert_rule_test:
      - {alertname: TwinvolFlapping, eval_time: 8m, exp_alerts: []}
      - alertname: TwinvolFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a keeps losing its link"
              description: "`twinvol audit` gives the cause of each cut."

  - name: a resync that stops, but not one that is slow
    interval: 1m
    input_series:
      - {series: 'twinvol_resync_remaining_bytes{volume="v",node="a"}', values: 0 9000-1000x4 5000x30}
      - {series: 'twinvol_resync_remaining_bytes{volume="v",node="b"}', values: 0 9000-10x35}
    alert_rule_test:
      - {alertname: TwinvolResyncStalled, eval_time: 20m, exp_alerts: []}
      - alertname: TwinvolResyncStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a has a resync that is not moving"
              description: "If it is paused, run `twinvol resync --resume`."

  - name: a copy turns a week old
    interval: 1m
    input_series:
      - {series: 'twinvol_oldest_copy_age_seconds{volume="v",node="a"}', values: 604700+60x3}
    alert_rule_test:
      - {alertname: TwinvolCopyForgotten, eval_time: 1m, exp_alerts: []}
      - alertname: TwinvolCopyForgotten
        eval_time: 2m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a has held a divergence copy for over a week"
              description: "Recover what is needed from it, then `twinvol release`."

  - name: an audit log that cannot be written, but not a resync
    interval: 1m
    input_series:
      - {series: 'twinvol_problem{volume="v",node="a",id="AUDIT_LOG_BEHIND",level="warn"}', values: 1x6}
      - {series: 'twinvol_problem{volume="v",node="a",id="RESYNCING",level="warn"}', values: 1x6}
    alert_rule_test:
      - {alertname: TwinvolNeedsAttention, eval_time: 4m, exp_alerts: []}
      - alertname: TwinvolNeedsAttention
        eval_time: 5m
        exp_alerts:
          - exp_labels: {volume: v, node: a, id: AUDIT_LOG_BEHIND, level: warn, severity: warning}
            exp_annotations:
              summary: "v on a has the problem AUDIT_LOG_BEHIND"
              description: "`twinvol status` says what to do."

  - name: a disk that is filling, but not one that is as full and steady
    interval: 1m
    input_series:
      - {series: 'twinvol_room_bytes{volume="v",node="a"}', values: 300-2x60}
      - {series: 'twinvol_disk_size_bytes{volume="v",node="a"}', values: 1000x60}
      - {series: 'twinvol_room_bytes{volume="v",node="b"}', values: 200x60}
      - {series: 'twinvol_disk_size_bytes{volume="v",node="b"}', values: 1000x60}
    alert_rule_test:
      - {alertname: TwinvolDiskFilling, eval_time: 30m, exp_alerts: []}
      - alertname: TwinvolDiskFilling
        eval_time: 45m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: warning}
            exp_annotations:
              summary: "v on a will fill its disk within four hours"
              description: "Free space on it, or release a divergence copy."

  - name: a new failure, but not old ones
    interval: 1m
    input_series:
      - {series: 'twinvol_request_errors_total{volume="v",node="a",operation="read"}', values: 7x5 8 8}
      - {series: 'twinvol_request_errors_total{volume="v",node="a",operation="write"}', values: 0x7}
    alert_rule_test:
      - {alertname: TwinvolRequestsFailing, eval_time: 5m, exp_alerts: []}
      - alertname: TwinvolRequestsFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {volume: v, node: a, severity: critical}
            exp_annotations:
              summary: "v on a is failing its clients' requests"
              description: "See `twinvol status`, and check the file system on the volume."

  - name: one write in ten is slow, but not one in a thousand
    interval: 1m
    input_series:
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="a",operation="write",le="0.1"}', values: 0+900x15}
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="a",operation="write",le="0.25"}', values: 0+1000x15}
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="a",operation="write",le="+Inf"}', values: 0+1000x15}
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="b",operation="write",le="0.1"}', values: 0+999x15}
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="b",operation="write",le="0.25"}', values: 0+1000x15}
      - {series: 'twinvol_request_duration_seconds_bucket{volume="v",node="b",operation="write",le="+Inf"}', values: 0+1000x15}
    alert_rule_test:
      - {alertname: TwinvolSlowWrites, eval_time: 9m, exp_alerts: []}
      - alertname: TwinvolSlowWrites
        eval_time: 12m
        exp_alerts:
          - exp_labels: {volume: v, node: a, operation: write, severity: warning}
            exp_annotations:
              summary: "v on a takes over 100 ms for one write in a hundred"
              description: "Compare both nodes' twinvol_disk_sync_duration_seconds; if neither is slow, check the link."
