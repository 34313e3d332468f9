# Each alert fires for its series, and for no other series of the same test.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="reprise",instance="a"}', values: 0x40}
    alert_rule_test:
      - alertname: RepriseNodeDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", instance: "a", severity: "warning"}
            exp_annotations: {summary: "a does not answer scrapes."}

  - interval: 1m
    input_series:
      - {series: 'reprise_serving{job="reprise",group="0",slot="0"}', values: 0x40}
      - {series: 'reprise_serving{job="reprise",group="0",slot="1"}', values: 0x40}
      - {series: 'reprise_serving{job="reprise",group="0",slot="2"}', values: 0x40}
      - {series: 'reprise_serving{job="reprise",group="0",slot="3"}', values: 0x40}
      - {series: 'reprise_serving{job="reprise",group="0",slot="4"}', values: 0x40}
    alert_rule_test:
      - alertname: RepriseGroupHasNoLeader
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "critical"}
            exp_annotations: {summary: "Group 0 has no serving leader."}

  # The whole group has disappeared.
  - interval: 1m
    input_series:
      - {series: 'reprise_serving{job="reprise",group="0",slot="0"}', values: 1x10 stale}
    alert_rule_test:
      - alertname: RepriseGroupHasNoLeader
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "critical"}
            exp_annotations: {summary: "Group 0 has no serving leader."}

  # Leadership moves.
  - interval: 1m
    input_series:
      - {series: 'reprise_serving{job="reprise",group="0",slot="0"}', values: 1x20 0x20}
      - {series: 'reprise_serving{job="reprise",group="0",slot="1"}', values: 0x20 1x20}
    alert_rule_test:
      - alertname: RepriseGroupHasNoLeader
        eval_time: 35m
        exp_alerts: []

  - interval: 1m
    input_series:
      - {series: 'reprise_ready{job="reprise",group="0",slot="0"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="1"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="2"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="3"}', values: 0x40}
    alert_rule_test:
      - alertname: RepriseGroupToleratesNoFailure
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "critical"}
            exp_annotations: {summary: "Group 0 has at most three ready nodes."}

  - interval: 1m
    input_series:
      - {series: 'reprise_ready{job="reprise",group="0",slot="0"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="1"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="2"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="3"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseGroupToleratesNoFailure
        eval_time: 35m
        exp_alerts: []

  - interval: 1m
    input_series:
      - {series: 'reprise_ready{job="reprise",group="0",slot="0"}', values: 0x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="1"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="2"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="3"}', values: 1x40}
      - {series: 'reprise_ready{job="reprise",group="0",slot="4"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseNodeNotReady
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "warning"}
            exp_annotations: {summary: "Node 0/0 is not ready. Its /readyz gives the cause."}

  - interval: 1m
    input_series:
      - {series: 'reprise_loop_stall_seconds{job="reprise",group="0",slot="0"}', values: 15x40}
      - {series: 'reprise_loop_stall_seconds{job="reprise",group="0",slot="1"}', values: 0.4x40}
    alert_rule_test:
      - alertname: RepriseEventLoopStalled
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "critical"}
            exp_annotations: {summary: "Node 0/0 has an event loop that does not respond."}

  - interval: 1m
    input_series:
      - {series: 'reprise_alarm{job="reprise",group="0",slot="0",kind="diverged"}', values: 1x40}
      - {series: 'reprise_alarm{job="reprise",group="0",slot="1",kind="dissent"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseStateDiverged
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", kind: "diverged", severity: "critical"}
            exp_annotations: {summary: "Node 0/0 has another state than the majority."}

  - interval: 1m
    input_series:
      - {series: 'reprise_alarm{job="reprise",group="0",slot="0",kind="exclusion"}', values: 1x40}
      - {series: 'reprise_alarm{job="reprise",group="0",slot="1",kind="exclusion"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseAlarm
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", kind: "exclusion", severity: "warning"}
            exp_annotations: {summary: "Group 0 has the alarm exclusion."}

  - interval: 1m
    input_series:
      - {series: 'reprise_replica_restarts_total{job="reprise",group="0",slot="0"}', values: 0x30 1x10}
    alert_rule_test:
      - alertname: RepriseReplicaRestarted
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "warning"}
            exp_annotations: {summary: "Node 0/0 restarted its replica after a fault. Its log gives the cause."}

  - interval: 1m
    input_series:
      - {series: 'reprise_term_changes_total{job="reprise",group="0",slot="0"}', values: 0+1x40}
    alert_rule_test:
      - alertname: RepriseFrequentLeaderChanges
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "warning"}
            exp_annotations: {summary: "Group 0 changes its leader often."}

  - interval: 1m
    input_series:
      - {series: 'reprise_history_complete{job="reprise",group="0",slot="0"}', values: 0x40}
      - {series: 'reprise_history_complete{job="reprise",group="0",slot="1"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseHistoryIncomplete
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "warning"}
            exp_annotations: {summary: "Node 0/0 has been copying the history for 30 minutes."}

  - interval: 1m
    input_series:
      - {series: 'reprise_outcomes_total{job="reprise",group="0",slot="0",status="aborted",code="replay_mismatch"}', values: 0x30 1x10}
    alert_rule_test:
      - alertname: RepriseReplayMismatch
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "critical"}
            exp_annotations: {summary: "Group 0 aborted transactions whose replays differed."}

  - interval: 1m
    input_series:
      - {series: 'reprise_held_transactions{job="reprise",group="0",slot="0"}', values: 2x40}
      - {series: 'reprise_held_transactions{job="reprise",group="0",slot="1"}', values: 2x40}
      - {series: 'reprise_held_transactions{job="reprise",group="0",slot="2"}', values: 2x40}
      - {series: 'reprise_held_transactions{job="reprise",group="0",slot="3"}', values: 2x40}
      - {series: 'reprise_held_transactions{job="reprise",group="0",slot="4"}', values: 2x40}
    alert_rule_test:
      - alertname: RepriseTransactionsHeld
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "warning"}
            exp_annotations: {summary: "Group 0 holds transactions after a panic. Deploy a fix and migrate them."}

  - interval: 1m
    input_series:
      - {series: 'reprise_write_errors_total{job="reprise",group="0",slot="0",code="overloaded"}', values: 0+10x40}
    alert_rule_test:
      - alertname: RepriseOverloaded
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "warning"}
            exp_annotations: {summary: "Group 0 refuses writes as overloaded."}

  - interval: 1m
    input_series:
      - {series: 'reprise_outbox_bytes{job="reprise",group="0",slot="0"}', values: 20000000x40}
    alert_rule_test:
      - alertname: RepriseOutboxLarge
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "warning"}
            exp_annotations: {summary: "Group 0 has messages that other groups do not acknowledge."}

  - interval: 1m
    input_series:
      - {series: 'reprise_outcome_latency_seconds_bucket{job="reprise",group="0",slot="0",le="1"}', values: 0x40}
      - {series: 'reprise_outcome_latency_seconds_bucket{job="reprise",group="0",slot="0",le="2.5"}', values: 0+100x40}
      - {series: 'reprise_outcome_latency_seconds_bucket{job="reprise",group="0",slot="0",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - alertname: RepriseSlowOutcomes
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "warning"}
            exp_annotations: {summary: "Group 0 takes more than 1 s from resumption to outcome at p99."}

  - interval: 1m
    input_series:
      - {series: 'reprise_fsync_duration_seconds_bucket{job="reprise",group="0",slot="0",file="log",le="0.1"}', values: 0x40}
      - {series: 'reprise_fsync_duration_seconds_bucket{job="reprise",group="0",slot="0",file="log",le="0.25"}', values: 0+100x40}
      - {series: 'reprise_fsync_duration_seconds_bucket{job="reprise",group="0",slot="0",file="log",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - alertname: RepriseSlowFsync
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "warning"}
            exp_annotations: {summary: "Node 0/0 takes more than 100 ms per fsync of its log at p99."}

  - interval: 1m
    input_series:
      - {series: 'reprise_fetches_total{job="reprise",group="0",slot="0",endpoint="a",result="ok"}', values: 0+90x40}
      - {series: 'reprise_fetches_total{job="reprise",group="0",slot="0",endpoint="a",result="lost"}', values: 0+10x40}
      - {series: 'reprise_fetches_total{job="reprise",group="0",slot="0",endpoint="b",result="ok"}', values: 0+99x40}
      - {series: 'reprise_fetches_total{job="reprise",group="0",slot="0",endpoint="b",result="lost"}', values: 0+1x40}
    alert_rule_test:
      - alertname: RepriseFetchesFailing
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", endpoint: "a", severity: "warning"}
            exp_annotations: {summary: "More than 5% of the fetches from a fail."}

  - interval: 1m
    input_series:
      - {series: 'reprise_worker_restarts_total{job="reprise",group="0",slot="0"}', values: 0+5x40}
    alert_rule_test:
      - alertname: RepriseWorkersRestarting
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "warning"}
            exp_annotations: {summary: "Node 0/0 loses worker processes often."}

  - interval: 1m
    input_series:
      - {series: 'reprise_disk_available_bytes{job="reprise",group="0",slot="0"}', values: 10x40}
      - {series: 'reprise_disk_available_bytes{job="reprise",group="0",slot="1"}', values: 50x40}
      - {series: 'reprise_disk_size_bytes{job="reprise",group="0",slot="0"}', values: 100x40}
      - {series: 'reprise_disk_size_bytes{job="reprise",group="0",slot="1"}', values: 100x40}
    alert_rule_test:
      - alertname: RepriseDiskAlmostFull
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", slot: "0", severity: "critical"}
            exp_annotations: {summary: "Node 0/0 has less than 15% of its disk free."}

  - interval: 1m
    input_series:
      - {series: 'reprise_alarm{job="reprise",group="0",slot="0",kind="signature"}', values: 0x34 1 0x5}
      - {series: 'reprise_alarm{job="reprise",group="1",slot="0",kind="paused"}', values: 1x40}
    alert_rule_test:
      - alertname: RepriseInvalidSignatures
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "0", severity: "critical"}
            exp_annotations: {summary: "Group 0 rejects the signatures of replies, so their fetches wait. Check public_keys."}
      - alertname: RepriseAlarm
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: "reprise", group: "1", kind: "paused", severity: "warning"}
            exp_annotations: {summary: "Group 1 has the alarm paused."}
