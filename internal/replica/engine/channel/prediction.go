package channel

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// PredictChoices calls visit for each transaction of this group that a message would answer. It looks at the first waiter
// of a channel only. A publication has a sequence, and pays from backlogAllowance for the waiters after its first turn.
func (s *State) PredictChoices(
	content *enginepb.MessageContent, sequence uint64, backlogAllowance *int, visit func(number uint64, choice *programpb.Choice, needsBacklogAllowance bool),
) {
	addressHash, position := s.HashAddress(content.Address), uint64(0)
	if !progress.IsTopic(content.Address) {
		if first, count := s.waiters.byAddress.GetFirst(addressHash); count > 0 {
			if number, choice := s.predictMatch(first, content); choice != nil {
				visit(number, choice, false)
			}
		}
		return
	}
	for visitCount := 0; visitCount < tasks.Quantum || *backlogAllowance > 0; visitCount++ {
		if visitCount%tasks.Quantum == 0 {
			s.prefetchWaiters(addressHash, content, position)
		}
		waiter, exists := s.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			break
		}
		if visitCount >= tasks.Quantum {
			*backlogAllowance--
		}
		if number, choice := s.predictMatch(waiter, content); choice != nil {
			choice.Number = int64(sequence)
			visit(number, choice, visitCount >= tasks.Quantum)
		}
		position = waiter.Position + 1
	}
}

// predictMatch returns a nil choice unless waiter is of this group and matches content.
func (s *State) predictMatch(waiter holds.Waiter, content *enginepb.MessageContent) (number uint64, choice *programpb.Choice) {
	home, number := core.SplitReference(waiter.Transaction)
	if home != s.Group {
		return 0, nil
	}
	_, h := s.holds.FindWaiter(waiter)
	for c := range h.VisitCases {
		if progress.MatchesCase(content, &c) {
			choice = s.newMessageChoice(content, &c)
			choice.Operation = h.ID
			break
		}
	}
	return number, choice
}

// PredictSelects examines encoded programpb.Step values that ran on records. If the only operation of a step is a
// SELECT that a message in this group answers at once, it calls visit with the resulting record, as from PredictRecord.
func (s *State) PredictSelects(records, encodedSteps [][]byte, visit func(index int, predicted []byte)) {
	for first := 0; first < len(encodedSteps); first += tables.PrefetchBatchSize {
		steps := s.predictedSteps[:min(tables.PrefetchBatchSize, len(encodedSteps)-first)]
		for i := range steps {
			steps[i].DecodeFields(encodedSteps[first+i])
			for j := range tables.GetFirstElements(steps[i].Operations) {
				for _, c := range steps[i].Operations[j].DecodedCases {
					s.Prefetches.Add(s.listed.getReceivable(c.Address).GetRegion(s.GetCaseKey(&c)))
				}
			}
		}
		s.Prefetches.Flush()
		for i := range steps {
			if predicted := s.predictSelect(records[first+i], &steps[i]); predicted != nil {
				visit(first+i, predicted)
			}
		}
	}
}

func (s *State) predictSelect(record []byte, step *progress.Step) (predicted []byte) {
	issued := step.FindOnlyOperation(progress.OperationSelect)
	if issued == nil {
		return nil
	}
	s.RemainingSeekCount = 0
	for i := range issued.DecodedCases {
		m, caseIndex, isComplete :=
			s.findEarliestMessage(&s.emptyParticipation, &holds.Hold{StartTime: s.GetTimerTime()}, issued.DecodedCases, i)
		if !isComplete {
			return nil
		}
		if m != nil && m.isFenceFor(&s.emptyParticipation) {
			return nil
		}
		if m != nil {
			choice := s.newMessageChoice(m.Content, &issued.DecodedCases[caseIndex])
			choice.Operation, choice.Number = issued.ID, int64(m.OriginSequence)
			return s.PredictRecord(record, &enginepb.PendingOperation{Kind: issued.Kind, Digest: issued.Digest}, choice)
		}
	}
	return nil
}
