package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

// The state is far larger than the processor's cache, and each command follows a few chains of pointers. These
// functions follow the chains of many commands together, one link at a time. None of them affects a result.

// PrefetchBatchSize is the number of commands whose records fit into the processor's cache together.
const PrefetchBatchSize = 32

// applyPrefetched is applyEach with a call of prefetch before each batch of commands.
func applyPrefetched[T any](s *State, commands []T, prefetch func([]T), apply func(T)) {
	for batch := range slices.Chunk(commands, PrefetchBatchSize) {
		prefetch(batch)
		applyEach(s, batch, apply)
	}
}

// PrefetchStarts prepares for the look-up of their IDs.
func (s *State) PrefetchStarts(starts []*enginepb.Start) {
	for _, start := range starts {
		s.transactionNumbers.AddPrefetch([]byte(start.Id))
	}
	s.transactionNumbers.Prefetch()
}

// PrefetchMatches prepares for matching each message with its first waiter.
func (s *State) PrefetchMatches(messages []*enginepb.Message) {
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

func (s *State) prefetchFetchReplies(replies []*enginepb.FetchReply) {
	for _, reply := range replies {
		s.transactions.addPrefetch(reply.Transaction)
	}
	s.prefetchRecords()
}

func (s *State) prefetchVerdicts(verdicts []*enginepb.Verdict) {
	for _, verdict := range verdicts {
		s.addWaiterPrefetch(newReference(s.group, verdict.Transaction))
	}
	s.prefetchRecords()
}

func (s *State) prefetchGroupMessages(source int, messages []*enginepb.GroupMessage) {
	for _, message := range messages {
		switch message.Kind {
		case kindRequest:
			s.addOperationPrefetch(message.Operation)
			s.participations.addPrefetch(newReference(source, message.Transaction))
		case kindPrepare, kindCommit, kindAbort:
			s.participations.addPrefetch(newReference(source, message.Transaction))
		case kindAnswer:
			s.transactions.addPrefetch(message.Transaction)
		case kindPrepared:
			s.addWaiterPrefetch(newReference(s.group, message.Transaction))
		default:
		}
	}
	s.prefetchRecords()
}

func (s *State) addStepPrefetch(step *enginepb.Step, progress *programpb.Step) {
	s.addWaiterPrefetch(newReference(s.group, step.Transaction))
	for _, operation := range progress.GetOperations() {
		s.addOperationPrefetch(operation)
	}
}

func (s *State) addOperationPrefetch(operation *programpb.Operation) {
	for _, selectCase := range operation.Cases {
		addressHash := hashAddress(selectCase.Address)
		s.messageWaiters.AddPrefetch(addressHash)
		s.messageIndex.AddPrefetch(addressHash)
	}
	if operation.Kind == operationReserve {
		s.counters.AddPrefetch(operation.Address)
	}
}

// prefetchRecords loads everything that has been announced.
func (s *State) prefetchRecords() {
	s.participations.table.Prefetch()
	s.transactions.table.Prefetch()
	s.messageWaiters.Heads.Prefetch()
	s.messageIndex.Heads.Prefetch()

	transactions, participations := s.transactions.takePrefetched(), s.participations.takePrefetched()
	for _, t := range transactions {
		memory.PrefetchString(t.Id)
		memory.PrefetchSlice(t.Input)
		memory.PrefetchSlice(t.Record)
		memory.PrefetchSlice(t.Pending)
		memory.PrefetchSlice(t.Participants)
		memory.Prefetch(t.Ending)
	}
	for _, p := range participations {
		memory.PrefetchSlice(p.Holds)
		memory.PrefetchSlice(p.Effects)
	}
	for _, t := range transactions {
		prefetchFirstElements(t.Pending)
		memory.PrefetchSlice(t.Ending.GetCompletion())
		memory.PrefetchSlice(t.Ending.GetAwaited())
	}
	for _, p := range participations {
		prefetchFirstElements(p.Holds)
		prefetchFirstElements(p.Effects)
	}
	for _, p := range participations {
		for _, hold := range getFirstElements(p.Holds) {
			memory.Prefetch(hold.Operation)
			if hold.Message != 0 {
				s.messages.addPrefetch(hold.Message)
			}
		}
		for _, effect := range getFirstElements(p.Effects) {
			s.counters.AddPrefetch(effect.Address)
		}
	}
	s.messages.takePrefetched()
	s.messages.table.Prefetch()
	for _, p := range participations {
		for _, hold := range getFirstElements(p.Holds) {
			memory.PrefetchSlice(hold.Operation.Address)
			memory.PrefetchSlice(hold.Operation.Cases)
		}
		for _, effect := range getFirstElements(p.Effects) {
			if effect.Kind == effectAdd {
				s.data.Get(effect.Address)
			}
		}
	}
	s.counters.Prefetch()
}

// getFirstElements keeps the cost of prefetching a long transaction constant.
func getFirstElements[T any](elements []T) []T { return elements[:min(len(elements), 4)] }

func prefetchFirstElements[T any](elements []*T) {
	for _, element := range getFirstElements(elements) {
		memory.Prefetch(element)
	}
}
