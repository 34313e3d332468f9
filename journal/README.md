# Journal

Each entry records one design decision: its problem, the options, what failed and the measurements. Figures are those of the time;
the [manual](../README.md#documentation) has the current ones. "The starting design" is the plan from which the project began.

| Area | Entries |
|---|---|
| Execution | [step-function](step-function.md), [matching-in-apply](matching-in-apply.md), [executing-ahead](executing-ahead.md), [replay-before-commit](replay-before-commit.md), [faulty-follower-latency](faulty-follower-latency.md), [worker-exchange](worker-exchange.md), [worker-isolation](worker-isolation.md), [payload-encoding](payload-encoding.md), [output-confirmation](output-confirmation.md) |
| Transactions | [cross-group-commit](cross-group-commit.md), [home-commit](home-commit.md), [snapshot-reads](snapshot-reads.md), [group-time](group-time.md), [background-budget](background-budget.md), [bounded-apply](bounded-apply.md), [id-conflicts](id-conflicts.md), [timeout-order](timeout-order.md), [channel-order](channel-order.md), [deadlock-detection](deadlock-detection.md), [rejected-messages](rejected-messages.md), [default-ttl](default-ttl.md) |
| Fetches | [fetch-claims](fetch-claims.md), [fetch-client](fetch-client.md), [socket-loops](socket-loops.md), [signature-verification](signature-verification.md), [endpoint-misconfiguration](endpoint-misconfiguration.md), [fetch-certainty](fetch-certainty.md), [fetch-attestation](fetch-attestation.md), [leader-lease](leader-lease.md) |
| Consensus and recovery | [raft-driver](raft-driver.md), [log-stage](log-stage.md), [slow-leader](slow-leader.md), [old-disk-recovery](old-disk-recovery.md), [snapshot-confirmation](snapshot-confirmation.md), [catch-up](catch-up.md), [lost-group-state](lost-group-state.md) |
| Storage | [log-segments](log-segments.md), [log-recovery](log-recovery.md), [log-compression](log-compression.md), [state-containers](state-containers.md), [one-record-per-transaction](one-record-per-transaction.md), [committed-data-cache](committed-data-cache.md), [values-before-apply](values-before-apply.md), [history-layout](history-layout.md), [history-format](history-format.md), [history-recovery](history-recovery.md), [history-outside-snapshots](history-outside-snapshots.md), [id-lookup](id-lookup.md), [message-deduplication](message-deduplication.md) |
| Network and clients | [peer-transport](peer-transport.md), [file-transfer](file-transfer.md), [client-transport](client-transport.md), [client-batching](client-batching.md), [api-batches](api-batches.md), [leader-failure-detection](leader-failure-detection.md), [expired-outcomes](expired-outcomes.md), [stream-cursors](stream-cursors.md), [unknown-names](unknown-names.md) |
| Structure | [package-layout](package-layout.md), [leader-components](leader-components.md), [scheduling-stage](scheduling-stage.md), [mechanisms-measured-alone](mechanisms-measured-alone.md) |
| Performance | [data-path-results](data-path-results.md), [reference](reference.md), [baseline](baseline.md), [version-3-cost](version-3-cost.md), [apply-cost](apply-cost.md), [apply-cache-misses](apply-cache-misses.md), [batch-interval](batch-interval.md), [self-clocked-entries](self-clocked-entries.md), [tail-latency](tail-latency.md), [event-loop-timers](event-loop-timers.md), [wake-ups](wake-ups.md), [scale-out](scale-out.md) |
| Developer tools | [program-test-kit](program-test-kit.md), [determinism-analyzer](determinism-analyzer.md), [audit-file](audit-file.md), [releases](releases.md), [migration-readings](migration-readings.md), [release-archives](release-archives.md), [developer-trial](developer-trial.md) |
| Operations | [credentials](credentials.md), [diagnostics](diagnostics.md), [cluster-registry](cluster-registry.md), [bring-up-and-reload](bring-up-and-reload.md), [shard-map](shard-map.md), [replicated-configuration](replicated-configuration.md), [machine-replacement](machine-replacement.md), [backup-cut](backup-cut.md), [restore-pause](restore-pause.md), [format-versions](format-versions.md), [version-2-conversion](version-2-conversion.md), [monitoring](monitoring.md), [inspection](inspection.md), [web-console](web-console.md) |
| Testing | [cluster-simulator](cluster-simulator.md), [simulated-disk](simulated-disk.md), [scripted-schedules](scripted-schedules.md), [order-checks](order-checks.md), [recorded-format-log](recorded-format-log.md), [promise-check](promise-check.md), [check-review](check-review.md), [storage-assumptions](storage-assumptions.md), [network-assumptions](network-assumptions.md), [local-cluster-processes](local-cluster-processes.md), [freight-player](freight-player.md), [freight-checker](freight-checker.md), [freight-at-scale](freight-at-scale.md), [feed-cost](feed-cost.md), [soak-run](soak-run.md), [standard-profile](standard-profile.md) |
