package participant

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// RemoveShardHolds deletes the settled holds of p in shard, and serves no waiter. If removesTransaction is set, the other
// holds become those of a transaction with the same number in the group target.
func (s *State) RemoveShardHolds(p *holds.Participation, shard, target int, removesTransaction bool) {
	filter := holds.ShardFilter{IncludesShard: func(other int) bool { return other != shard }, IncludesTransaction: !removesTransaction}
	for _, h := range slices.Clone(p.Holds) {
		part, remains := filter.SelectPart(h)
		if remains && !removesTransaction && len(part.Cases) == len(h.Cases) {
			continue
		}
		monotonicTime := s.timers.GetMonotonicTime(timers.Wait, h.ID, p.GetReference())
		s.detachHold(p, h)
		if remains && removesTransaction {
			s.attachHold(s.holds.ModifyOrCreateParticipation(core.NewReference(target, p.Number)), &part, monotonicTime)
		} else if remains {
			s.attachHold(p, &part, monotonicTime)
		}
	}
}

// detachHold removes h and the rows that are derived from it.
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

// attachHold reverses detachHold. monotonicTime is that of the timeout of h.
func (s *State) attachHold(p *holds.Participation, h *holds.Hold, monotonicTime int64) {
	p.InsertHold(h)
	s.holds.StartWaitTimers(p, h, monotonicTime)
	switch {
	case h.Position != 0 && h.Kind == progress.OperationLock:
		s.lock.AddWaiter(p, h)
	case h.Position != 0:
		s.channel.AttachWaiter(p, h)
	case h.Kind == progress.OperationSelect:
		s.channel.UpdateGrantRows(p, h, tables.Insert)
	default:
		s.importGrant(p, h)
	}
}

// RemoveShard deletes the remaining rows of shard in the owner's roles, after the holds of this group's transactions.
func (s *State) RemoveShard(shard int) {
	for _, transaction := range s.holds.ListShardReferences(shard) {
		p := s.holds.ModifyParticipation(transaction)
		s.RemoveShardHolds(p, shard, p.Home, false)
		if len(p.Holds) == 0 {
			s.holds.DeleteParticipation(p)
		}
		s.ReleaseRecords()
	}
	s.channel.RemoveShard(shard)
	s.children.RemoveShard(shard)
	for _, address := range s.quarantinedByShard.ListAddresses(shard) {
		s.ReleaseQuarantinedKey(&enginepb.QuarantineRelease{Address: address, KeepsValue: true})
	}
}
