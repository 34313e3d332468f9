package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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
		s.messageWaiters.AddPrefetch(s.hashAddress(message.Content.Address))
	}
	s.messageWaiters.Heads.Prefetch()
	for _, message := range messages {
		if waiter, exists := s.messageWaiters.SeekKey(s.hashAddress(message.Content.Address), 0); exists {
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

func (s *State) prefetchDecisions(decisions []*enginepb.Decision) {
	for _, decision := range decisions {
		s.addWaiterPrefetch(newReference(s.group, decision.Transaction))
	}
	s.prefetchRecords()
}

func (s *State) prefetchGroupMessages(source int, messages []*groupMessage) {
	for _, message := range messages {
		switch message.kind {
		case kindRequest:
			s.addRequestPrefetch(message.request)
			s.participations.addPrefetch(newReference(source, message.transaction))
		case kindPrepare, kindCommit, kindAbort:
			s.addEffectPrefetch(message.effects)
			s.participations.addPrefetch(newReference(source, message.transaction))
		case kindAnswer:
			s.transactions.addPrefetch(message.transaction)
		case kindPrepared:
			s.addWaiterPrefetch(newReference(s.group, message.transaction))
		default:
		}
	}
	s.prefetchRecords()
}

func (s *State) addStepPrefetch(step *decodedStep) {
	for i := range getFirstElements(step.operations) {
		s.addRequestPrefetch(&step.operations[i].request)
	}
	s.addEffectPrefetch(step.effects)
}

func (s *State) addRequestPrefetch(requested *request) {
	for c := range requested.visitCases {
		addressHash := s.hashAddress(c.address)
		s.messageWaiters.AddPrefetch(addressHash)
		s.messageIndex.AddPrefetch(addressHash)
	}
	if requested.kind == operationReserve {
		s.addCounterPrefetch(requested.address)
	}
}

func (s *State) addEffectPrefetch(effects []effect) {
	for i := range getFirstElements(effects) {
		if effects[i].kind == effectAdd {
			s.addCounterPrefetch(effects[i].address)
		}
	}
}

func (s *State) addCounterPrefetch(address []byte) {
	if s.groupCount == 1 || s.getOwner(address) == s.group {
		s.scratch.addresses = append(s.scratch.addresses, address)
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
		memory.PrefetchSlice(t.Record)
		if t.Ending != nil {
			memory.PrefetchString(t.Id)
			memory.PrefetchSlice(t.Input)
			memory.PrefetchSlice(t.Ending.Completion)
		}
	}
	for _, p := range participations {
		for _, h := range getFirstElements(p.holds) {
			memory.PrefetchSlice(h.address)
			if h.message != 0 && p.prepareTimestamp != 0 {
				s.messages.addPrefetch(h.message)
			}
		}
		for i := range getFirstElements(p.effects) {
			memory.PrefetchSlice(p.effects[i].address)
		}
	}
	s.messages.table.Prefetch()
	for _, m := range s.messages.takePrefetched() {
		memory.Prefetch(m.Content)
	}
	for _, p := range participations {
		s.addEffectPrefetch(p.effects)
	}
	addresses := s.scratch.addresses
	s.counters.prefetchAddresses(addresses)
	if s.dataPrefetcher != nil {
		s.dataPrefetcher.Prefetch(addresses)
	}
	s.counters.prefetchMisses(addresses)
	s.scratch.addresses = addresses[:0]
}

// dataPrefetcher is a Data that can load the values of addresses into the processor's cache.
type dataPrefetcher interface{ Prefetch(addresses [][]byte) }

// getFirstElements keeps the cost of prefetching a long transaction constant.
func getFirstElements[T any](elements []T) []T { return elements[:min(len(elements), 4)] }
