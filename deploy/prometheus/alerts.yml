# Alerts for Prometheus. Scrape all coordinators of one cluster under one job (docs/operations.md).
# Each tells of the whole cluster, so `max` or `min` picks one figure. A dead machine alone is no alert.
groups:
  - name: medoid
    rules:
      - alert: MedoidSilent
        expr: >-
          (max by (job) (present_over_time(medoid_safe[1d])) unless max by (job) (medoid_safe))
          or absent_over_time(medoid_safe[1d])
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No coordinator gives its metrics. Check them, etcd and the token of Prometheus."}
      - alert: MedoidNeedsPerson
        expr: max by (job) (medoid_needs_person) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: The cluster cannot mend itself. `medoid status` says why.}
      - alert: MedoidFilesOutOfReach
        expr: max by (job) (medoid_unreachable_files) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node that is up has {{ $value }} of the files. Start the machines that are down."}
      - alert: MedoidNotSafe
        expr: min by (job) (medoid_safe) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: The cluster has not been safe for 30 minutes. `medoid status` says why.}
      - alert: MedoidDiskNearlyFull
        expr: max by (job, machine, mount) (medoid_machine_disk_free_bytes / medoid_machine_disk_bytes) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.mount }} on {{ $labels.machine }} is over 90% full."}
      - alert: MedoidMemoryShort
        expr: max by (job, machine) (medoid_machine_memory_available_bytes / medoid_machine_memory_bytes) < 0.05
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.machine }} has under 5% of its memory left. Lower its --memory."}
      - alert: MedoidWorkPilesUp
        expr: >-
          sum by (job) (medoid_tasks_waiting)
          > 20 * sum by (job) (max by (job, machine) (medoid_machine_cores * medoid_machine_up))
        for: 1h
        labels: {severity: warning}
        annotations: {summary: Each core has had over 20 unfinished tasks for an hour. `medoid top` shows whose.}
      - alert: MedoidRequestsFail
        expr: >-
          sum by (job) (rate(medoid_requests_total{status=~"5.."}[10m]))
          > 0.05 * sum by (job) (rate(medoid_requests_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Over 5% of the requests fail through no fault of their own.}
