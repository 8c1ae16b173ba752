# `make alerts-check` runs these.
rule_files: [alerts.yml]
tests:
  - name: one coordinator is enough, and another cluster's is not
    interval: 1m
    input_series:
      - {series: 'medoid_safe{job="m", instance="a"}', values: 1x5 stale}
      - {series: 'medoid_safe{job="m", instance="b"}', values: 1x20 stale}
      - {series: 'medoid_safe{job="other"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: MedoidSilent}
      - eval_time: 30m
        alertname: MedoidSilent
        exp_alerts:
          - exp_labels: {job: m, severity: critical}
            exp_annotations: {summary: "No coordinator gives its metrics. Check them, etcd and the token of Prometheus."}
  - name: nothing was ever scraped
    interval: 1m
    input_series:
      - {series: 'up{job="m"}', values: 0x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: MedoidSilent
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No coordinator gives its metrics. Check them, etcd and the token of Prometheus."}
  - name: a short need of a person passes
    interval: 1m
    input_series:
      - {series: 'medoid_needs_person{job="m", instance="a"}', values: 0 1 1 0x5 1x10}
      - {series: 'medoid_needs_person{job="m", instance="b"}', values: 0 1 1 0x5 1x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: MedoidNeedsPerson}
      - eval_time: 15m
        alertname: MedoidNeedsPerson
        exp_alerts:
          - exp_labels: {job: m, severity: critical}
            exp_annotations: {summary: "The cluster cannot mend itself. `medoid status` says why."}
  - name: files out of reach are counted once
    interval: 1m
    input_series:
      - {series: 'medoid_unreachable_files{job="m", instance="a"}', values: 0x4 7x5}
      - {series: 'medoid_unreachable_files{job="m", instance="b"}', values: 0x4 7x5}
    alert_rule_test:
      - {eval_time: 6m, alertname: MedoidFilesOutOfReach}
      - eval_time: 8m
        alertname: MedoidFilesOutOfReach
        exp_alerts:
          - exp_labels: {job: m, severity: critical}
            exp_annotations: {summary: "No node that is up has 7 of the files. Start the machines that are down."}
  - name: repair has half an hour
    interval: 1m
    input_series:
      - {series: 'medoid_safe{job="m", instance="a"}', values: 1 0x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: MedoidNotSafe}
      - eval_time: 32m
        alertname: MedoidNotSafe
        exp_alerts:
          - exp_labels: {job: m, severity: warning}
            exp_annotations: {summary: "The cluster has not been safe for 30 minutes. `medoid status` says why."}
  - name: only the full disk is named
    interval: 1m
    input_series:
      - {series: 'medoid_machine_disk_bytes{job="m", instance="a", machine="m1", mount="/a"}', values: 100x20}
      - {series: 'medoid_machine_disk_free_bytes{job="m", instance="a", machine="m1", mount="/a"}', values: 9x20}
      - {series: 'medoid_machine_disk_bytes{job="m", instance="a", machine="m1", mount="/b"}', values: 100x20}
      - {series: 'medoid_machine_disk_free_bytes{job="m", instance="a", machine="m1", mount="/b"}', values: 11x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: MedoidDiskNearlyFull}
      - eval_time: 16m
        alertname: MedoidDiskNearlyFull
        exp_alerts:
          - exp_labels: {job: m, severity: warning, machine: m1, mount: /a}
            exp_annotations: {summary: "/a on m1 is over 90% full."}
  - name: only the machine that lacks memory is named
    interval: 1m
    input_series:
      - {series: 'medoid_machine_memory_bytes{job="m", instance="a", machine="m1"}', values: 100x20}
      - {series: 'medoid_machine_memory_available_bytes{job="m", instance="a", machine="m1"}', values: 6x20}
      - {series: 'medoid_machine_memory_bytes{job="m", instance="a", machine="m2"}', values: 100x20}
      - {series: 'medoid_machine_memory_available_bytes{job="m", instance="a", machine="m2"}', values: 4x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: MedoidMemoryShort
        exp_alerts:
          - exp_labels: {job: m, severity: warning, machine: m2}
            exp_annotations: {summary: "m2 has under 5% of its memory left. Lower its --memory."}
  - name: tasks add up over the coordinators, and live cores count once
    interval: 1m
    input_series:
      - {series: 'medoid_tasks_waiting{job="m", instance="a"}', values: 15x70 25x70}
      - {series: 'medoid_tasks_waiting{job="m", instance="b"}', values: 15x70 25x70}
      - {series: 'medoid_machine_cores{job="m", instance="a", machine="m1"}', values: 2x140}
      - {series: 'medoid_machine_up{job="m", instance="a", machine="m1"}', values: 1x140}
      - {series: 'medoid_machine_cores{job="m", instance="a", machine="m2"}', values: 2x140}
      - {series: 'medoid_machine_up{job="m", instance="a", machine="m2"}', values: 0x140}
      - {series: 'medoid_machine_cores{job="m", instance="b", machine="m1"}', values: 2x140}
      - {series: 'medoid_machine_up{job="m", instance="b", machine="m1"}', values: 1x140}
      - {series: 'medoid_machine_cores{job="m", instance="b", machine="m2"}', values: 2x140}
      - {series: 'medoid_machine_up{job="m", instance="b", machine="m2"}', values: 0x140}
    alert_rule_test:
      - {eval_time: 70m, alertname: MedoidWorkPilesUp}
      - eval_time: 135m
        alertname: MedoidWorkPilesUp
        exp_alerts:
          - exp_labels: {job: m, severity: warning}
            exp_annotations: {summary: "Each core has had over 20 unfinished tasks for an hour. `medoid top` shows whose."}
  - name: users' own errors do not count
    interval: 1m
    input_series:
      - {series: 'medoid_requests_total{job="m", instance="a", status="200"}', values: 0+100x60}
      - {series: 'medoid_requests_total{job="m", instance="a", status="400"}', values: 0+100x60}
      - {series: 'medoid_requests_total{job="m", instance="a", status="503"}', values: 0x30 0+50x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: MedoidRequestsFail}
      - eval_time: 55m
        alertname: MedoidRequestsFail
        exp_alerts:
          - exp_labels: {job: m, severity: warning}
            exp_annotations: {summary: "Over 5% of the requests fail through no fault of their own."}
