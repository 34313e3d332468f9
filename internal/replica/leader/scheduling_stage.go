package leader

import (
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
)

// SchedulingStage passes the events of a replica's scheduling stage to the dispatcher of the present term. Its methods
// are called on that stage.
type SchedulingStage struct {
	stage platform.Stage
	// dispatcher is nil unless the replica has a Leader, as far as this stage has learned.
	dispatcher *dispatcher
	archive    *fetches.LedgerArchive
	refusals   atomic.Pointer[admission.Refusals]
}

// NewSchedulingStage takes over the flush function of stage.
func NewSchedulingStage(stage platform.Stage) *SchedulingStage {
	s := &SchedulingStage{stage: stage, archive: fetches.NewLedgerArchive(stage)}
	stage.SetFlush(func() {
		if s.dispatcher != nil {
			s.dispatcher.flushOutputs()
		}
	})
	return s
}

// TrySubmit performs the validated writes of r, which must belong to this group, and calls done once each has a
// confirmed result. The results have the indexes of the writes. It returns false unless the replica serves.
func (s *SchedulingStage) TrySubmit(r *admission.Request, done func([]request.WriteResult, *request.Error)) bool {
	isServing := s.dispatcher != nil && s.dispatcher.acceptsWrites
	if isServing {
		s.dispatcher.submitRequest(r, done)
	}
	return isServing
}

// GetRefusals returns the argument for admission.NewRequest. Unlike the other methods, it may be called on any goroutine.
func (s *SchedulingStage) GetRefusals() *admission.Refusals { return s.refusals.Load() }

// Receive handles a frame of platform.ChannelScheduling whose sender has this replica's shard map. It returns false
// unless the replica leads.
func (s *SchedulingStage) Receive(from platform.NodeID, frame *peerpb.Frame) (isHandled bool) {
	if s.dispatcher != nil {
		s.dispatcher.receiveFrame(from, frame)
	}
	return s.dispatcher != nil
}

// ReportAttempts answers a later leader's queries about the claims of this replica's ended terms.
func (s *SchedulingStage) ReportAttempts(attempts []*peerpb.AttemptReference) (reports []*peerpb.AttemptReport) {
	for _, attempt := range attempts {
		if s.dispatcher != nil && s.dispatcher.fetches.IsClaimant(attempt.Claimant) {
			// This stage has yet to learn that the term has ended.
			reports = append(reports, &peerpb.AttemptReport{Attempt: attempt, IsInFlight: true})
		} else {
			reports = append(reports, s.archive.ReportAttempt(attempt))
		}
	}
	return reports
}

// ReportAttemptCounts answers a later leader's query. It returns nil until this stage has learned that its term has ended.
func (s *SchedulingStage) ReportAttemptCounts() *peerpb.AttemptCounts {
	if s.dispatcher != nil {
		return nil
	}
	return s.archive.ReportAttemptCounts()
}

// GetLedgerArchive returns what outlasts each term.
func (s *SchedulingStage) GetLedgerArchive() *fetches.LedgerArchive { return s.archive }
