# Prometheus alert rules for twinvol. They expect its nodes in a job called "twinvol".
# After a change, run `promtool test rules alerts-test.yml`.
groups:
  - name: twinvol
    rules:
      - alert: TwinvolDown
        expr: up{job="twinvol"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.instance }} does not answer"
          description: "Run `twinvol health` there, and move clients to the other node if it is down."

      - alert: TwinvolDiverged
        expr: twinvol_state{state="diverged"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has diverged"
          description: "See `twinvol diff`, and choose with `twinvol resolve`."

      - alert: TwinvolNeedsOperator
        expr: twinvol_problem{level="err",id!~"DIVERGED|WRITES_LOST|REPLICA_HELD"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has the problem {{ $labels.id }}"
          description: "`twinvol status` says what to do."

      # Not by its bytes, which are only an upper bound.
      - alert: TwinvolWritesLost
        expr: twinvol_problem{id="WRITES_LOST"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} lacks writes that went with a disk"
          description: "Bring that disk back, or run `twinvol accept`."

      - alert: TwinvolWritesRefused
        expr: increase(twinvol_refused_writes_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has a client that tries to write without the hold"
          description: "`twinvol hold` shows the holder, and the log names the client."

      - alert: TwinvolOpeningsRefused
        expr: increase(twinvol_refused_openings_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has refused to open for a client"
          description: "The log names the client and the reason. Point probes at NAME.ro, and backups at NAME@now."

      - alert: TwinvolNotMirroring
        expr: twinvol_state{state="separated"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} is separated"
          description: "Restore the link or the other node."

      # Unlike the state, this age is not reset by a restart, or by a link that is up only for moments.
      # A diverged pair whose replicas are whole has old changes, but none that are at risk.
      - alert: TwinvolWritesAtRisk
        expr: twinvol_changed_age_seconds > 3600 and min_over_time(twinvol_unmirrored_bytes[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has had writes on one disk only for over an hour"
          description: "Restore the link or the other node's disk."

      - alert: TwinvolReplicaHeld
        expr: twinvol_problem{id="REPLICA_HELD"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has writes of its absent peer outside the volume"
          description: "Bring the other node back, or see `twinvol copies` and `twinvol promote`."

      - alert: TwinvolFlapping
        expr: increase(twinvol_separations_total[30m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} keeps losing its link"
          description: "`twinvol audit` gives the cause of each cut."

      # A resync that has just begun has grown too, hence the wait.
      - alert: TwinvolResyncStalled
        expr: twinvol_resync_remaining_bytes > 0 and delta(twinvol_resync_remaining_bytes[10m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has a resync that is not moving"
          description: "If it is paused, run `twinvol resync --resume`."

      - alert: TwinvolCopyForgotten
        expr: twinvol_oldest_copy_age_seconds > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has held a divergence copy for over a week"
          description: "Recover what is needed from it, then `twinvol release`."

      - alert: TwinvolNeedsAttention
        expr: twinvol_problem{id=~"SPACE_LOW|NO_RESERVE|SERVICE_STOPPED|SERVICE_DIFFERS|SERVICE_UNSAFE|NO_STANDBY|UNIT_FAILED|BACKUP_OLD|NOT_LISTENING|PATH_DOWN|SMALL_PACKETS|LONG_ROUND_TRIP|CERTIFICATE_DUE|DAMAGE_SEEN|COPIES_PILE_UP|COPY_OUTGROWS_DISK|COPY_UNREADABLE|CLIENT_FENCED|PEER_SLOW|PEER_LAGS|PEER_BLOCKS_LOST|MEMO_LATE|MEMO_SLOW|AUDIT_LOG_.+"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} has the problem {{ $labels.id }}"
          description: "`twinvol status` says what to do."

      - alert: TwinvolDiskFilling
        expr: predict_linear(twinvol_room_bytes[1h], 4 * 3600) < 0 and twinvol_room_bytes < twinvol_disk_size_bytes / 4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} will fill its disk within four hours"
          description: "Free space on it, or release a divergence copy."

      - alert: TwinvolRequestsFailing
        expr: sum without (operation) (increase(twinvol_request_errors_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} is failing its clients' requests"
          description: "See `twinvol status`, and check the file system on the volume."

      - alert: TwinvolSlowWrites
        expr: histogram_quantile(0.99, rate(twinvol_request_duration_seconds_bucket{operation="write"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ with or $labels.site $labels.pair }}{{ . }}: {{ end }}{{ $labels.volume }} on {{ $labels.node }} takes over 100 ms for one write in a hundred"
          description: "Compare both nodes' twinvol_disk_sync_duration_seconds; if neither is slow, check the link."
