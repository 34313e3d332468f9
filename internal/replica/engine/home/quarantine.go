package home

import (
	"math"
	"strings"
)

const sourceAbortDiagnostic = "an abort in the source cluster of a restore, so a client may have replaced it; see 'reprise quarantine --help'"

func (t *Transaction) isQuarantined() bool { return t.Ending.GetIsQuarantined() }

func (s *State) markQuarantined(t *Transaction) {
	t.Ending.IsQuarantined = true
	s.quarantined.Insert(t.Number)
}

// quarantineUndoneAbort reports whether it has quarantined t, because it is about to commit what the source of a restore has aborted.
func (s *State) quarantineUndoneAbort(t *Transaction) bool {
	if s.Root.Restoration == nil {
		return false
	}
	abort, isAborted := s.restoration.FindSourceAbort(t.Id)
	if !isAborted || t.GetCommittedStageCount() < abort.StageCount {
		return false
	}
	s.scheduleSourceAbort(t)
	s.holdTransaction(t, nil, sourceAbortDiagnostic)
	s.markQuarantined(t)
	return true
}

// GetQuarantinedTransactionCount returns the number of quarantined transactions.
func (s *State) GetQuarantinedTransactionCount() int { return s.quarantined.GetCount() }

// IsTransactionQuarantined reports whether the transaction with the given id waits for an operator's release, or will
// before it commits.
func (s *State) IsTransactionQuarantined(id string) bool {
	number, isOpen := s.FindTransactionNumber(id)
	return isOpen && (s.quarantined.Contains(number) || s.restoration.HasSourceAborted(id))
}

// IsRevokingPrepares reports whether the open transaction with the given id is held, and cannot prepare again yet.
func (s *State) IsRevokingPrepares(id string) bool {
	number, _ := s.FindTransactionNumber(id)
	t := s.FindTransaction(number)
	return t.IsHeld() && len(t.Ending.Awaited) > 0
}

// ReleaseQuarantinedTransaction lets the quarantined transaction with the given id run on.
func (s *State) ReleaseQuarantinedTransaction(id string) {
	isAbortUndone := s.restoration.HasSourceAborted(id)
	s.restoration.DeleteSourceAbort(id)
	t := s.expireOrModifyByID(id)
	if t != nil && isAbortUndone {
		t.UndoneAbortBackupId = s.Root.Restoration.GetBackupId()
		if t.Cancellation == nil {
			s.sendDeferredRequests(t)
		}
	}
	if t == nil || !t.isQuarantined() {
		return
	}
	s.quarantined.Delete(t.Number)
	s.resumeHeldTransaction(t)
	s.scheduleReview(t)
	if t.IsRunnable() {
		s.reportRunnable(t)
	}
}

// SeekQuarantinedTransaction returns a copy of the ID with the least number from minNumber on, or math.MaxUint64.
func (s *State) SeekQuarantinedTransaction(minNumber uint64) (id string, number uint64) {
	number, exists := s.quarantined.Seek(minNumber)
	if !exists {
		return "", math.MaxUint64
	}
	return strings.Clone(s.getTransactionID(number)), number
}
