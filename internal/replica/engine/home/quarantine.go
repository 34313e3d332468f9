package home

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

const (
	QuarantineRetryInterval = time.Second

	quarantineDiagnostic  = "a read of a value that an earlier release may have damaged; see 'reprise quarantine --help'"
	sourceAbortDiagnostic = "an abort in the source cluster of a restore, so a client may have replaced it; see 'reprise quarantine --help'"
)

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

// HandleQuarantined stores a request that its owner has returned.
func (s *State) HandleQuarantined(message *exchange.Message) {
	requested := message.Request
	if t, pending := s.expireOrModifyPending(message.Transaction, requested.ID); pending != nil {
		s.addQuarantinedRequest(t, &enginepb.QuarantinedRequest{
			Operation: requested.ID, Address: bytes.Clone(requested.Address), Amount: requested.Amount,
			IsExclusive: requested.Exclusive, Timeout: message.Timeout,
		})
		s.scheduleReview(t)
	}
}

func (s *State) addQuarantinedRequest(t *Transaction, returned *enginepb.QuarantinedRequest) {
	index, _ := t.searchQuarantinedRequests(returned.Operation)
	t.QuarantinedRequests = slices.Insert(t.QuarantinedRequests, index, returned)
	s.timers.Insert(timers.New(s.Root.Time+QuarantineRetryInterval.Microseconds(), timers.QuarantinedRequest, returned.Operation, t.Number))
}

func (t *Transaction) searchQuarantinedRequests(operationID uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(t.QuarantinedRequests, operationID,
		func(returned *enginepb.QuarantinedRequest, id uint32) int { return cmp.Compare(returned.Operation, id) })
}

func (t *Transaction) awaitsQuarantinedKey(pending *enginepb.PendingOperation) bool {
	_, exists := t.searchQuarantinedRequests(pending.Id)
	return exists
}

// RepeatQuarantinedRequest is called when a timers.QuarantinedRequest has fired.
func (s *State) RepeatQuarantinedRequest(number uint64, operationID uint32) {
	t, pending := s.expireOrModifyPending(number, operationID)
	if t == nil {
		return
	}
	index, _ := t.searchQuarantinedRequests(operationID)
	returned := t.QuarantinedRequests[index]
	if s.IsMoving(keyspace.GetShard(returned.Address)) {
		s.timers.Postpone(timers.New(0, timers.QuarantinedRequest, operationID, number))
		return
	}
	t.QuarantinedRequests = slices.Delete(t.QuarantinedRequests, index, index+1)
	if pending == nil {
		return
	}
	if returned.Timeout != 0 {
		timeout := s.NewDueTime(returned.Timeout)
		pending.TimeoutTime, pending.MonotonicTimeoutTime = timeout.Time, timeout.MonotonicTime
	}
	pending.Groups = pending.Groups[:0]
	s.sendRequest(t, pending, s.GetOwner(returned.Address), &progress.Request{
		ID: operationID, Kind: pending.Kind, Address: returned.Address, Amount: returned.Amount, Exclusive: returned.IsExclusive,
	}, nil)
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
