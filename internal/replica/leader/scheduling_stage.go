package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
)

// SchedulingStage passes the events of a replica's scheduling stage to the scheduler of the present term. Its methods
// are called on that stage.
type SchedulingStage struct {
	stage platform.Stage
	// scheduler is nil unless the replica has a Leader, as far as this stage has learned.
	scheduler *scheduler
	archive   ledgerArchive
}

// NewSchedulingStage takes over the flush function of stage.
func NewSchedulingStage(stage platform.Stage) *SchedulingStage {
	s := &SchedulingStage{stage: stage, archive: ledgerArchive{loop: stage}}
	stage.SetFlush(func() {
		if s.scheduler != nil {
			s.scheduler.flushOutputs()
		}
	})
	return s
}

// TrySubmit performs the validated writes of r, which must belong to this group, and calls done once each has a
// confirmed result. The results have the indexes of the writes. It returns false unless the replica serves.
func (s *SchedulingStage) TrySubmit(r *Request, done func([]request.WriteResult, *request.Error)) bool {
	isServing := s.scheduler != nil && s.scheduler.acceptsWrites
	if isServing {
		s.scheduler.submitRequest(r, done)
	}
	return isServing
}

// CheckStartLoad returns the error with which the load refuses a start now, or nil.
func (s *SchedulingStage) CheckStartLoad() *request.Error {
	if s.scheduler == nil || !s.scheduler.acceptsWrites {
		return nil
	}
	return s.scheduler.measureLoad(s.scheduler.admission.getBacklog()).start
}

// Receive handles a frame of platform.ChannelScheduling whose sender has this replica's shard map.
func (s *SchedulingStage) Receive(from platform.NodeID, frame *peerpb.Frame) {
	if s.scheduler != nil {
		s.scheduler.receiveFrame(from, frame)
	}
}

// ReportAttempts answers a later leader's queries about the claims of this replica's ended terms.
func (s *SchedulingStage) ReportAttempts(attempts []*peerpb.AttemptReference) (reports []*peerpb.AttemptReport) {
	for _, attempt := range attempts {
		if serving := s.scheduler; serving != nil && serving.fetches.ledger != nil && serving.fetches.ledger.claimant == attempt.Claimant {
			// This stage has yet to learn that the term has ended.
			reports = append(reports, &peerpb.AttemptReport{Attempt: attempt, IsInFlight: true})
		} else {
			reports = append(reports, s.archive.reportAttempt(attempt))
		}
	}
	return reports
}
