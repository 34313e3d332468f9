package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// ExecutorFailureTimeout is how long workers may fail before that is reported.
const ExecutorFailureTimeout = 2 * time.Second

// Report is the status of the scheduler.
type Report struct {
	// Settings.MaxBacklog limits both: the unfinished writes, and the transactions that wait for a step or a decision.
	WriteBacklog, TransactionBacklog int
	SkippedReplicas                  []attestation.SkippedReplica
	// EndpointFaults has, for each fault, one text for each endpoint that has it.
	EndpointFaults [EndpointFaultCount][]string
	// HeldRequestCount counts the requests that a restore holds.
	HeldRequestCount int
	// ExecutorFailure is taskqueue.Queue.GetFailure for the steps.
	ExecutorFailure error
	// Stall is set while a queue of the scheduler has work and finishes none.
	Stall error
	// ClaimantSlots has a bit for each earlier leader that has yet to report the results of its attempts.
	ClaimantSlots uint32
	// LostReplyCount counts the requests that wait for an operator after a lost or unusable reply.
	LostReplyCount int
}

func (s *scheduler) newReport() Report {
	report := Report{
		WriteBacklog: s.admission.getBacklog().writeCount, TransactionBacklog: s.load.getBusyTransactionCount(),
		SkippedReplicas: s.collector.ListSkippedReplicas(), ExecutorFailure: s.tasks.GetFailure(ExecutorFailureTimeout),
		ClaimantSlots:    s.fetches.getClaimantSlots(),
		HeldRequestCount: s.fetches.held.restoredCount, LostReplyCount: s.fetches.held.getLostReplyCount(),
	}
	for fault := range EndpointFaultCount {
		report.EndpointFaults[fault] = s.fetches.describeFaults(fault)
	}
	report.Stall = s.failures.CheckProgress(stallTimeout)
	for _, monitor := range s.monitors {
		report.Stall = cmp.Or(report.Stall, monitor.checkProgress())
	}
	return report
}

// GetReport returns the scheduler's answer to the last call of UpdateGroupStatus.
func (l *Leader) GetReport() Report { return l.report }

// Inspector reads the scheduler's knowledge of single transactions.
type Inspector struct {
	Attestations *attestation.Collector
	// GetFetchProgress returns the progress of a pending fetch.
	GetFetchProgress func(stateview.FetchKey) FetchProgress
}

// InspectScheduler calls inspect on the scheduling stage, once that has handled the applied entries, and then done.
func (l *Leader) InspectScheduler(inspect func(Inspector), done func()) {
	callScheduler(l, func(s *scheduler, answer func(struct{})) {
		inspect(Inspector{s.collector, s.fetches.getProgress})
		answer(struct{}{})
	}, func(struct{}) { done() })
}
