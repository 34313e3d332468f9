package home

import (
	"iter"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// AppendShards appends the shard of the ID, and those of the holds and effects in this group.
func (t *Transaction) AppendShards(shards []int) []int {
	return t.local.AppendShards(append(shards, keyspace.GetTransactionShard(t.Id)))
}

// VisitShardNumbers iterates over the numbers of the transactions that ScanParticipations visits for shard, in ascending order.
func (s *State) VisitShardNumbers(shard int) iter.Seq[uint64] {
	return s.transactions.VisitShardNumbers(shard)
}

// ToggleHidden hides a transaction from the lists and scans of shard, or shows it again.
func (s *State) ToggleHidden(shard int, number uint64) { s.transactions.ToggleHidden(shard, number) }

// RemoveShards deletes the settled transactions of shards without an outcome. It first passes the participation of each
// transaction with a row in shards to removeHolds.
func (s *State) RemoveShards(shards *keyspace.ShardSet, removeHolds func(p *holds.Participation, removesTransaction bool)) {
	for batch := range slices.Chunk(s.transactions.ListShardNumbers(shards.ListShards()), tables.PrefetchBatchSize) {
		for _, number := range batch {
			s.AddPrefetch(number)
		}
		s.PrefetchRecords()
		for _, number := range batch {
			t := s.transactions.ModifyRecord(number)
			isInShards := t.local.IsMovingWith(shards)
			removeHolds(&t.local, isInShards)
			if isInShards {
				s.removeTransaction(t)
			}
			s.FinishCommand()
		}
	}
}

func (s *State) removeTransaction(t *Transaction) {
	for timer := range t.visitTimers {
		s.timers.DeleteTimer(timer)
	}
	s.deleteAllDeadlines(t)
	for _, pending := range t.Pending {
		if IsFetch(pending) {
			s.report.EndedFetches = append(s.report.EndedFetches, Fetch{t, pending})
		}
	}
	if t.Cancellation != nil {
		s.Root.CancellationCount--
	}
	if t.IsHeld() {
		s.catalog.GetDeployment(t.Deployment).HeldTransactionCount--
	}
	s.deleteTransaction(t)
	s.ended.addTransaction(t)
}

// AdoptTransaction opens a transaction from another group. The caller adds the holds of row to the result.
func (s *State) AdoptTransaction(row *exportpb.Transaction) *holds.Participation {
	holdRows := row.Holds
	row.Holds = nil
	t := s.importTransaction(row)
	row.Holds = holdRows
	if t.UndoneAbortBackupId != "" && t.UndoneAbortBackupId == s.Root.Restoration.GetBackupId() {
		s.restoration.DeleteSourceAbort(t.Id)
	}
	if s.AreTimersStopped() {
		// The move had committed at the backup of a restore, which has not seen the transaction in any group.
		for _, pending := range t.Pending {
			if IsFetch(pending) {
				s.holdSourceRequest(t, pending)
			}
		}
		s.recordAnsweredKeys(t)
	}
	if t.Runnable || t.getSummary().needsLeader {
		s.stalled.Insert(t.Number)
	}
	return &t.local
}

// holdMove adapts the lists of groups in a transaction to the move of some of its holds.
type holdMove struct {
	*enginepb.MovedHolds
	source, target uint32
	// awaitsSource is set once updateGroups has returned the source.
	awaitsSource bool
}

func (m *holdMove) isMoved(operationID uint32) bool {
	_, isMoved := slices.BinarySearch(m.Operations, operationID)
	return isMoved
}

func (m *holdMove) replaceSource(groups []uint32, keepsSource, addsTarget bool) []uint32 {
	groups = slices.DeleteFunc(groups, func(group uint32) bool { return group == m.source && !keepsSource })
	if addsTarget && !slices.Contains(groups, m.target) {
		groups = append(groups, m.target)
	}
	return groups
}

func (m *holdMove) updateGroups(operationID uint32, groups []uint32) []uint32 {
	if m.isMoved(operationID) {
		_, isSplit := slices.BinarySearch(m.SplitOperations, operationID)
		groups = m.replaceSource(groups, isSplit, true)
	}
	m.awaitsSource = m.awaitsSource || slices.Contains(groups, m.source)
	return groups
}

// updateUncheckedGroups lets the target answer for the source, as it does for a diverted grant.
func (m *holdMove) updateUncheckedGroups(groups []uint32) []uint32 {
	return m.replaceSource(groups, true, slices.Contains(groups, m.source))
}

func (m *holdMove) updateOwner(operationID, owner uint32) uint32 {
	if owner == m.source && m.isMoved(operationID) {
		return m.target
	}
	return owner
}

// updateParticipants follows each updateGroups.
func (m *holdMove) updateParticipants(participants []uint32) []uint32 {
	participants = m.replaceSource(participants, m.HasRemainingHolds || m.awaitsSource, len(m.Operations) > 0)
	slices.Sort(participants)
	return participants
}

// ApplyMovedHolds makes a transaction that stays in this group address the target of move for the moved holds.
func (s *State) ApplyMovedHolds(move *enginepb.Move, moved *enginepb.MovedHolds) {
	t, m := s.transactions.ModifyRecord(moved.Transaction), holdMove{MovedHolds: moved, source: move.Source, target: move.Target}
	for _, pending := range t.Pending {
		pending.Groups = m.updateGroups(pending.Id, pending.Groups)
	}
	for _, receipt := range t.UnconfirmedReceipts {
		receipt.Owner = m.updateOwner(receipt.Operation, receipt.Owner)
	}
	t.Participants = m.updateParticipants(t.Participants)
	if int(move.Source) == s.Group {
		t.requirePrepare()
	}
	s.updateRemoteWaits(t)
	if t.Cancellation != nil {
		for _, awaited := range t.Cancellation.Awaited {
			awaited.UncheckedGroups = m.updateUncheckedGroups(awaited.UncheckedGroups)
		}
		s.scheduleChecks(t)
	}
}

// ApplyMovedReservations is ApplyMovedHolds for granted reservations, which concern no wait and no cancellation.
func (s *State) ApplyMovedReservations(move *enginepb.Move, number uint64, hasRemainingHolds bool) {
	t := s.transactions.ModifyRecord(number)
	if !hasRemainingHolds {
		t.Participants = slices.DeleteFunc(t.Participants, func(group uint32) bool { return group == move.Source })
	}
	t.insertParticipant(int(move.Target))
	if int(move.Source) == s.Group {
		t.requirePrepare()
	}
}

// ApplyMovedHoldsToRow is ApplyMovedHolds for a transaction that moves too.
func ApplyMovedHoldsToRow(move *enginepb.Move, moved *enginepb.MovedHolds, row *exportpb.Transaction) {
	m := holdMove{MovedHolds: moved, source: move.Source, target: move.Target}
	for _, pending := range row.Pending {
		pending.Groups = m.updateGroups(pending.Id, pending.Groups)
	}
	for _, receipt := range row.UnconfirmedReceipts {
		receipt.Owner = m.updateOwner(receipt.Operation, receipt.Owner)
	}
	for _, awaited := range row.Cancellation.GetAwaited() {
		awaited.UncheckedGroups = m.updateUncheckedGroups(awaited.UncheckedGroups)
	}
	row.Participants = m.updateParticipants(row.Participants)
}

// IsReadyForMove reports whether the transaction t of this group can be frozen. With isMoving it must have no attempt in
// flight either, because only this group learns the result.
func IsReadyForMove(t *enginepb.Transaction, isMoving bool) bool {
	return (t.Phase == phaseRunning || t.Phase == phaseHeld) && len(t.Ending.GetAwaited()) == 0 &&
		(!isMoving || !slices.ContainsFunc(t.Pending, (*enginepb.PendingOperation).GetClaimed))
}
