package engine

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The state is far larger than the processor's cache, and each command follows a few chains of pointers. These
// functions follow the chains of many commands together, one link at a time. None of them affects a result.

// PrefetchBatchSize is the number of commands whose records fit into the processor's cache together.
const PrefetchBatchSize = 32

// transactionPrefixBytes covers the fields that tell what else a command needs.
const transactionPrefixBytes = unsafe.Offsetof(Transaction{}.Transaction) +
	unsafe.Offsetof(enginepb.Transaction{}.Pending)

// runningTransactionBytes covers the fields that a transaction needs until its program ends.
const runningTransactionBytes = unsafe.Offsetof(Transaction{}.local) + unsafe.Offsetof(participation{}.effectStorage)

// applyPrefetched is applyEach with a call of prefetch before each batch of commands.
func applyPrefetched[T any](s *State, commands []T, prefetch func([]T), apply func(T)) {
	for batch := range slices.Chunk(commands, PrefetchBatchSize) {
		prefetch(batch)
		applyEach(s, batch, apply)
	}
}

// prefetchDirectories loads the small arrays that the commands of entry read at random. Other threads have displaced
// them since the previous entry.
func (s *State) prefetchDirectories(entry *enginepb.Entry) {
	if len(entry.Starts)+len(entry.Messages)+len(entry.Steps) < PrefetchBatchSize {
		return
	}
	s.prefetches.Add(s.transactions.cells.GetDirectoryRegion())
	s.prefetches.Add(s.indexes.transactionNumbers.GetDirectoryRegion())
	s.prefetches.Add(s.indexes.waiters.byAddress.GetDirectoryRegion())
	s.prefetches.Add(s.indexes.messages.originals.GetDirectoryRegion())
	s.prefetches.Add(memory.GetRegion(&s.scratch))
	s.prefetches.Add(memory.GetRegion(s.shardMap))
	s.prefetches.Flush()
}

// PrefetchIDs prepares for FindTransactionNumber.
func (s *State) PrefetchIDs(ids []string) {
	for _, id := range ids {
		s.prefetches.Add(s.indexes.transactionNumbers.GetRegion(hashID(id)))
	}
	s.prefetches.Flush()
}

// PrefetchMatches prepares for matching each message with its first waiter.
func (s *State) PrefetchMatches(messages []*enginepb.Message) {
	var storage [PrefetchBatchSize]uint64
	addressHashes, waiters := storage[:0], &s.indexes.waiters.byAddress
	for i, message := range messages {
		addressHashes = append(addressHashes, s.hashAddress(message.Content.Address))
		s.prefetches.Add(waiters.GetRegion(addressHashes[i]))
	}
	s.prefetches.Flush()
	for _, addressHash := range addressHashes {
		first, count := waiters.GetFirst(addressHash)
		if home, number := splitReference(first.Value); count > 0 && home == s.group {
			s.transactions.addPrefetch(&s.prefetches, number)
		} else if count > 0 {
			s.participations.addPrefetch(&s.prefetches, first.Value)
		}
	}
	s.prefetchRecords()
}

// prefetchWaiters prepares for one turn of the wake-up of a copy, whose waiters are all in their home group.
func (s *State) prefetchWaiters(addressHash uint64, content *enginepb.MessageContent, position uint64) {
	for range wakeUpQuantum {
		waiter, exists := s.indexes.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			break
		}
		_, number := splitReference(waiter.Value)
		s.transactions.addPrefetch(&s.prefetches, number)
		position = waiter.Rank + 1
	}
	s.prefetchRecords()
}

func (s *State) prefetchFetchReplies(replies []*enginepb.FetchReply) {
	for _, reply := range replies {
		s.transactions.addPrefetch(&s.prefetches, reply.Transaction)
	}
	s.prefetchRecords()
}

func (s *State) prefetchDecisions(decisions []*enginepb.Decision) {
	for _, decision := range decisions {
		s.transactions.addPrefetch(&s.prefetches, decision.Transaction)
	}
	s.prefetchRecords()
}

func (s *State) prefetchGroupMessages(source int, messages []*groupMessage) {
	for _, message := range messages {
		switch message.kind {
		case kindRequest:
			s.addRequestPrefetch(message.request, s.scratch.decodeCases(message.request))
			s.participations.addPrefetch(&s.prefetches, newReference(source, message.transaction))
		case kindPrepare, kindCommit, kindAbort:
			s.addEffectPrefetch(message.effects)
			s.participations.addPrefetch(&s.prefetches, newReference(source, message.transaction))
		case kindAnswer, kindPrepared:
			s.transactions.addPrefetch(&s.prefetches, message.transaction)
		default:
		}
	}
	s.prefetchRecords()
}

func (s *State) addStepPrefetch(step *decodedStep) {
	for i := range getFirstElements(step.operations) {
		s.addRequestPrefetch(&step.operations[i].request, step.operations[i].decodedCases)
	}
	s.addEffectPrefetch(step.effects)
}

func (s *State) addRequestPrefetch(requested *request, cases []selectCase) {
	for i := range cases {
		s.indexes.waiters.addPrefetch(&s.prefetches, &cases[i])
		s.prefetches.Add(s.indexes.messages.getReceivable(cases[i].address).GetRegion(s.getCaseKey(&cases[i])))
	}
	if requested.kind == operationReserve {
		s.addAccountPrefetch(requested.address)
	}
}

func (s *State) addEffectPrefetch(effects []effect) {
	for i := range getFirstElements(effects) {
		if effects[i].kind == effectAdd {
			s.addAccountPrefetch(effects[i].address)
		}
	}
}

func (s *State) addAccountPrefetch(address []byte) {
	if s.getOwner(address) == s.group {
		s.accounts.addPrefetch(address)
	}
}

// prefetchRecords loads everything that has been announced. Each flush covers one link of all chains.
func (s *State) prefetchRecords() {
	queue := &s.prefetches
	queue.Flush()

	transactions := s.transactions.findPrefetched(queue, transactionPrefixBytes)
	participations := s.participations.findPrefetched(queue, unsafe.Sizeof(remoteParticipation{}))
	storedCount := len(s.transactions.prefetchedKeys)
	queue.Flush()

	s.transactions.prefetchCells()
	s.participations.prefetchCells()
	s.prefetchStream.Reset()
	for _, t := range transactions {
		_, rest := memory.GetRegion(t).Split(transactionPrefixBytes)
		if t.Phase == phaseFinished {
			queue.Add(rest)
		} else {
			running, _ := rest.Split(runningTransactionBytes - transactionPrefixBytes)
			s.prefetchStream.Add(running)
		}
		s.prefetchStream.Add(memory.GetSliceRegion(t.Record))
		s.prefetchStream.Add(memory.GetStringRegion(t.Id))
		s.prefetchStream.Add(memory.GetSliceRegion(t.Input))
	}
	queue.Flush()
	for _, t := range transactions {
		if t.Phase == phaseFinished {
			queue.Add(memory.GetSliceRegion(t.Ending.Completion))
		}
	}
	for _, p := range participations {
		for _, h := range getFirstElements(p.holds) {
			queue.Add(memory.GetSliceRegion(h.address))
		}
		for i := range getFirstElements(p.effects) {
			queue.Add(memory.GetSliceRegion(p.effects[i].address))
		}
	}
	queue.Flush()

	// The next command of a record with effects is usually its commit.
	for _, t := range transactions {
		if t.Phase == phaseFinished {
			s.addOutcomePrefetch(&t.local)
		}
	}
	for _, p := range participations {
		s.addOutcomePrefetch(&p.participation)
	}
	s.accounts.prefetch()
	s.prefetchFreeRecords(storedCount)
}

// prefetchFreeRecords adds the memory of recordCount transactions to the stream, and starts that ahead of the commands.
func (s *State) prefetchFreeRecords(recordCount int) {
	s.transactions.addFreePrefetch(&s.prefetchStream, recordCount, runningTransactionBytes)
	s.prefetchStream.Advance()
	s.prefetchStream.Advance()
}

func (s *State) addOutcomePrefetch(p *participation) {
	for i := range getFirstElements(p.effects) {
		if e := &p.effects[i]; e.changesAccount() {
			s.accounts.addPrefetch(e.address)
		}
	}
}

func (t *Transaction) prefetchContent(queue *memory.PrefetchQueue) {
	queue.Add(memory.GetSliceRegion(t.Record))
	queue.Add(memory.GetStringRegion(t.Id))
	queue.Add(memory.GetSliceRegion(t.Input))
	if t.Ending != nil {
		queue.Add(memory.GetSliceRegion(t.Ending.Completion))
	}
}

// prefetchSummary loads the fields that the users of a Result read.
func (t *Transaction) prefetchSummary(queue *memory.PrefetchQueue) {
	queue.Add(memory.GetRegion(&t.recordHeader))
	queue.Add(memory.GetRegion(&t.Transaction))
	queue.Add(memory.GetRegion(&t.endingStorage.Completion))
}

// VisitTransactions is slices.All for a list of a Result. It prefetches the transactions.
func VisitTransactions(transactions []*Transaction) iter.Seq2[int, *Transaction] {
	return visitPrefetched(transactions, (*Transaction).prefetchSummary, (*Transaction).prefetchContent)
}

// VisitFetches is like VisitTransactions.
func VisitFetches(fetches []Fetch) iter.Seq2[int, Fetch] {
	return visitPrefetched(fetches, func(f Fetch, queue *memory.PrefetchQueue) {
		f.Transaction.prefetchSummary(queue)
		queue.Add(memory.GetRegion(f.Operation))
	}, func(f Fetch, queue *memory.PrefetchQueue) {
		f.Transaction.prefetchContent(queue)
		queue.Add(memory.GetSliceRegion(f.Operation.Body))
	})
}

// visitPrefetched passes each batch of elements to every one of prefetches before it yields them.
func visitPrefetched[T any](elements []T, prefetches ...func(T, *memory.PrefetchQueue)) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var queue memory.PrefetchQueue
		for index, element := range elements {
			for i := 0; i < len(prefetches) && index%PrefetchBatchSize == 0; i++ {
				for _, next := range elements[index:min(len(elements), index+PrefetchBatchSize)] {
					prefetches[i](next, &queue)
				}
				queue.Flush()
			}
			if !yield(index, element) {
				return
			}
		}
	}
}

// getFirstElements keeps the cost of prefetching a long transaction constant.
func getFirstElements[T any](elements []T) []T { return elements[:min(len(elements), 4)] }
