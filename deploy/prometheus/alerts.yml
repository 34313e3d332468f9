# Example alerts for Reprise. Test them with: promtool test rules alerts_test.yml
groups:
  - name: reprise
    rules:
      - alert: RepriseNodeDown
        expr: up{job=~"reprise.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: RepriseGroupHasNoLeader
        # The second line covers a group none of whose nodes is scraped.
        expr: >-
          max by (job, group) (reprise_serving) == 0
          or (max by (job, group) (max_over_time(reprise_serving[1h])) unless max by (job, group) (reprise_serving))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no serving leader."

      - alert: RepriseGroupToleratesNoFailure
        expr: sum by (job, group) (reprise_ready) <= 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has at most three ready nodes."

      - alert: RepriseNodeNotReady
        expr: reprise_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} is not ready. Its /readyz gives the cause."

      - alert: RepriseEventLoopStalled
        expr: reprise_loop_stall_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} has an event loop that does not respond."

      - alert: RepriseStateDiverged
        expr: reprise_alarm{kind="diverged"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} has another state than the majority."

      - alert: RepriseInvalidSignatures
        # A reply may be forged, so there is no delay, and the alert outlasts the alarm.
        expr: max by (job, group) (max_over_time(reprise_alarm{kind="signature"}[10m])) == 1
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} rejects the signatures of replies, so their fetches wait. Check public_keys."

      - alert: RepriseAlarm
        # This includes a paused deployment, and a missing or failing endpoint.
        expr: max by (job, group, kind) (reprise_alarm{kind!~"diverged|signature"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has the alarm {{ $labels.kind }}."

      - alert: RepriseReplicaRestarted
        expr: increase(reprise_replica_restarts_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} restarted its replica after a fault. Its log gives the cause."

      - alert: RepriseFrequentLeaderChanges
        expr: max by (job, group) (increase(reprise_term_changes_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} changes its leader often."

      - alert: RepriseHistoryIncomplete
        expr: reprise_history_complete == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} has been copying the history for 30 minutes."

      - alert: RepriseReplayMismatch
        expr: sum by (job, group) (increase(reprise_outcomes_total{code="replay_mismatch"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} aborted transactions whose replays differed."

      - alert: RepriseTransactionsHeld
        expr: max by (job, group) (reprise_held_transactions) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} holds transactions after a panic. Deploy a fix and migrate them."

      - alert: RepriseOverloaded
        expr: sum by (job, group) (rate(reprise_write_errors_total{code="overloaded"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} refuses writes as overloaded."

      - alert: RepriseOutboxLarge
        expr: max by (job, group) (reprise_outbox_bytes) > 16 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has messages that other groups do not acknowledge."

      - alert: RepriseSlowOutcomes
        expr: histogram_quantile(0.99, sum by (job, group, le) (rate(reprise_outcome_latency_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} takes more than 1 s from resumption to outcome at p99."

      - alert: RepriseSlowFsync
        expr: histogram_quantile(0.99, sum by (job, group, slot, le) (rate(reprise_fsync_duration_seconds_bucket{file="log"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} takes more than 100 ms per fsync of its log at p99."

      - alert: RepriseFetchesFailing
        expr: >-
          sum by (job, endpoint) (rate(reprise_fetches_total{result!="ok"}[5m]))
          / sum by (job, endpoint) (rate(reprise_fetches_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the fetches from {{ $labels.endpoint }} fail."

      - alert: RepriseWorkersRestarting
        expr: increase(reprise_worker_restarts_total[10m]) > 20
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} loses worker processes often."

      - alert: RepriseDiskAlmostFull
        expr: reprise_disk_available_bytes / reprise_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.group }}/{{ $labels.slot }} has less than 15% of its disk free."
