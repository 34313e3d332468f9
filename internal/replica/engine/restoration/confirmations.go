package restoration

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// Only its client knows whether the source has aborted a transaction after the cut of a lossy restore. So every transaction that the source
// may have run is unconfirmed until its ID is confirmed, and neither sends nor commits before. Those are the transactions of the cut, the
// clients' starts before the resumption, and the follow-ups of both. A child that starts after the restore needs no confirmation, because
// its parent has committed.

// hashedID has the shard and 127 bits of the hash of a transaction ID. The IDs of a shard are adjacent, and move with it.
type hashedID struct{ shard, highHash, lowHash uint64 }

func hashID(id string) hashedID {
	hash := xxh3.HashString128(id)
	return hashedID{uint64(keyspace.GetTransactionShard(id)), hash.Hi, hash.Lo >> 1} // Each item then has a successor.
}

// StartsNeedConfirmation reports whether the timers have stood still since a lossy restore, so that a start may repeat one in its source.
func (s *State) StartsNeedConfirmation() bool {
	if s.Root.Restoration == nil || s.Root.Restoration.ResumptionTime != 0 {
		return false
	}
	for _, r := range slices.Backward(s.getRestorations()) {
		if r.ResumptionTime != 0 || !r.IsExact {
			return r.ResumptionTime == 0
		}
	}
	return false
}

// IsUnconfirmed reports whether the open or reserved transaction id awaits its confirmation.
func (s *State) IsUnconfirmed(id string) bool {
	return s.unconfirmedIDs.GetCount() > 0 && s.unconfirmedIDs.Contains(hashID(id))
}

// RequireConfirmation makes the transaction id unconfirmed, unless it has been confirmed before its start.
func (s *State) RequireConfirmation(id string) {
	if item := hashID(id); !s.earlyConfirmations.Contains(item) {
		s.unconfirmedIDs.Insert(item)
	}
}

// Confirm also applies to a later start of id, unless that isOpen.
func (s *State) Confirm(id string, isOpen bool) {
	if !isOpen && s.acceptsEarlyConfirmations() {
		s.earlyConfirmations.Insert(hashID(id))
	}
	s.ForgetID(id)
}

// ForgetID is called when id is no longer open or reserved.
func (s *State) ForgetID(id string) {
	if s.unconfirmedIDs.GetCount() > 0 {
		s.unconfirmedIDs.Delete(hashID(id))
		s.DeleteObsoleteConfirmations()
	}
}

// acceptsEarlyConfirmations outlasts the resumption, because an unconfirmed transaction can still start a follow-up.
func (s *State) acceptsEarlyConfirmations() bool {
	return s.unconfirmedIDs.GetCount() > 0 || s.StartsNeedConfirmation()
}

// DeleteObsoleteConfirmations frees the early confirmations once no transaction can need one.
func (s *State) DeleteObsoleteConfirmations() {
	if !s.acceptsEarlyConfirmations() {
		s.ResetEarlyConfirmations()
	}
}

// ResetEarlyConfirmations is also called for a further lossy restore, whose source may have run and aborted those transactions.
func (s *State) ResetEarlyConfirmations() { s.earlyConfirmations.Clear() }

// GetConfirmationCounts returns the numbers of the unconfirmed IDs and of the early confirmations.
func (s *State) GetConfirmationCounts() (unconfirmedCount, earlyCount int) {
	return s.unconfirmedIDs.GetCount(), s.earlyConfirmations.GetCount()
}

// SeekUnconfirmedShard returns the first shard from minShard on that has an unconfirmed ID.
func (s *State) SeekUnconfirmedShard(minShard int) (shard int, exists bool) {
	item, exists := s.unconfirmedIDs.Seek(hashedID{shard: uint64(minShard)})
	return int(item.shard), exists
}

func (s *State) selectConfirmationSet(isEarly bool) *tables.Set[hashedID] {
	if isEarly {
		return &s.earlyConfirmations
	}
	return &s.unconfirmedIDs
}

// visitConfirmationItems lets visit delete its item. shards may be tables.AllShards.
func (s *State) visitConfirmationItems(shards []int, visit func(item hashedID, isEarly bool)) {
	for _, isEarly := range []bool{false, true} {
		set := s.selectConfirmationSet(isEarly)
		for _, shard := range shards {
			item, exists := set.Seek(hashedID{shard: uint64(max(0, shard))})
			for exists && (shard == tables.AllShards || item.shard == uint64(shard)) {
				visit(item, isEarly)
				item, exists = set.Seek(hashedID{item.shard, item.highHash, item.lowHash + 1})
			}
		}
	}
}

// ExportConfirmations adds the unconfirmed IDs and the early confirmations.
func (s *State) ExportConfirmations(e *core.Exporter) {
	s.visitConfirmationItems(e.ListShards(), func(item hashedID, isEarly bool) {
		row := &exportpb.ConfirmationItem{Shard: uint32(item.shard), HighHash: item.highHash, LowHash: item.lowHash, IsEarly: isEarly}
		core.AddRow(e, &e.Batch.ConfirmationItems, row, 0)
	})
}

// ImportConfirmation adds a row of ExportConfirmations.
func (s *State) ImportConfirmation(row *exportpb.ConfirmationItem) {
	s.selectConfirmationSet(row.IsEarly).Insert(hashedID{uint64(row.Shard), row.HighHash, row.LowHash})
}

// RemoveShards deletes what ExportConfirmations adds for shards.
func (s *State) RemoveShards(shards []int) {
	s.visitConfirmationItems(shards, func(item hashedID, isEarly bool) { s.selectConfirmationSet(isEarly).Delete(item) })
	s.DeleteObsoleteConfirmations()
}
