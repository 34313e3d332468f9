package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// ExecutorFailureTimeout is how long workers may fail before that is reported.
const ExecutorFailureTimeout = 2 * time.Second

// Report is the status of the dispatcher.
type Report struct {
	// These count the unfinished writes, and the transactions that wait for a step or a decision.
	WriteBacklog, TransactionBacklog int
	SkippedReplicas                  []attestation.SkippedReplica
	// Queues has one element for each class of the scheduler.
	Queues []QueueReport
	// EndpointFaults has, for each fault, one text for each endpoint that has it.
	EndpointFaults [fetches.EndpointFaultCount][]string
	// HeldRequestCount counts the requests that a restore holds.
	HeldRequestCount int
	// ExecutorFailure is taskqueue.Queue.GetFailure for the steps.
	ExecutorFailure error
	// Stall is set while a queue of the dispatcher has work and finishes none.
	Stall error
	// ClaimantSlots has a bit for each earlier leader that has yet to report the results of its attempts.
	ClaimantSlots uint32
	// LostReplyCount counts the requests that wait for an operator after a lost or unusable reply.
	LostReplyCount int
}

// QueueReport describes the waiting items of one class.
type QueueReport struct {
	Class        scheduler.Class
	Length       int
	Wait         time.Duration
	RefusalCount uint64
}

func (d *dispatcher) newReport() Report {
	report := Report{
		WriteBacklog:       d.admission.GetBacklog().WriteCount,
		TransactionBacklog: max(0, d.steps.GetActiveCount()-d.tasks.GetSlowCount()) + d.steps.GetWaitingCount() + d.collector.GetUndecidedCount(),
		SkippedReplicas:    d.collector.ListSkippedReplicas(), ExecutorFailure: d.tasks.GetFailure(ExecutorFailureTimeout),
		ClaimantSlots: d.fetches.GetClaimantSlots(),
	}
	report.HeldRequestCount, report.LostReplyCount = d.fetches.CountHeldRequests()
	for class := range scheduler.ClassCount {
		length, wait := d.scheduler.MeasureClass(class)
		report.Queues = append(report.Queues, QueueReport{class, length, wait, d.admission.GetRefusalCount(class)})
	}
	for fault := range fetches.EndpointFaultCount {
		report.EndpointFaults[fault] = d.fetches.DescribeFaults(fault)
	}
	report.Stall = d.failures.CheckProgress(stallTimeout)
	for _, monitor := range d.monitors {
		report.Stall = cmp.Or(report.Stall, monitor.checkProgress())
	}
	return report
}

// reportKey holds the parts of a Report that a client compares with an answer that it has just got: the replicas that its
// outcome has skipped, and the requests that it has listed or resolved. A change is published with the batch that makes it.
type reportKey struct {
	skipReasons                      attestation.SkipReasons
	heldRequestCount, lostReplyCount int
}

func (d *dispatcher) getReportKey() reportKey {
	heldRequestCount, lostReplyCount := d.fetches.CountHeldRequests()
	return reportKey{d.collector.GetSkipReasons(), heldRequestCount, lostReplyCount}
}

func (d *dispatcher) publishReport() {
	report := d.newReport()
	d.reported = d.getReportKey()
	d.link.PostToState(func(*stateview.Copier) { d.setReport(report) })
}

// GetReport returns the dispatcher's status as of the last call of UpdateGroupStatus. Only the parts in reportKey are always current.
func (l *Leader) GetReport() Report { return l.report }

// Inspector reads the dispatcher's knowledge of single transactions.
type Inspector struct {
	Attestations *attestation.Collector
	// GetFetchProgress returns the progress of a pending fetch.
	GetFetchProgress func(stateview.FetchKey) fetches.Progress
	// FindBlocker is steps.Runner.FindBlocker.
	FindBlocker func(number uint64) (blocker steps.Blocker, exists bool)
}

// InspectScheduler calls inspect on the scheduling stage, once that has handled the applied entries, and then done.
func (l *Leader) InspectScheduler(inspect func(Inspector), done func()) {
	callDispatcher(l, func(d *dispatcher, answer func(struct{})) {
		inspect(Inspector{d.collector, d.fetches.GetProgress, d.steps.FindBlocker})
		answer(struct{}{})
	}, func(struct{}) { done() })
}

// stallTimeout is how long a queue may finish none of its items before that is reported. It exceeds the longest step.
const stallTimeout = 10 * time.Second

// progressMonitor detects that a queue has items and finishes none, whatever the cause.
type progressMonitor struct {
	// description follows the number of items in a report.
	description string
	// getCause, unless nil, returns the known cause of a stall, or nil.
	getCause func() error
	// getCounts returns the number of waiting items, and a counter of the finished ones.
	getCounts         func() (waitingCount int, finishedCount uint64)
	lastFinishedCount uint64
	// stallDuration counts ticks instead of elapsed time, so a pause of this process adds nothing.
	stallDuration time.Duration
}

func (d *dispatcher) newProgressMonitors() []*progressMonitor {
	gate := d.fetches.GetGate()
	return []*progressMonitor{
		{description: "entries wait for the log", getCause: d.proposer.GetRefusal, getCounts: d.proposals.GetProposalCounts},
		{description: "tasks wait for a worker", getCounts: func() (int, uint64) {
			taskCount, _ := d.tasks.GetBacklog()
			return taskCount + d.tasks.GetHeldCount(), d.tasks.GetFinishedCount()
		}},
		{description: "transactions wait for a verdict", getCounts: func() (int, uint64) {
			return d.collector.GetUndecidedCount(), d.collector.GetDecisionCount()
		}},
		{description: "fetches wait for the replay of their request", getCounts: func() (int, uint64) {
			return gate.GetHeldCount(), gate.GetReleasedCount()
		}},
		{description: "fetches wait for the leader's lease, which no majority renews in time", getCounts: func() (int, uint64) {
			if d.fetches.GetJobCount() == 0 || d.log.GetLease().IsValid() {
				return 0, 0
			}
			return d.fetches.GetJobCount(), 0
		}},
	}
}

func (m *progressMonitor) handleTick() {
	m.stallDuration += tickInterval
	if waitingCount, finishedCount := m.getCounts(); waitingCount == 0 || finishedCount != m.lastFinishedCount {
		m.stallDuration, m.lastFinishedCount = 0, finishedCount
	}
}

// checkProgress returns an error while the queue is stalled.
func (m *progressMonitor) checkProgress() error {
	if m.stallDuration < stallTimeout {
		return nil
	}
	waitingCount, _ := m.getCounts()
	err := fmt.Errorf("%d %s, and none has finished for %v", waitingCount, m.description, m.stallDuration.Round(time.Second))
	if m.getCause != nil && m.getCause() != nil {
		return fmt.Errorf("%w: %w", err, m.getCause())
	}
	return err
}
