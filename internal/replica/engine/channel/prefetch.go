package channel

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// AddDirectoryPrefetch queues the small arrays that commands read at random.
func (s *State) AddDirectoryPrefetch() {
	s.Prefetches.Add(s.waiters.byAddress.GetDirectoryRegion())
	s.Prefetches.Add(s.listed.originals.GetDirectoryRegion())
}

// AddPrefetch announces a use of the message with the given sequence.
func (s *State) AddPrefetch(sequence uint64) { s.messages.AddPrefetch(&s.Prefetches, sequence) }

// PrefetchMessages loads the cells of the announced messages.
func (s *State) PrefetchMessages() {
	s.messages.FindPrefetched(&s.Prefetches, 0)
	s.messages.PrefetchCells()
}

// PrefetchMatches prepares for matching each message with its first waiter.
func (s *State) PrefetchMatches(messages []*enginepb.Message) {
	var storage [tables.PrefetchBatchSize]uint64
	addressHashes, waiters := storage[:0], &s.waiters.byAddress
	for i, message := range messages {
		addressHashes = append(addressHashes, s.HashAddress(message.Content.Address))
		s.Prefetches.Add(waiters.GetRegion(addressHashes[i]))
	}
	s.Prefetches.Flush()
	for _, addressHash := range addressHashes {
		if first, count := waiters.GetFirst(addressHash); count > 0 {
			s.holds.AddPrefetch(first.Transaction)
		}
	}
	s.PrefetchRecords()
}

// prefetchWaiters prepares for one turn of the wake-up of a copy, whose waiters are all in their home group.
func (s *State) prefetchWaiters(addressHash uint64, content *enginepb.MessageContent, position uint64) {
	for range tasks.Quantum {
		waiter, exists := s.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			s.PrefetchRecords()
			return
		}
		s.holds.AddPrefetch(waiter.Transaction)
		position = waiter.Position + 1
	}
	s.readAheadWaiters(addressHash, content, position)
	s.PrefetchRecords()
}

// AddCasePrefetch prepares for a request with cases.
func (s *State) AddCasePrefetch(cases []progress.SelectCase) {
	for i := range cases {
		s.waiters.addPrefetch(&s.Prefetches, &cases[i])
		s.Prefetches.Add(s.listed.getReceivable(cases[i].Address).GetRegion(s.GetCaseKey(&cases[i])))
	}
}

// AddHoldPrefetch prepares for IndexHold.
func (s *State) AddHoldPrefetch(queue *memory.PrefetchQueue, h *holds.Hold) {
	for c := range h.VisitCases {
		s.waiters.addPrefetch(queue, &c)
	}
}
