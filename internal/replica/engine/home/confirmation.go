package home

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// After a restore, a transaction neither sends nor commits while it is unconfirmed, or if the archive has its abort. It runs up to that
// point. A request then waits as a deferred one; see restore.go. A commit revokes its prepares and holds the transaction, so that it delays
// no read, and the program runs again once it may commit. Both suspend the deadline.

const (
	unconfirmedDiagnostic = "a lossy restore, until its ID is confirmed; see 'reprise restore confirm --help'"
	sourceAbortDiagnostic = "an abort in the source cluster of a restore, so a client may have replaced it; see 'reprise restore confirm --help'"
	// minRepetitionTime is left until the deadline when the program of a held commit runs again.
	minRepetitionTime = time.Second
)

func (t *Transaction) awaitsConfirmation() bool { return t.Ending.GetAwaitsConfirmation() }

// maySend reports whether t, in a restored group, may send requests with effects.
func (s *State) maySend(t *Transaction) bool {
	return !s.restoration.IsUnconfirmed(t.Id) && !s.repeatsSourceAbort(t)
}

// describeCommitObstacle returns "" if t, in a restored group, may commit its stage.
func (s *State) describeCommitObstacle(t *Transaction) string {
	if abort, isAborted := s.restoration.FindSourceAbort(t.Id); isAborted && t.GetCommittedStageCount() >= abort.StageCount {
		return sourceAbortDiagnostic
	} else if s.restoration.IsUnconfirmed(t.Id) {
		return unconfirmedDiagnostic
	}
	return ""
}

// holdUnconfirmedCommit precedes every commit, and reports whether it has held t instead. It also does so if the prepares of t precede a
// lossy restore, which has made the IDs of its children unconfirmed.
func (s *State) holdUnconfirmedCommit(t *Transaction) bool {
	if s.Root.Restoration == nil {
		return false
	}
	obstacle := s.describeCommitObstacle(t)
	if obstacle == "" && !t.awaitsConfirmation() {
		return false
	}
	s.scheduleSourceAbort(t)
	s.holdTransaction(t, nil, cmp.Or(obstacle, unconfirmedDiagnostic))
	t.Ending.AwaitsConfirmation, t.Ending.DeadlineDelay = true, s.GetTimerDistance(t.GetDeadline())
	return true
}

// continueIfConfirmed is part of the review of t in a restored group.
func (s *State) continueIfConfirmed(t *Transaction) {
	if t.IsHeld() && t.awaitsConfirmation() && len(t.Ending.Awaited) == 0 && s.describeCommitObstacle(t) == "" {
		s.continueDeadline(t, max(t.Ending.DeadlineDelay, minRepetitionTime.Microseconds()))
		s.resumeHeldTransaction(t)
		if t.IsRunnable() {
			s.reportRunnable(t)
		}
	}
	if t.Cancellation == nil {
		s.sendDeferredRequests(t)
	}
}

// RequireConfirmations makes every open transaction unconfirmed.
func (s *State) RequireConfirmations() {
	var finishedNumbers []uint64
	s.transactions.FlushRecords()
	s.transactions.ScanRecords(func(t *Transaction) {
		s.restoration.RequireConfirmation(t.Id)
		if t.Phase == phaseFinished {
			finishedNumbers = append(finishedNumbers, t.Number)
		}
	})
	slices.Sort(finishedNumbers)
	for _, number := range finishedNumbers {
		s.transactions.ModifyRecord(number).Ending.AwaitsConfirmation = true
		s.ReleaseRecords()
	}
	s.transactions.FlushRecords()
}

// inheritConfirmation is called when parent has started its follow-up t.
func (s *State) inheritConfirmation(t, parent *Transaction) {
	if s.restoration.IsUnconfirmed(parent.Id) {
		s.restoration.RequireConfirmation(t.Id)
	}
}

// ApplyConfirmation is void while the shard of its ID is moving.
func (s *State) ApplyConfirmation(confirmation *enginepb.Confirmation) {
	id := confirmation.TransactionId
	if s.Root.Restoration == nil || s.Root.Handover != nil && !s.ServesShard(keyspace.GetTransactionShard(id)) {
		return
	}
	s.confirmTransaction(id, confirmation.UndoesAbort && s.restoration.HasSourceAborted(id))
}

func (s *State) confirmTransaction(id string, undoesAbort bool) {
	number, isOpen := s.FindTransactionNumber(id)
	s.restoration.Confirm(id, isOpen)
	if undoesAbort {
		s.restoration.DeleteSourceAbort(id)
	}
	t := s.transactions.FindRecord(number)
	switch {
	case !isOpen || t == nil:
	case t.Phase == phaseAborting && t.FollowUp != nil: // No outcome names its follow-up yet.
		s.confirmTransaction(t.FollowUp.Id, false)
	case undoesAbort:
		s.transactions.ModifyRecord(number).UndoneAbortBackupId = s.Root.Restoration.BackupId
		fallthrough
	default:
		s.scheduleReview(t)
	}
}

// ListUnconfirmedIDs returns copies of the open ones in shard.
func (s *State) ListUnconfirmedIDs(shard int) (ids []string) {
	s.transactions.FlushRecords() // The index of shards omits the records since the last flush.
	for number := range s.VisitShardNumbers(shard) {
		// A transaction is also listed under the shards of its holds.
		if id := s.getTransactionID(number); keyspace.GetTransactionShard(id) == shard && s.restoration.IsUnconfirmed(id) {
			ids = append(ids, strings.Clone(id))
		}
	}
	return ids
}
