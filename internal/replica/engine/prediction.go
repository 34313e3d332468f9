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
	s.decodeMessageBatches(content, isAnswer, func(answers []*groupMessage) {
		s.prefetchGroupMessages(noGroup, answers)
		for _, answer := range answers {
			if t := s.transactions.findRecord(answer.transaction); t != nil && t.IsSuspended() {
				if pending := t.FindPending(answer.choice.Operation); pending != nil {
					visit(t, s.predictRecord(t.Record, pending, answer.choice))
				}
			}
		}
	})
}

// isAnswer relies on the kind being the first field of an encoded group message.
func isAnswer(encoded []byte) bool {
	first := wire.NewReader(encoded)
	return first.Next() && first.Tag == messageKindTag && first.Number == uint64(kindAnswer)
}

// PredictSelects examines encoded programpb.Step values that ran on records. If the only operation of a step is a
// SELECT that a message in this group answers at once, it calls visit with the resulting record, as from predictRecord.
func (s *State) PredictSelects(records, encodedSteps [][]byte, visit func(index int, predicted []byte)) {
	for first := 0; first < len(encodedSteps); first += PrefetchBatchSize {
		steps := s.scratch.steps[:min(PrefetchBatchSize, len(encodedSteps)-first)]
		for i := range steps {
			steps[i].decodeFields(encodedSteps[first+i])
			for j := range getFirstElements(steps[i].operations) {
				for _, c := range steps[i].operations[j].decodedCases {
					s.prefetches.Add(s.indexes.messages.getReceivable(c.address).GetRegion(s.getCaseKey(&c)))
				}
			}
		}
		s.prefetches.Flush()
		for i := range steps {
			if predicted := s.predictSelect(records[first+i], &steps[i]); predicted != nil {
				visit(first+i, predicted)
			}
		}
	}
}

func (s *State) predictSelect(record []byte, step *decodedStep) (predicted []byte) {
	if step.isMalformed || step.held || len(step.cancelledOperations) > 0 || len(step.operations) != 1 ||
		step.operations[0].kind != operationSelect {
		return nil
	}
	issued := &step.operations[0]
	for _, c := range issued.decodedCases {
		if m := s.findMessage(&s.scratch.emptyParticipation, &hold{}, &c); m != nil {
			choice := s.newMessageChoice(m.Content, &c)
			choice.Operation, choice.Number = issued.id, int64(m.OriginSequence)
			return s.predictRecord(record, &enginepb.PendingOperation{Kind: issued.kind, Digest: issued.digest}, choice)
		}
	}
	return nil
}
