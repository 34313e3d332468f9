// Package monitoring serves a node's Prometheus metrics, its health endpoints and the MonitoringService.
// docs/monitoring.md describes them. No answer waits long for the replica's loop, the disk or another node.
//
// For the status of the cluster, the node that is asked calls every node, with at most one request in flight to each. A
// silent node delays the first call by 0.8 s, and later ones by at most 20 ms as long as they are less than 3 s apart.
//
// # Cluster status
//
// With several --address flags, it asks the next node when one fails, is silent for a second, or reaches no majority of
// any group. --wait waits until the cluster is healthy, and --nodes lists every node.
//
// Lag is in log entries. The state hashes of a group are those of one log index: the latest one for which the most
// replicas have a hash. A node is unreachable if the node that was asked has no answer from it within 0.8 s. A group
// without a leader has - for OPEN and HELD, and no such counts in JSON. The status also lists each replica that commits do
// not wait for, in JSON as skipped with reason and detail. A slow replica alone does not make a group degraded.
//
// # Alarms
//
// Each item has the cause of an alarm, and then what ends it.
//
//   - diverged: The replica's state hash differs from the majority's, or it failed while applying an entry. Check the
//     machine's memory and disk; When the replica has been rebuilt, which is automatic.
//   - dissent: A replay on this node differed from the log: the program is nondeterministic, or a machine is faulty; 10
//     minutes after the last one, or at a restart.
//   - exclusion: A replica was repeatedly the only dissenter, and its dissent is ignored. All five nodes report it, and
//     the replica is not ready; Once the replica attests a transaction again after a rebuild, a replacement or 10 minutes
//     without a dissent (8 to 10 after a change of leader), or when the deployment is removed.
//   - executor: Workers have failed on this node for 2 s, an executable is damaged or has been missing for 30 s, or the
//     machine cannot execute the named step, usually for lack of memory. A damaged executable is downloaded again. Leave
//     512 MiB for each of up to 8 large steps. The node avoids leadership; Within 10 s after they run again.
//   - lost_state: Another group has received more from this group than this group remembers sending, as after node init on
//     all its lost disks. Or the archive has another log, or is sealed. Its leader reports it, and serves nothing. A
//     cluster of one group cannot notice such a loss; When the nodes restart with their original disks. Otherwise restore
//     the cluster.
//   - shard_map: A node with this cluster's ID has another number of groups; this group is not part of the cluster, or is
//     new and waits for the others; or a logged command belonged to another group and was voided; When the nodes with the
//     wrong file are stopped or corrected; 10 minutes after a voided command.
//   - archive: The archive lags by 10 s, lacks another group's log, or accepts no snapshot; When it has caught up.
//   - restore: After a restore, the timers are stopped, or an endpoint or a request is held. The leader reports it; With
//     reprise restore resume, release and resolve.
//   - paused: A paused deployment has open transactions or refuses starts, or an upgrade pauses the group. The leader
//     reports a deployment's pause and the next seven alarms; With reprise deployment resume, or the end of the upgrade.
//   - endpoint_missing: Fetches wait for an endpoint or a key_retention that the topology lacks, or for an endpoint whose
//     secrets the leader's file lacks; When it is added, or a minute after the last such fetch has ended.
//   - endpoint_failing: For at least 5 s, each attempt to fetch from an endpoint got no reply, or 3xx, 401, 403, 408, 421,
//     425, 429 or 5xx; or one fetch has waited that long and is refused with 401, 421, 425 or 429, or deferred by
//     Retry-After or a 202; With any other reply or a minute after the last failure, once no such fetch waits.
//   - signature: A reply failed verification, and its fetch waits; When a change of keys has verified the waiting replies.
//     Otherwise once none waits, after a minute or at a change of leader.
//   - unresolved_request: A request with effects has no usable reply, and waits for an operator; When each is resolved, or
//     its transaction has ended.
//   - held: Transactions are held. reprise tx list --status held lists them; When each has migrated or ended.
//   - overdue: Transactions are open after their deadline, because of a request with effects. reprise tx list --overdue
//     lists them; When each has ended.
//   - memory: The state or the buffered messages have reached 80% of their limit. The leader reports it. Add memory, stop
//     the source of the surplus, or delete the messages that it names; Below 80%.
//   - stalled: Steps, verdicts or the replays of fetch requests are waiting, and none of that kind has finished for 10 s;
//     fetches have waited that long for the leader's lease; or no replica can execute the named step. The leader reports
//     it. Check the workers and the links of the followers; When one finishes.
//   - storage: A write or a snapshot failed, or stored data is damaged. See docs/recovery.md; With the fault.
//   - certificate: The node's certificate expires within 30 days; When it is renewed.
//   - configuration: At SIGHUP the topology file was invalid, or changed a setting that needs a restart; or a secret file
//     is unusable; With a reload of a valid file, or a restart.
//   - configuration_differs: The node's endpoints, their secrets, retention or attestation_wait are not those of its
//     group, or the group has no configuration because no three files agree. Without one, fetches wait and no result
//     expires; With a reload of matching files.
//
// # Metrics
//
// Counted by the leader: use sum. Neither a follower nor the replay of a log counts. The entries that are in flight at a
// change of leader are not counted, so use the outcome stream for accounting.
//
//   - reprise_starts_total: | Started transactions, without duplicates.
//   - reprise_outcomes_total: status, code; committed, or aborted with an error code. A process keeps the built-in codes
//     and the first 32 others of up to 64 bytes; the rest are other.
//   - reprise_fully_attested_commits_total: | Commits that all five replicas attested before the verdict.
//   - reprise_write_errors_total: code; Starts, messages and cancellations that the leader answered with an error.
//     overloaded counts refusals.
//   - reprise_outcome_latency_seconds: | Histogram. From the proposal of the entry that starts a transaction or a stage,
//     or ends its last wait for a message or timer, to the outcome of that transaction or stage. It includes fetches and
//     lock waits, and leaves out deadlines and cancellations. Above about 1,000 starts and resumptions per second it is a
//     weighted sample.
//   - reprise_resumption_duration_seconds, reprise_phase_duration_seconds, reprise_entry_part_duration_seconds: program,
//     trigger, phase, part; Histograms of that sample; see package phases. A series appears with its first observation.
//   - reprise_log_commit_duration_seconds: | Histogram. From the proposal of a log entry until the leader has applied it.
//   - reprise_fetches_total: endpoint, result; Attempts: ok, http_4xx, http_5xx, http_other, not_sent, lost,
//     invalid_signature or reply_too_large.
//   - reprise_fetch_duration_seconds: endpoint; Histogram of those attempts.
//   - reprise_backlog_writes, reprise_backlog_transactions: | Unanswered writes, and transactions that wait for a step or
//     a verdict, up to 200 ms ago.
//   - reprise_queue_length, reprise_queue_wait_seconds, reprise_queue_refusals_total: class; The leader's queues. Due
//     timers and wake-ups count up to 256.
//
// Reported by all five replicas: use max by (group) first.
//
//   - reprise_oldest_open_transaction_seconds: Time since the start of the oldest open transaction, to the minute.
//   - reprise_open_transactions, reprise_held_transactions: Open transactions, and those of them that are held.
//   - reprise_state_bytes: The replicated state. It includes the next two.
//   - reprise_buffered_message_bytes: Messages and publications that are buffered or retained.
//   - reprise_archive_lag_seconds: How far a leader's log is ahead of the archive's cut.
//   - reprise_outbox_bytes: Messages that other groups have not acknowledged.
//   - reprise_segment_bytes, reprise_row_reads_total: The files of suspended transactions and messages, and their reads by
//     kind: blocking, or cached, which includes the rows that were read ahead.
//   - reprise_term, reprise_term_changes_total: The Raft term, and the number of new terms in which the node applied an
//     entry.
//
// About one node.
//
//   - reprise_build_info: version; Always 1.
//   - reprise_role: role; 1 for one of starting, waiting, learner, follower, candidate and leader.
//   - reprise_serving, reprise_leader_known, reprise_ready, reprise_history_complete: | 0 or 1.
//   - reprise_alarm: kind; 0 or 1.
//   - reprise_commit_index, reprise_applied_index, reprise_snapshot_index: | Log positions.
//   - reprise_loop_stall_seconds: | For how long the state stage has left a probe unanswered, or 0.
//   - reprise_replay_dissents_total: | Replays that differed from the log, including those of a restart.
//   - reprise_read_events_total: event; Snapshot reads that the node has coordinated, the sessions that it has served as a
//     leader, and what has made them wait longer than one pass; see read.Event.
//   - reprise_worker_restarts_total: | Worker processes that failed to start, crashed or were killed.
//   - reprise_replica_restarts_total: | Restarts of the replica within the process, after a disk fault or a replaced
//     entry, or for a rebuild.
//   - reprise_api_calls_total: method, code; Calls by clients and by other nodes. One Submit has many writes. Requests
//     that are refused before they are decoded are not counted.
//   - reprise_api_call_duration_seconds: method; Histogram, without streams.
//   - reprise_fsync_duration_seconds: file; Histogram. log is the Raft log, and other everything else except Pebble's
//     files.
//   - reprise_data_directory_bytes, reprise_disk_size_bytes, reprise_disk_available_bytes: | The data directory and its
//     file system, at most 10 s old.
//
// If the state stage does not answer within 0.4 s, the scrape has its previous gauges, and reprise_ready and
// reprise_serving are 0.
//
// # Activity
//
// activity, for the cluster and for each group, has counts and latency histograms that never decrease, even when leaders
// change or nodes restart. To plot rates and quantiles, poll one node and subtract consecutive responses, dividing by the
// difference of time_micros. Start anew if activity_epoch changes. What a node counts after its last report and before it
// dies is lost.
package monitoring
