package home

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A client that learns of an abort may start a replacement. If a restore undid that abort, both transactions could pay. So with an
// archive and an endpoint with effects, an abort is shown only once the archive has this group's log up to its entry, however long
// that takes. Until then the transaction has no outcome, and its follow-up takes no step and appears in no answer. Its holds are
// released at once, so that no other transaction waits for the archive.
//
// The aborts are numbered, because the log time stands still during an upgrade.

// AwaitsArchive reports whether t has aborted, and no client or program may learn that yet.
func (t *Transaction) AwaitsArchive() bool { return t.Ending.GetAbortNumber() != 0 }

// GetAbortTime returns the log time at which t has aborted.
func (t *Transaction) GetAbortTime() int64 {
	return t.Ending.ReleaseTimeoutTime - ReleaseTimeout.Microseconds()
}

func (t *Transaction) getArchivalTimer() timers.Timer {
	return timers.New(t.Ending.AbortNumber, timers.Archival, 0, t.Number)
}

// archivesAborts is also true until an exactly restored group has its configuration, because a repetition of that restore is exact too.
func (s *State) archivesAborts() bool {
	configuration, hasEffects := s.catalog.GetConfiguration(), func(endpoint *enginepb.EndpointDeclaration) bool { return !endpoint.ReadOnly }
	return configuration.GetArchiveUrl() != "" && slices.ContainsFunc(configuration.Endpoints, hasEffects) ||
		configuration == nil && s.Root.Restoration.GetIsExact()
}

// awaitArchive is called when t aborts.
func (s *State) awaitArchive(t *Transaction) {
	s.Root.AbortCount++
	if s.archivesAborts() {
		t.Ending.AbortNumber = s.Root.AbortCount
		s.timers.Insert(t.getArchivalTimer())
	}
}

// HandleArchivedAbort is called when a timers.Archival has fired.
func (s *State) HandleArchivedAbort(number uint64) {
	t := s.transactions.ModifyRecord(number)
	t.Ending.AbortNumber = 0
	if followUp := s.modifyFollowUp(t); followUp != nil && followUp.Phase != phaseAborting {
		s.restartFollowUpDeadline(followUp, t.FollowUp.Duration)
	}
	s.resumeFollowUp(t)
	if len(t.Ending.Awaited) == 0 || s.Root.Time >= t.Ending.ReleaseTimeoutTime {
		s.ExpireRelease(number)
	}
}

// restartFollowUpDeadline keeps the wait for the archive from using up the deadline of t. duration is that of its start.
func (s *State) restartFollowUpDeadline(t *Transaction, duration int64) {
	if duration <= 0 {
		duration, _ = s.catalog.FindProgramDeadline(t.Deployment, t.Program)
	}
	if deadline := s.NewDueTime(duration).Time; duration > 0 && deadline > t.GetDeadline() {
		s.moveDeadline(t, deadline)
	}
}

// suspendFollowUpDeadline is called when the deadline of t has passed. It reports whether the wait for the archive suspends it.
func (s *State) suspendFollowUpDeadline(t *Transaction) bool {
	if !s.IsHiddenFollowUp(t) {
		return false
	}
	// Scans need a record of each move, so the interval grows with their number.
	s.moveDeadline(t, s.AddTimerDistance(int64(1+len(t.DeadlineExtensions))*time.Second.Microseconds()))
	return true
}

// resumeFollowUp is called when the abort of parent no longer waits for the archive, and when it is reported.
func (s *State) resumeFollowUp(parent *Transaction) {
	if t := s.modifyFollowUp(parent); t != nil && t.AwaitsArchivedAbort {
		t.AwaitsArchivedAbort = false
		if t.IsRunnable() {
			s.reportRunnable(t)
		}
	}
}

// findOpenParent returns the aborted transaction whose follow-up t is, or nil.
func (s *State) findOpenParent(t *Transaction) *Transaction {
	if len(t.ParentAbort) == 0 {
		return nil
	}
	var abort programpb.Abort
	tables.DecodeMessage(t.ParentAbort, &abort)
	if number, isOpen := s.FindTransactionNumber(abort.TransactionId); isOpen {
		return s.transactions.FindRecord(number)
	}
	return nil
}

// IsHiddenFollowUp reports whether the existence of t would show an abort that waits for the archive.
func (s *State) IsHiddenFollowUp(t *Transaction) bool {
	if !t.AwaitsArchivedAbort {
		return false
	}
	parent := s.findOpenParent(t)
	return parent != nil && parent.AwaitsArchive()
}

// maskUnarchivedAbort returns what an inspection may show of t, or nil. The result shares memory with t. For an abort that waits for the
// archive, that is PHASE_FINISHED with only an abort_number in its ending.
func (s *State) maskUnarchivedAbort(t *Transaction) *enginepb.Transaction {
	switch {
	case t == nil || s.IsHiddenFollowUp(t):
		return nil
	case t.Ending.GetFailure() == nil || !t.AwaitsArchive() && (t.Phase == phaseAborting || !s.archivesAborts()):
		return &t.Transaction
	}
	masked := &enginepb.Transaction{}
	tables.DecodeMessage(wire.Encode(t), masked)
	masked.Phase, masked.Ending.Failure, masked.Ending.Diagnostic = phaseFinished, nil, ""
	if t.AwaitsArchive() {
		masked.Ending = &enginepb.Ending{AbortNumber: t.Ending.AbortNumber}
		if masked.FollowUp != nil {
			masked.FollowUp.Id = ""
		}
	}
	return masked
}

// VisitUnreportedAborts iterates over the transactions that have aborted, and have no outcome yet.
func (s *State) VisitUnreportedAborts(yield func(*Transaction) bool) {
	event, exists := s.abortedDeadlines.Seek(memory.Event{})
	for ; exists; event, exists = s.abortedDeadlines.Seek(memory.Event{Time: event.Time, Subject: event.Subject + 1}) {
		s.transactions.TrimCache()
		if !yield(s.FindTransaction(event.Subject)) {
			return
		}
	}
}
