package engine

import (
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

// The state is far larger than the processor's cache, and each command looks up a few random records. These
// functions load the records of many commands at once. None of them affects a result.

// PrefetchWrites prepares for the starts and for the matches of the messages.
func (s *State) PrefetchWrites(starts []*enginepb.Start, messages []*enginepb.Message) {
	for _, start := range starts {
		s.transactionNumbers.AddPrefetch([]byte(start.Id))
	}
	s.transactionNumbers.Prefetch()
	for _, message := range messages {
		s.messageWaiters.AddPrefetch(hashAddress(message.Content.Address))
	}
	s.messageWaiters.Heads.Prefetch()
	for _, message := range messages {
		if waiter, exists := s.messageWaiters.SeekKey(hashAddress(message.Content.Address), 0); exists {
			s.addWaiterPrefetch(waiter.Value)
		}
	}
	s.prefetchRecords()
}

// prefetchWaiters prepares for one turn of a wake-up.
func (s *State) prefetchWaiters(addressHash, position uint64) {
	for range wakeUpQuantum {
		waiter, exists := s.messageWaiters.SeekKey(addressHash, position)
		if !exists {
			break
		}
		s.addWaiterPrefetch(waiter.Value)
		position = waiter.Rank + 1
	}
	s.prefetchRecords()
}

func (s *State) addWaiterPrefetch(waiter reference) {
	s.participations.addPrefetch(waiter)
	if home, number := splitReference(waiter); home == s.group {
		s.transactions.addPrefetch(number)
	}
}

func (s *State) prefetchRecords() {
	s.participations.table.Prefetch()
	s.transactions.table.Prefetch()
}

func (s *State) prefetchGroupMessages(source int, messages []*enginepb.GroupMessage) {
	for _, message := range messages {
		if message.Kind == kindRequest || message.Kind == kindPrepare || message.Kind == kindAbort {
			s.participations.addPrefetch(newReference(source, message.Transaction))
		}
	}
	s.prefetchRecords()
}

func (s *State) prefetchSelects(steps []*programpb.Step) {
	for _, step := range steps {
		for _, operation := range step.GetOperations() {
			for _, selectCase := range operation.Cases {
				addressHash := hashAddress(selectCase.Address)
				s.messageWaiters.AddPrefetch(addressHash)
				s.messageIndex.AddPrefetch(addressHash)
			}
		}
	}
	s.messageWaiters.Heads.Prefetch()
	s.messageIndex.Heads.Prefetch()
}
