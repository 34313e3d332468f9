package participant

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// IsSettled reports whether rows can describe the parts of the holds of p that filter selects.
func (s *State) IsSettled(p *holds.Participation, filter holds.ShardFilter) bool {
	if p.PrepareTimestamp != 0 || len(p.Effects) > 0 || s.holds.HasDeferredAnswer(p.GetReference()) {
		return false
	}
	return !slices.ContainsFunc(p.Holds, func(h *holds.Hold) bool {
		switch part, isSelected := filter.SelectPart(h); {
		case !isSelected:
			return false
		case h.Kind == progress.OperationSelect:
			return !s.channel.IsSettled(p, &part)
		case h.Kind == progress.OperationLock:
			return !s.lock.IsSettled(h)
		}
		return h.Position != 0
	})
}

// RemoveShardHolds deletes the settled holds of p in shards, and serves no waiter. Unless successor is zero, the transaction of p
// leaves this group, and its other holds become those of that reference.
func (s *State) RemoveShardHolds(p *holds.Participation, shards *keyspace.ShardSet, successor core.Reference) {
	filter := holds.ShardFilter{IncludesShard: func(shard int) bool { return !shards.Contains(shard) }, IncludesTransaction: successor == 0}
	for _, h := range sortWaitersLast(p.Holds, isWaitingHold) {
		switch part, remains := filter.SelectPart(h); {
		case !remains:
			s.detachHold(p, h)
		case successor != 0:
			target := s.holds.ModifyOrCreateParticipation(successor)
			target.InheritPriority(p.GetPriority())
			s.transferHold(p, h, target, part)
		case len(part.Cases) < len(h.Cases):
			s.transferHold(p, h, p, part)
		}
	}
}

// sortWaitersLast returns a copy of list in the order of a transfer. A waiter may be answered as soon as it is attached, and
// must not get a message that its transaction already holds or has consumed.
func sortWaitersLast[Hold any](list []Hold, isWaiting func(Hold) bool) []Hold {
	isSettled := func(h Hold) bool { return !isWaiting(h) }
	return append(slices.DeleteFunc(slices.Clone(list), isWaiting), slices.DeleteFunc(slices.Clone(list), isSettled)...)
}

func isWaitingHold(h *holds.Hold) bool { return h.Position != 0 }

// detachHold removes the settled hold h and the rows that are derived from it.
func (s *State) detachHold(p *holds.Participation, h *holds.Hold) {
	p.RemoveHold(h)
	switch {
	case h.Position != 0:
		s.removeWaiter(p, h)
	case h.Kind == progress.OperationSelect:
		s.channel.UpdateGrantRows(p, h, tables.Delete)
	case h.Kind == progress.OperationLock:
		s.lock.DetachHold(p, h)
	default:
		s.counter.ReleaseHold(h)
	}
}

// transferHold replaces the hold h of p, which need not be settled, by the hold part of successor.
func (s *State) transferHold(p *holds.Participation, h *holds.Hold, successor *holds.Participation, part holds.Hold) {
	monotonicTime, added := s.timers.GetMonotonicTime(timers.Wait, h.ID, p.GetReference()), successor.AllocateHold()
	*added = part
	if successor.Transaction != nil {
		added.DeadlineTime = 0
	}
	p.RemoveHold(h)
	successor.InsertHold(added)
	switch {
	case h.Kind == progress.OperationLock:
		s.lock.TransferHold(p, successor, h)
	case h.Kind == progress.OperationSelect && h.Position == 0:
		s.channel.TransferGrant(p, successor, h)
	case h.Kind == progress.OperationSelect:
		s.channel.RemoveWaiter(p, h)
		defer s.channel.AttachWaiter(successor, added) // A grant stops the timers.
	case h.Position != 0:
		s.counter.TransferWaiter(p, successor, h)
	}
	s.holds.StartWaitTimers(successor, added, monotonicTime)
}

// TransferParticipation gives the holds of another group's transaction, if it has any, to the result of getSuccessor.
func (s *State) TransferParticipation(transaction core.Reference, getSuccessor func() *holds.Participation) {
	if p := s.holds.ModifyParticipation(transaction); p != nil {
		s.holds.FlushDeferredAnswers(transaction)
		for _, h := range sortWaitersLast(p.Holds, isWaitingHold) {
			s.transferHold(p, h, getSuccessor(), *h)
		}
		s.holds.DeleteParticipation(p)
	}
}

// AdoptHolds adds holds from another group to p. Their times and sequences are this group's.
func (s *State) AdoptHolds(p *holds.Participation, rows []*exportpb.Hold) {
	for _, row := range sortWaitersLast(rows, func(row *exportpb.Hold) bool { return row.Position != 0 }) {
		if own := p.FindHold(row.Operation); own != nil && own.ID != progress.ConsumedMessageID && !s.mergeWaits(p, own, row) {
			continue
		}
		h := insertImportedHold(p, row)
		if h.Position == 0 {
			s.importGrant(p, h)
			continue
		}
		h.TimeoutTime = row.TimeoutTime
		s.holds.StartWaitTimers(p, h, row.TimeoutMonotonicTime)
		if h.Kind == progress.OperationLock {
			s.lock.AddWaiter(p, h)
		} else {
			s.channel.ImportWaiter(h, row)
			s.channel.AttachWaiter(p, h)
		}
	}
}

// mergeWaits is called for two parts of one SELECT, of which row is waiting. It reports false if own is granted, because that
// answer ends the operation. Otherwise it removes own, and adds its cases to row.
func (s *State) mergeWaits(p *holds.Participation, own *holds.Hold, row *exportpb.Hold) bool {
	if own.Position == 0 {
		return false
	}
	// A wait has one position.
	if s.channel.HasCompetitor(own) {
		row.Position = own.Position
	}
	var merged programpb.Operation
	tables.DecodeMessage(slices.Concat(own.Cases, row.Cases), &merged)
	slices.SortStableFunc(merged.Cases, func(a, b *programpb.SelectCase) int { return cmp.Compare(a.Index, b.Index) })
	row.Cases, row.StartTime, row.HasOtherOwners = wire.Encode(&merged), min(row.StartTime, own.StartTime), true
	ownRow := s.holds.ExportHold(p, own, &exportpb.Hold{})
	row.TopicWaits = append(row.TopicWaits, ownRow.TopicWaits...)
	if own.TimeoutTime > row.TimeoutTime {
		row.TimeoutTime, row.TimeoutMonotonicTime = ownRow.TimeoutTime, ownRow.TimeoutMonotonicTime
	}
	s.detachHold(p, own)
	return true
}

// RemoveShards deletes the remaining rows of shards in the owner's roles, after the holds of this group's transactions.
func (s *State) RemoveShards(shards *keyspace.ShardSet) {
	list := shards.ListShards()
	for _, transaction := range s.holds.ListShardReferences(list) {
		p := s.holds.ModifyParticipation(transaction)
		s.holds.FlushDeferredAnswers(transaction)
		s.RemoveShardHolds(p, shards, 0)
		if len(p.Holds) == 0 {
			s.holds.DeleteParticipation(p)
		}
		s.FinishCommand()
	}
	s.channel.RemoveShards(list)
	s.children.RemoveShards(list)
}

// DeleteIdleParticipations is called when this group has lost its last shard. No running transaction sends it an outcome then.
func (s *State) DeleteIdleParticipations() {
	for _, transaction := range s.holds.ListShardReferences([]int{tables.AllShards}) {
		if p := s.holds.ModifyParticipation(transaction); p.PrepareTimestamp == 0 {
			s.holds.FlushDeferredAnswers(transaction)
			s.holds.DeleteParticipation(p)
		}
		s.FinishCommand()
	}
}
