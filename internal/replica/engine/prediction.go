package engine

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The functions of this file tell the leader, between entries, which record a command will probably lead to. They
// change no replicated state, and a wrong prediction only leads to a void step.

// predictRecord returns record with the answer to operation. The next call overwrites it.
func (s *State) predictRecord(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	s.scratch.predictedRecord = appendChoice(append(s.scratch.predictedRecord[:0], record...), operation, choice)
	return s.scratch.predictedRecord
}

// A Prediction collects the suspended transactions that commands would resume if they were applied now.
type Prediction struct {
	// Visit gets each transaction with the record that would result, as from predictRecord.
	Visit func(t *Transaction, record []byte)
	// WakeBudget is the remaining number of waiters that publications visit after their first turns.
	WakeBudget int
	// NeedsWakeBudget is set while Visit runs for such a waiter.
	NeedsWakeBudget bool
}

// PredictReceivers adds the receivers of a client's message to prediction. It looks at the first waiter of a channel
// only.
func (s *State) PredictReceivers(message *enginepb.Message, prediction *Prediction) {
	content := message.Content
	if isTopic(content.Address) {
		s.predictWakeUp(content, message.PublicationSequence, prediction)
	} else if first, count := s.indexes.waiters.byAddress.GetFirst(s.hashAddress(content.Address)); count > 0 {
		s.predictMatch(first, content, 0, prediction)
	}
}

func (s *State) predictWakeUp(content *enginepb.MessageContent, sequence uint64, prediction *Prediction) {
	addressHash, position := s.hashAddress(content.Address), uint64(0)
	for visitCount := 0; visitCount < wakeUpQuantum || prediction.WakeBudget > 0; visitCount++ {
		if visitCount%wakeUpQuantum == 0 {
			s.prefetchWaiters(addressHash, content, position)
		}
		waiter, exists := s.indexes.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			break
		}
		if visitCount >= wakeUpQuantum {
			prediction.WakeBudget, prediction.NeedsWakeBudget = prediction.WakeBudget-1, true
		}
		s.predictMatch(waiter, content, sequence, prediction)
		position = waiter.Rank + 1
	}
	prediction.NeedsWakeBudget = false
}

// predictMatch offers content to one waiter. sequence is zero for a channel message.
func (s *State) predictMatch(
	waiter memory.Item, content *enginepb.MessageContent, sequence uint64, prediction *Prediction,
) {
	if home, _ := splitReference(waiter.Value); home != s.group {
		return
	}
	p, h := s.findWaiter(waiter)
	t := p.transaction
	pending := t.FindPending(h.id)
	if pending == nil || !t.IsSuspended() {
		return
	}
	for c := range h.visitCases {
		if matchesCase(content, &c) {
			choice := s.newMessageChoice(content, &c)
			choice.Operation, choice.Number = h.id, int64(sequence)
			prediction.Visit(t, s.predictRecord(t.Record, pending, choice))
			return
		}
	}
}

// PredictAnswers adds to prediction the transactions that the content of a chunk from another group resumes.
func (s *State) PredictAnswers(content []byte, prediction *Prediction) {
	s.decodeMessageBatches(content, isAnswerOrPublication, func(messages []*groupMessage) {
		s.prefetchGroupMessages(noGroup, messages)
		for _, message := range messages {
			if message.kind == kindPublication {
				if !message.topic.IsPrepared && !message.topic.IsDiscarded {
					s.predictWakeUp(message.topic.Content, message.topic.Sequence, prediction)
				}
			} else if t := s.transactions.findRecord(message.transaction); t != nil && t.IsSuspended() {
				pending := t.FindPending(message.choice.Operation)
				if pending != nil && (len(pending.Groups) == 1 || message.choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT) {
					prediction.Visit(t, s.predictRecord(t.Record, pending, message.choice))
				}
			}
		}
	})
}

// isAnswerOrPublication relies on the kind being the first field of an encoded group message.
func isAnswerOrPublication(encoded []byte) bool {
	first := wire.NewReader(encoded)
	return first.Next() && first.Tag == messageKindTag &&
		(first.Number == uint64(kindAnswer) || first.Number == uint64(kindPublication))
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
	issued := step.findOnlyOperation(operationSelect)
	if issued == nil {
		return nil
	}
	s.scans.remainingSeekCount = 0
	for i := range issued.decodedCases {
		m, caseIndex, isComplete :=
			s.findEarliestMessage(&s.scratch.emptyParticipation, &hold{startTime: s.getTimerTime()}, issued.decodedCases, i)
		if !isComplete {
			return nil
		}
		if m != nil && m.isFenceFor(&s.scratch.emptyParticipation) {
			return nil
		}
		if m != nil {
			choice := s.newMessageChoice(m.Content, &issued.decodedCases[caseIndex])
			choice.Operation, choice.Number = issued.id, int64(m.OriginSequence)
			return s.predictRecord(record, &enginepb.PendingOperation{Kind: issued.kind, Digest: issued.digest}, choice)
		}
	}
	return nil
}

// findOnlyOperation returns nil unless all that the step does is to issue one operation of the given kind.
func (d *decodedStep) findOnlyOperation(kind programpb.OperationKind) *operation {
	if d.isMalformed || d.held || len(d.cancelledOperations)+len(d.rejections) > 0 || len(d.operations) != 1 ||
		d.operations[0].kind != kind {
		return nil
	}
	return &d.operations[0]
}

// StepInspector makes the predictions that need no state, so any stage can have one.
type StepInspector struct {
	shardMap *keyspace.ShardMap
	group    int
	step     decodedStep
	choice   programpb.Choice
	record   []byte
}

// NewStepInspector returns a StepInspector for the transactions of group.
func NewStepInspector(shardMap *keyspace.ShardMap, group int) *StepInspector {
	return &StepInspector{shardMap: shardMap, group: group}
}

// InspectStep examines an encoded programpb.Step that ran on record. If its only operation is a reservation in the home
// group, granted is the record with the grant, until the next call. If that is a SELECT, PredictSelects may answer it.
func (x *StepInspector) InspectStep(record, encodedStep []byte) (granted []byte, isSelect bool) {
	x.step.decodeFields(encodedStep)
	issued := x.step.findOnlyOperation(operationReserve)
	if issued == nil || !x.step.hasValidAddresses() || x.shardMap.GetOwner(issued.address) != x.group {
		return nil, x.step.findOnlyOperation(operationSelect) != nil
	}
	x.choice.Operation, x.choice.Kind, x.choice.Digest = issued.id, issued.kind, issued.digest
	x.record = AppendChoice(append(x.record[:0], record...), &x.choice)
	return x.record, false
}
