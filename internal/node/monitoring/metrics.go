package monitoring

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/monitoring/activity"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// CertificateAlarmKind is the kind of the alarm that a node, not its replica, raises before its certificate expires.
const CertificateAlarmKind = "certificate"

const maxConcurrentScrapes = 16

func (m *Monitor) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	identity := prometheus.Labels{"group": strconv.Itoa(m.config.Self.Group), "slot": strconv.Itoa(m.config.Self.Slot)}
	prometheus.WrapRegistererWith(identity, registry).MustRegister(append(m.instruments.listCollectors(), reportCollector{m})...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// reportCollector converts the node's report at each scrape.
type reportCollector struct{ *Monitor }

// Describe sends nothing, which makes the collector unchecked. DescribeByCollect would need a running replica.
func (reportCollector) Describe(chan<- *prometheus.Desc) {}

func (c reportCollector) Collect(metrics chan<- prometheus.Metric) {
	report, counts, loopDelay := c.getReport()
	output := metricWriter(metrics)
	output.writeGauge("reprise_loop_stall_seconds", "For how long the event loop has not responded, or 0.", loopDelay.Seconds())
	output.writeRole(report.State)
	output.writeSizes(report.State)
	output.writeCounts(counts)
	output.writePhases(c.getPhaseReport())
}

type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeRole(state *reprisev1.ReplicaState) {
	w.writeGauge("reprise_build_info", "Always 1.", 1, "version", state.Version)
	for role := range consensus.RoleLeader + 1 {
		w.writeFlag("reprise_role", "1 for the node's present role.", state.Role == role.String(), "role", role.String())
	}
	w.writeFlag("reprise_serving", "1 if the node leads its group and accepts requests.", state.Serving)
	w.writeFlag("reprise_leader_known", "1 if the node knows a leader of its group.", state.LeaderSlot != nil)
	w.writeFlag("reprise_ready", "1 if /readyz succeeds.", state.UnreadyCause == "")
	w.writeFlag("reprise_history_complete", "1 if the node has all finished transactions.", state.HistoryComplete)
	for _, kind := range slices.Concat(replica.AlarmKinds[:], []string{CertificateAlarmKind, ConfigurationAlarmKind}) {
		isActive := slices.ContainsFunc(state.Alarms, func(alarm *reprisev1.ReplicaAlarm) bool { return alarm.Kind == kind })
		w.writeFlag("reprise_alarm", "1 if an alarm of this kind is active.", isActive, "kind", kind)
	}
	w.writeGauge("reprise_term", "The Raft term.", float64(state.Term))
	w.writeGauge("reprise_commit_index", "The last log entry that the node knows to be committed.", float64(state.CommitIndex))
	w.writeGauge("reprise_applied_index", "The last log entry that the node has applied.", float64(state.AppliedIndex))
	w.writeGauge("reprise_snapshot_index", "The last log entry in the node's latest snapshot.", float64(state.SnapshotIndex))
}

func (w metricWriter) writeSizes(state *reprisev1.ReplicaState) {
	w.writeGauge("reprise_open_transactions", "Open transactions of the group. Every replica reports them.", float64(state.OpenTransactionCount))
	w.writeGauge("reprise_oldest_open_transaction_seconds", "Age of the oldest open transaction of the group, in steps of a minute.", float64(60*state.OldestOpenTransactionMinutes))
	w.writeGauge("reprise_held_transactions", "Transactions that are held after a failure. Every replica reports them.", float64(state.HeldTransactionCount))
	w.writeGauge("reprise_state_bytes", "Size of the replicated state. Every replica reports it.", float64(state.StateBytes))
	w.writeGauge("reprise_buffered_message_bytes", "Size of the buffered messages. Every replica reports it.", float64(state.BufferedMessageBytes))
	w.writeGauge("reprise_outbox_bytes", "Size of the unacknowledged messages to other groups. Every replica reports it.", float64(state.OutboxBytes))
	w.writeGauge("reprise_segment_bytes", "Size of the node's files of suspended transactions and buffered messages.", float64(state.SegmentBytes))
	const rowReadsHelp = "Reads from those files. A blocking one may wait for the disk."
	w.writeCounter("reprise_row_reads_total", rowReadsHelp, state.CachedRowReadCount, "kind", "cached")
	w.writeCounter("reprise_row_reads_total", rowReadsHelp, state.BlockingRowReadCount, "kind", "blocking")
	w.writeGauge("reprise_backlog_writes", "Writes that the leader has not answered.", float64(state.WriteBacklog))
	w.writeGauge("reprise_backlog_transactions", "Transactions that wait for a step or a verdict on the leader.", float64(state.TransactionBacklog))
	for _, queue := range state.SchedulerQueues {
		w.writeGauge("reprise_queue_length", "Items that wait for the leader's scheduler.", float64(queue.Length), "class", queue.Class)
		w.writeGauge("reprise_queue_wait_seconds", "Longest expected wait for the leader's scheduler.", float64(queue.WaitMicros)/1e6, "class", queue.Class)
		w.writeCounter("reprise_queue_refusals_total", "Writes that the leader has refused as overloaded in its term.", queue.RefusalCount, "class", queue.Class)
	}
	if archive := state.Archive; archive != nil {
		w.writeGauge("reprise_archive_lag_seconds", "How far the leader's log is ahead of the archive's cut.", float64(archive.LagMicros)/1e6)
	}
	if disk := state.Disk; disk != nil {
		w.writeGauge("reprise_data_directory_bytes", "Disk space that the data directory uses.", float64(disk.DataDirectoryBytes))
		w.writeGauge("reprise_disk_size_bytes", "Size of the data directory's file system.", float64(disk.SizeBytes))
		w.writeGauge("reprise_disk_available_bytes", "Free space of the data directory's file system.", float64(disk.AvailableBytes))
	}
}

func (w metricWriter) writeCounts(counts replica.Counts) {
	const outcomesName, outcomesHelp = "reprise_outcomes_total", "Transactions that ended while this node led."
	w.writeCounter("reprise_starts_total", "Transactions that started while this node led.", counts.StartCount)
	w.writeCounter(outcomesName, outcomesHelp, counts.CommitCount, "status", "committed", "code", "")
	for code, count := range counts.AbortCounts {
		w.writeCounter(outcomesName, outcomesHelp, count, "status", "aborted", "code", code)
	}
	w.writeCounter("reprise_fully_attested_commits_total",
		"Commits that all five replicas attested while this node led.", counts.FullyAttestedCommitCount)
	for number := range reprisev1.ErrorCode_name {
		if code := reprisev1.ErrorCode(number); code != reprisev1.ErrorCode_ERROR_CODE_UNSPECIFIED {
			w.writeCounter("reprise_write_errors_total", "Writes that this node, as leader, answered with an error.",
				counts.WriteErrorCounts[request.Code(code)], "code", programtext.FormatEnum(code))
		}
	}
	for event, count := range counts.ReadEventCounts {
		w.writeCounter("reprise_read_events_total", "Snapshot reads, their sessions in leaders, and the causes of further waits.",
			count, "event", read.Event(event).String())
	}
	w.writeCounter("reprise_term_changes_total", "New terms in which this node applied an entry.", counts.TermChangeCount)
	w.writeCounter("reprise_replay_dissents_total", "Replays on this node that differed from the log.", counts.MismatchCount)
	w.writeHistogram("reprise_log_commit_duration_seconds", "Time from the proposal of a log entry until the leader has applied it.",
		counts.LogCommitLatency)
	w.writeHistogram("reprise_outcome_latency_seconds", "Time from a transaction's start or last resumption to its outcome, from a weighted sample.",
		counts.OutcomeLatency)
}

// writeValue takes labels as pairs of a name and a value.
func (w metricWriter) writeValue(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	description, values := describeMetric(name, help, labels)
	w <- prometheus.MustNewConstMetric(description, valueType, value, values...)
}

func describeMetric(name, help string, labels []string) (description *prometheus.Desc, labelValues []string) {
	var names []string
	for pair := range slices.Chunk(labels, 2) {
		names, labelValues = append(names, pair[0]), append(labelValues, pair[1])
	}
	return prometheus.NewDesc(name, help, names, nil), labelValues
}

func (w metricWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeValue(prometheus.GaugeValue, name, help, value, labels)
}

func (w metricWriter) writeCounter(name, help string, count uint64, labels ...string) {
	w.writeValue(prometheus.CounterValue, name, help, float64(count), labels)
}

func (w metricWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels...)
}

func (w metricWriter) writeHistogram(name, help string, histogram replica.LatencyHistogram) {
	w.writeBuckets(name, help, activity.BucketBoundsMicros, 1, histogram.Counts[:], histogram.SumMicros)
}

// writeBuckets writes a histogram with every stride-th of boundsMicros. counts has a further bucket without a bound.
func (w metricWriter) writeBuckets(name, help string, boundsMicros []uint64, stride int, counts []uint64, sumMicros uint64, labels ...string) {
	const microsPerSecond = float64(time.Second / time.Microsecond)
	var totalCount uint64
	buckets := map[float64]uint64{}
	for bucket, count := range counts {
		totalCount += count
		if bucket < len(boundsMicros) && bucket%stride == 0 {
			buckets[float64(boundsMicros[bucket])/microsPerSecond] = totalCount
		}
	}
	description, values := describeMetric(name, help, labels)
	w <- prometheus.MustNewConstHistogram(description, totalCount, float64(sumMicros)/microsPerSecond, buckets, values...)
}
