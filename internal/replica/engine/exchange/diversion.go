package exchange

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// A move lists the transactions that have a row in its shards. Until its decision, each group diverts its answers to them
// into a queue, because their home or the owner of a hold may change. The messages of a commit or an abort are not
// diverted: a transaction that awaits them does not move.

type divertedMessage struct {
	sequence    uint64
	transaction core.Reference
}

// ListTransaction diverts the answers to transaction from the source's phase LISTED until EndDiversion.
func (s *State) ListTransaction(transaction core.Reference) { s.listed.Insert(transaction) }

// AddToSourceList is ListTransaction in this group and in the source. It repeats this group's last report.
func (s *State) AddToSourceList(transaction core.Reference) {
	s.ListTransaction(transaction)
	if source := int(s.GetMove().Source); source != s.Group {
		s.SendMessage(source, &Message{Kind: KindHandover, Handover: &enginepb.HandoverMessage{
			Kind: enginepb.HandoverKind_HANDOVER_KIND_PHASE, MoveNumber: s.Root.Handover.MoveNumber, Phase: s.GetMovePhase(),
			References: []core.Reference{transaction},
		}})
	}
}

// IsInList reports whether ListTransaction has been called for transaction.
func (s *State) IsInList(transaction core.Reference) bool { return s.listed.Contains(transaction) }

// IsListed reports whether the answers to transaction are diverted.
func (s *State) IsListed(transaction core.Reference) bool {
	return s.listed.GetCount() > 0 && s.HasSourceListed() && s.listed.Contains(transaction)
}

// divertMessage reports whether message answers an operation of a listed transaction of home, and then stores it.
func (s *State) divertMessage(home int, message *Message) bool {
	switch message.Kind {
	case KindAnswer, KindReturnRequest, KindChecked, KindStarted:
	case KindExpired:
		if message.OperationID == PositionsOperation || message.OperationID == WriteLeaseOperation {
			return false
		}
	default:
		return false
	}
	transaction := core.NewReference(home, message.Transaction)
	if !s.IsListed(transaction) {
		return false
	}
	s.AddDiverted(&enginepb.DivertedMessage{Reference: transaction, Content: message.EncodeStored()})
	return true
}

// AddDiverted appends message to the queue.
func (s *State) AddDiverted(message *enginepb.DivertedMessage) {
	sequence := s.TakeSequence()
	s.diverted.Insert(divertedMessage{sequence, message.Reference})
	s.divertedContents.Put(sequence, message.Content)
}

// SelectDiverted returns copies of the queued messages that match, in order. With removes, they leave the queue.
func (s *State) SelectDiverted(matches func(core.Reference, *Message) bool, removes bool) (selected []*enginepb.DivertedMessage) {
	for _, row := range slices.Collect(s.diverted.Scan) {
		content, _ := s.divertedContents.Get(row.sequence)
		if !matches(row.transaction, s.DecodeStoredMessage(content)) {
			continue
		}
		selected = append(selected, &enginepb.DivertedMessage{Reference: row.transaction, Content: bytes.Clone(content)})
		if removes {
			s.diverted.Delete(row)
			s.divertedContents.Delete(row.sequence)
		}
	}
	return selected
}

// EndDiversion sends each queued message to the present home of its transaction.
func (s *State) EndDiversion(translate func(core.Reference) core.Reference) {
	s.listed.Clear()
	for _, diverted := range s.SelectDiverted(func(core.Reference, *Message) bool { return true }, true) {
		message := s.DecodeStoredMessage(diverted.Content)
		home, number := core.SplitReference(translate(diverted.Reference))
		message.Transaction = number
		s.SendMessage(home, message)
	}
}
