package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The functions of this file tell the leader, between entries, which record a command will probably lead to. They
// change no replicated state, and a wrong prediction only leads to a void step.

// predictRecord returns record with the answer to operation. The next call overwrites it.
func (s *State) predictRecord(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	s.scratch.predictedRecord = appendChoice(append(s.scratch.predictedRecord[:0], record...), operation, choice)
	return s.scratch.predictedRecord
}

// PredictMatch returns the suspended transaction of this group that a channel message would resume if it
// were applied now, and the record that would result, as predictRecord does. It looks at the first waiter only.
func (s *State) PredictMatch(content *enginepb.MessageContent) (*Transaction, []byte) {
	item, exists := s.indexes.waiters.byAddress.SeekKey(s.hashAddress(content.Address), 0)
	home, _ := splitReference(item.Value)
	if !exists || home != s.group || isTopic(content.Address) {
		return nil, nil
	}
	p, h := s.findWaiter(item)
	for c := range h.visitCases {
		if !matchesCase(content, &c) {
			continue
		}
		t := p.transaction
		if !t.IsSuspended() {
			break
		}
		pending := t.FindPending(h.id)
		if pending == nil {
			break
		}
		choice := s.newMessageChoice(content, &c)
		choice.Operation = h.id
		return t, s.predictRecord(t.Record, pending, choice)
	}
	return nil, nil
}

// PredictAnswers calls visit for each suspended transaction that the content of a chunk from another group answers,
// with the record as from predictRecord.
func (s *State) PredictAnswers(content []byte, visit func(*Transaction, []byte)) {
	chunk := wire.NewReader(content)
	for chunk.Next() {
		// The kind is the first field of a message.
		first := wire.NewReader(chunk.Bytes)
		if chunk.Tag != chunkMessagesTag || !first.Next() || first.Tag != messageKindTag ||
			first.Number != uint64(kindAnswer) {
			continue
		}
		var message groupMessage
		message.decodeFields(chunk.Bytes, &s.scratch)
		if t := s.transactions.findRecord(message.transaction); t != nil && t.IsSuspended() {
			if pending := t.FindPending(message.choice.Operation); pending != nil {
				visit(t, s.predictRecord(t.Record, pending, message.choice))
			}
		}
		s.scratch.resetMessages()
	}
}

// PredictSelect examines an encoded programpb.Step that ran on record. If its only operation is a SELECT that a message
// in this group answers at once, it returns the record with that answer, as from predictRecord. Otherwise it returns
// nil.
func (s *State) PredictSelect(record, encodedStep []byte) (predicted []byte) {
	step := &s.scratch.steps[0]
	step.decodeFields(encodedStep)
	if step.isMalformed || step.held || len(step.cancelledOperations) > 0 || len(step.operations) != 1 ||
		step.operations[0].kind != operationSelect {
		return nil
	}
	issued := &step.operations[0]
	for c := range issued.visitCases {
		if m := s.findMessage(&s.scratch.emptyParticipation, &hold{}, &c); m != nil {
			choice := s.newMessageChoice(m.Content, &c)
			choice.Operation, choice.Number = issued.id, int64(m.OriginSequence)
			return s.predictRecord(record, &enginepb.PendingOperation{Kind: issued.kind, Digest: issued.digest}, choice)
		}
	}
	return nil
}
