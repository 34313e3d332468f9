package channel

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// A message for several consumers reaches a transaction once in all its stages. While it exists, each stage inherits a hold like
// that of a rejection, with the ID progress.ConsumedMessageID.

// findLastingMessage returns the message that h has consumed if that outlasts the commit, and otherwise nil. Once it has
// returned nil for a granted hold, it always does.
func (s *State) findLastingMessage(h *holds.Hold) *StoredMessage {
	if h.Message == 0 || h.Owned.Content != nil || h.IsRejected && h.ID != progress.ConsumedMessageID {
		return nil
	}
	if m := s.messages.FindRecord(h.Message); m != nil && (h.IsRejected || m.RemainingCount+m.HeldCount > 1) {
		return m
	}
	return nil
}

// HasLastingMessages reports whether KeepConsumedMessages may add a hold at the commit of p.
func (s *State) HasLastingMessages(p *holds.Participation) bool {
	return slices.ContainsFunc(p.Holds, func(h *holds.Hold) bool { return s.findLastingMessage(h) != nil })
}

// KeepConsumedMessages precedes the commit of the stage p, and adds those holds to successor.
func (s *State) KeepConsumedMessages(p, successor *holds.Participation) (hasKept bool) {
	for _, h := range p.Holds {
		m := s.findLastingMessage(h)
		if m == nil {
			continue
		}
		if m.ConsumerCount == 0 {
			// The last consumer must not take over the record, because its abort would return the message; see holdMessage.
			m = s.messages.ModifyRecord(h.Message)
			m.ConsumerCount = m.RemainingCount + m.HeldCount
		}
		kept := successor.AllocateHold()
		kept.ID, kept.Kind, kept.IsRejected = progress.ConsumedMessageID, progress.OperationSelect, true
		successor.GrantHold(kept, h.Message)
		kept.SetMessageAddress(m.Content.Address)
		hasKept = true
	}
	return hasKept
}

// IsCursorObsolete reports whether this group has no publication and no copy that cursor skips.
func (s *State) IsCursorObsolete(cursor *programpb.SelectCase) bool {
	for _, index := range [...]*tables.Multimap[messageRow]{&s.listed.originals, &s.listed.copies} {
		if first, exists := index.SeekKey(s.HashAddress(cursor.Address), 0); exists && first.rank <= uint64(cursor.AfterSequence) {
			return false
		}
	}
	return true
}
