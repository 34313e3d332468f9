package handover

import (
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// One counter can have a reservation of every fifth transaction, and a shard cannot be divided. So the source lists and exports
// the transactions that have only granted reservations in a large shard in advance, a few per entry, and hides them from its
// scans of the shard. They are frozen like any listed transaction, but no phase and no commit visits them.
//
// The rule is that a group resolves its pre-copy of a transaction before it modifies that transaction:
//
//	Before the export   The source withdraws the pre-copy, and the transaction is again an ordinary one of the shard.
//	Until the decision  Nothing is resolved. A home remembers what it has modified, and votes only if that is frozen.
//	After an abort      The pre-copy is deleted.
//	After a commit      The source removes the holds, the target inserts them, and the home replaces the participant.
//
// The entries after the decision resolve the others, and no group joins another move until then. The reserved amounts of the
// counters do not wait for that: they move with the commit.

const (
	// A group visits or resolves one transaction per visitInterval, which takes about a sixth of its state stage. Three times that
	// rate overloads a group at 10,000 contracts/s; see journal/moving-large-shards.md.
	visitInterval = 40 * time.Microsecond
	// Each step of the search flushes the records in flight, so it has a whole work budget. It waits while a stream has
	// maxPrecopyOutboxBytes.
	maxPrecopyOutboxBytes = 1 << 20
	// An entry resolves at least minResolutionCount transactions, and follows within resolutionInterval.
	minResolutionCount = 32
	resolutionInterval = 4 * time.Millisecond
	// The search ends after precopyVisitFactor visits for each transaction that the shard had at its beginning.
	precopyVisitFactor = 3
)

// PrecopiedRows is what a pre-copy needs of the other roles.
type PrecopiedRows interface {
	// SelectPrecopies visits up to limit transactions of shard, beginning at first. It returns those that can be pre-copied, and
	// where to continue. That is zero at the end.
	SelectPrecopies(shard int, first core.Reference, limit int) (selected []*enginepb.PrecopiedTransaction, next core.Reference)
	// ToggleHidden hides transaction from all other methods that take shard, or shows it again.
	ToggleHidden(shard int, transaction core.Reference)
	// PrefetchTransactions prepares for a use of the records of transactions.
	PrefetchTransactions(transactions []core.Reference)
	// IsSettled reports whether this group's transaction with the given number could be frozen now.
	IsSettled(number uint64) bool
	// CommitPrecopy does this group's part of the committed move for one transaction. It changes no counter.
	CommitPrecopy(*enginepb.Move, *enginepb.PrecopiedTransaction)
	// FinishMove is called in the source once it has no row of the moved shards.
	FinishMove()
}

// precopyTables has the unresolved pre-copies for which this group is the source, the target or the home.
type precopyTables struct {
	references tables.Set[core.Reference]
	// transactions has the elements of references, and amounts the sum of their reservations by address.
	transactions tables.Map[*enginepb.PrecopiedTransaction]
	amounts      tables.Map[*exportpb.Value]
	// modified has those of this group's transactions that may have begun to end.
	modified tables.Set[core.Reference]
}

func (t *precopyTables) addTo(registry *tables.Registry) {
	registry.AddStored("handover.precopyReferences", &t.references)
	registry.AddStored("handover.precopyTransactions", &t.transactions)
	registry.AddStored("handover.precopyAmounts", &t.amounts)
	registry.AddStored("handover.modifiedPrecopies", &t.modified)
}

func (t *precopyTables) insertTransaction(copied *enginepb.PrecopiedTransaction) {
	t.references.Insert(copied.Reference)
	t.transactions.Write(tables.EncodeKey(copied.Reference), copied)
	t.addAmounts(copied, 1)
}

func (t *precopyTables) readTransaction(transaction core.Reference) *enginepb.PrecopiedTransaction {
	copied := &enginepb.PrecopiedTransaction{}
	t.transactions.ReadCopy(tables.EncodeKey(transaction), copied)
	return copied
}

func (t *precopyTables) removeTransaction(transaction core.Reference) *enginepb.PrecopiedTransaction {
	copied := t.readTransaction(transaction)
	t.references.Delete(transaction)
	t.modified.Delete(transaction)
	t.transactions.Delete(tables.EncodeKey(transaction))
	t.addAmounts(copied, -1)
	return copied
}

func (t *precopyTables) addAmounts(copied *enginepb.PrecopiedTransaction, sign int64) {
	for _, reservation := range copied.Reservations {
		var sum exportpb.Value
		t.amounts.Read(reservation.Address, &sum)
		sum.Amount += sign * reservation.Amount
		t.amounts.Write(reservation.Address, &sum)
	}
}

// ListPrecopiedAmounts returns the sum of the unresolved reservations of each counter, in the source and in the target.
func (s *State) ListPrecopiedAmounts() (sums []*exportpb.Value) {
	for _, address := range s.precopies.amounts.ListKeys() {
		sum := &exportpb.Value{Address: address}
		s.precopies.amounts.Read(address, sum)
		sums = append(sums, sum)
	}
	return sums
}

// VisitPrecopies iterates over the unresolved pre-copies.
func (s *State) VisitPrecopies(yield func(*enginepb.PrecopiedTransaction) bool) {
	s.precopies.references.Scan(func(transaction core.Reference) bool { return yield(s.precopies.readTransaction(transaction)) })
}

// HidePrecopiedTransactions follows the loading of a snapshot.
func (s *State) HidePrecopiedTransactions() {
	if move := s.Root.Handover.GetPrecopy().GetMove(); move != nil && int(move.Source) == s.Group {
		for transaction := range s.precopies.references.Scan {
			s.rows.ToggleHidden(int(move.Shards[0]), transaction)
		}
	}
}

func (s *State) beginPrecopy(move *enginepb.Move) {
	transactionCount := s.rows.CountTransactions(move.Shards, math.MaxInt32)[0]
	s.Root.Handover.Precopy = &enginepb.Precopy{Move: proto.CloneOf(move), RemainingVisitCount: uint64(precopyVisitFactor * transactionCount)}
}

// advancePrecopy is advanceSource while the search for reservations is unfinished.
func (s *State) advancePrecopy(progress *enginepb.MoveProgress) bool {
	isCongested := func(group int) bool { return s.exchange.GetStream(group).UnacknowledgedBytes >= maxPrecopyOutboxBytes }
	if groups := s.listOtherGroups(); slices.ContainsFunc(groups, isCongested) {
		hasExpired := s.Root.Time >= progress.ExpiryTime
		if hasExpired {
			s.decideMove(progress, fmt.Sprintf("group %d has not acknowledged the messages of group %d in time", groups[slices.IndexFunc(groups, isCongested)], s.Group))
		}
		return hasExpired
	}
	precopy, visitCount := s.Root.Handover.Precopy, s.WorkLimit
	selected, next := s.rows.SelectPrecopies(int(precopy.Move.Shards[0]), precopy.NextReference, visitCount)
	s.sendPrecopies(precopy.Move, selected)
	precopy.NextReference, precopy.RemainingVisitCount = next, precopy.RemainingVisitCount-min(precopy.RemainingVisitCount, uint64(visitCount))
	// Another pass finds the reservations that are younger than this one.
	if rowLimit := s.getRowLimit() / 2; next == 0 && s.rows.CountTransactions(precopy.Move.Shards, rowLimit+1)[0] <= rowLimit {
		precopy.RemainingVisitCount = 0
	}
	s.setExpiryTime(progress, s.Root.Time+PhaseTimeout.Microseconds())
	progress.RetryTime = s.Root.Time + int64(visitCount)*visitInterval.Microseconds()
	s.requestEntry(progress.RetryTime)
	return precopy.RemainingVisitCount == 0
}

func (s *State) sendPrecopies(move *enginepb.Move, selected []*enginepb.PrecopiedTransaction) {
	if len(selected) == 0 {
		return
	}
	message := &enginepb.HandoverMessage{Kind: kindPrecopy, MoveNumber: s.Root.Handover.MoveNumber}
	for _, copied := range selected {
		message.References = append(message.References, copied.Reference)
		s.rows.ToggleHidden(int(move.Shards[0]), copied.Reference)
	}
	for _, group := range s.ShardMap.ListGroups() {
		message.PrecopiedTransactions = selected
		if group != s.Group && group != int(move.Target) {
			message.PrecopiedTransactions = nil
			for _, copied := range selected {
				if home, _ := core.SplitReference(copied.Reference); home == group {
					message.PrecopiedTransactions = append(message.PrecopiedTransactions,
						&enginepb.PrecopiedTransaction{Reference: copied.Reference, HasRemainingHolds: copied.HasRemainingHolds})
				}
			}
		}
		s.sendMessage(group, message)
	}
}

func (s *State) handlePrecopy(message *enginepb.HandoverMessage) {
	if s.Root.Handover.Precopy == nil {
		s.Root.Handover.Precopy = &enginepb.Precopy{Move: proto.CloneOf(s.GetMove())}
	}
	s.listTransactions(message.References)
	var ownTransactions []core.Reference
	for _, copied := range message.PrecopiedTransactions {
		s.precopies.insertTransaction(copied)
		if home, _ := core.SplitReference(copied.Reference); home == s.Group && home != int(s.GetMove().Source) {
			ownTransactions = append(ownTransactions, copied.Reference)
		}
	}
	for batch := range slices.Chunk(ownTransactions, tables.PrefetchBatchSize) {
		s.rows.PrefetchTransactions(batch)
		for _, transaction := range batch {
			if _, number := core.SplitReference(transaction); !s.rows.IsSettled(number) {
				s.precopies.modified.Insert(transaction)
			}
		}
	}
}

// ResolvePrecopy is core.Shared.BeforeModify.
func (s *State) ResolvePrecopy(transaction core.Reference) {
	if s.precopies.references.GetCount() == 0 || !s.precopies.references.Contains(transaction) {
		return
	}
	precopy := s.Root.Handover.Precopy
	switch home, _ := core.SplitReference(transaction); {
	case precopy.IsCommitted:
		s.rows.CommitPrecopy(precopy.Move, s.removePrecopy(transaction))
	case precopy.IsDecided:
		s.removePrecopy(transaction)
	case int(precopy.Move.Source) != s.Group:
		if home == s.Group {
			s.precopies.modified.Insert(transaction)
		}
	case s.GetMovePhase() < core.MoveExported:
		s.removePrecopy(transaction)
		precopy.WithdrawnReferences = append(precopy.WithdrawnReferences, transaction)
	}
}

func (s *State) removePrecopy(transaction core.Reference) *enginepb.PrecopiedTransaction {
	if move := s.Root.Handover.Precopy.Move; int(move.Source) == s.Group {
		s.rows.ToggleHidden(int(move.Shards[0]), transaction)
	}
	return s.precopies.removeTransaction(transaction)
}

// sendWithdrawals precedes each further pre-copy, and the export.
func (s *State) sendWithdrawals() {
	if precopy := s.Root.Handover.Precopy; len(precopy.GetWithdrawnReferences()) > 0 {
		s.broadcastMessage(&enginepb.HandoverMessage{Kind: kindWithdrawal, MoveNumber: s.Root.Handover.MoveNumber, References: precopy.WithdrawnReferences})
		precopy.WithdrawnReferences = nil
	}
}

func (s *State) handleWithdrawal(transactions []core.Reference) {
	for _, transaction := range transactions {
		if s.precopies.references.Contains(transaction) {
			s.removePrecopy(transaction)
		}
	}
}

// arePrecopiedTransactionsFrozen is part of the vote of a home.
func (s *State) arePrecopiedTransactionsFrozen() bool {
	for transaction := range s.precopies.modified.Scan {
		if _, number := core.SplitReference(transaction); !s.rows.IsFrozen(number) {
			return false
		}
	}
	return true
}

// decidePrecopy precedes Rows.CommitMove. commit is nil for an abort.
func (s *State) decidePrecopy(commit *Commit) {
	precopy := s.Root.Handover.Precopy
	switch {
	case precopy == nil || precopy.IsDecided:
	case s.precopies.references.GetCount() == 0:
		s.Root.Handover.Precopy = nil
	default:
		s.Root.Handover.Precopy = &enginepb.Precopy{Move: precopy.Move, IsDecided: true, IsCommitted: commit != nil}
		s.requestEntry(s.Root.Time)
		if commit != nil {
			commit.PrecopiedAmounts, commit.HasPrecopies = s.ListPrecopiedAmounts(), true
		}
	}
}

// ContinuePrecopies resolves some transactions of a decided move, in an entry that follows the previous one by elapsedTime.
func (s *State) ContinuePrecopies(elapsedTime int64) {
	precopy := s.Root.Handover.GetPrecopy()
	if !precopy.GetIsDecided() {
		return
	}
	count, nextTime := max(minResolutionCount, elapsedTime/visitInterval.Microseconds()), s.Root.Time+resolutionInterval.Microseconds()
	if s.IsQuiesced() {
		count, nextTime = int64(s.WorkLimit), s.Root.Time // The log time stands still, and nothing else runs.
	}
	var transactions []core.Reference
	for transaction := range s.precopies.references.Scan {
		transactions = append(transactions, transaction)
		if len(transactions) == int(min(count, int64(s.WorkLimit))) {
			break
		}
	}
	for batch := range slices.Chunk(transactions, tables.PrefetchBatchSize) {
		if precopy.IsCommitted {
			s.rows.PrefetchTransactions(batch)
		}
		for _, transaction := range batch {
			s.ResolvePrecopy(transaction)
			s.FinishCommand()
		}
	}
	if s.precopies.references.GetCount() > 0 {
		s.requestEntry(nextTime)
		return
	}
	s.Root.Handover.Precopy = nil
	if precopy.IsCommitted && int(precopy.Move.Source) == s.Group {
		s.rows.FinishMove()
	}
}
