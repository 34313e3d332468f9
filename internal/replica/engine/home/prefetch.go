package home

import (
	"iter"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// transactionPrefixBytes covers the fields that tell what else a command needs.
const transactionPrefixBytes = unsafe.Offsetof(Transaction{}.Transaction) +
	unsafe.Offsetof(enginepb.Transaction{}.Pending)

// runningTransactionBytes covers the fields that a transaction needs until its program ends.
const runningTransactionBytes = unsafe.Offsetof(Transaction{}.local) + holds.RunningParticipationBytes

// AddDirectoryPrefetch queues the small arrays that commands read at random.
func (s *State) AddDirectoryPrefetch() {
	s.Prefetches.Add(s.transactions.Cells.GetDirectoryRegion())
	s.Prefetches.Add(s.transactionNumbers.GetDirectoryRegion())
	s.Prefetches.Add(memory.GetRegion(&s.steps))
}

// AddPrefetch announces a use of the transaction with the given number.
func (s *State) AddPrefetch(number uint64) { s.transactions.AddPrefetch(&s.Prefetches, number) }

// AddReadAhead is memory.CellTable.AddReadAhead for the transaction with the given number.
func (s *State) AddReadAhead(number uint64) { s.transactions.Cells.AddReadAhead(number) }

// PrefetchIDs prepares for FindTransactionNumber.
func (s *State) PrefetchIDs(ids []string) {
	for _, id := range ids {
		s.Prefetches.Add(s.transactionNumbers.GetRegion(hashID(id)))
	}
	s.Prefetches.Flush()
	numbers := make([]uint64, 0, tables.PrefetchBatchSize)
	for _, id := range ids {
		if number, exists := s.transactionNumbers.Find(hashID(id), nil); exists {
			numbers = append(numbers, number)
		}
	}
	s.transactions.Cells.PrefetchCells(numbers)
}

// prefetchScan prepares for the next tables.PrefetchBatchSize positions of cursor.
func (s *State) prefetchScan(cursor ScanCursor) {
	numbers := make([]uint64, 0, tables.PrefetchBatchSize)
	for timer, exists := s.seekScanPosition(&cursor); exists && len(numbers) < cap(numbers); timer, exists = s.seekScanPosition(&cursor) {
		numbers, cursor.Next = append(numbers, timer.Value), getSuccessor(timer)
	}
	s.transactions.Cells.PrefetchCells(numbers)
}

// PrefetchFetchReplies prepares for RecordFetchReply.
func (s *State) PrefetchFetchReplies(replies []*enginepb.FetchReply) {
	for _, reply := range replies {
		s.transactions.AddPrefetch(&s.Prefetches, reply.Transaction)
	}
	s.PrefetchRecords()
}

// PrefetchDecisions prepares for ApplyDecision.
func (s *State) PrefetchDecisions(decisions []*enginepb.Decision) {
	for _, decision := range decisions {
		s.transactions.AddPrefetch(&s.Prefetches, decision.Transaction)
	}
	s.PrefetchRecords()
}

func (s *State) addStepPrefetch(step *progress.Step) {
	for i := range tables.GetFirstElements(step.Operations) {
		s.participant.AddRequestPrefetch(&step.Operations[i].Request, step.Operations[i].DecodedCases)
	}
	s.holds.AddEffectPrefetch(step.Effects)
}

// PrefetchHeaders queues the first link of each announced transaction, and returns how many are not decoded.
func (s *State) PrefetchHeaders() (storedCount int) {
	return s.transactions.FindPrefetched(&s.Prefetches, transactionPrefixBytes)
}

// PrefetchBodies follows PrefetchHeaders and a flush.
func (s *State) PrefetchBodies() {
	s.transactions.PrefetchCells()
	s.PrefetchStream.Reset()
	for _, t := range s.transactions.Prefetched {
		_, rest := memory.GetRegion(t).Split(transactionPrefixBytes)
		if t.Phase == phaseFinished {
			s.Prefetches.Add(rest)
		} else {
			running, _ := rest.Split(runningTransactionBytes - transactionPrefixBytes)
			s.PrefetchStream.Add(running)
		}
		s.PrefetchStream.Add(memory.GetSliceRegion(t.Record))
		s.PrefetchStream.Add(memory.GetStringRegion(t.Id))
		s.PrefetchStream.Add(memory.GetSliceRegion(t.Input))
	}
}

// PrefetchOutcomes follows PrefetchBodies and a flush. The next command of a finished transaction is usually its commit.
func (s *State) PrefetchOutcomes() {
	for _, t := range s.transactions.Prefetched {
		if t.Phase == phaseFinished {
			s.Prefetches.Add(memory.GetSliceRegion(t.Ending.Completion))
			s.transactions.AddDeletionPrefetch(&s.Prefetches, t)
		}
	}
	s.Prefetches.Flush()
	for _, t := range s.transactions.Prefetched {
		if t.Phase == phaseFinished {
			s.holds.AddOutcomePrefetch(&t.local)
		}
	}
}

// PrefetchFreeRecords adds the memory of recordCount transactions to the stream, and starts that ahead of the commands.
func (s *State) PrefetchFreeRecords(recordCount int) {
	s.transactions.AddFreePrefetch(&s.PrefetchStream, recordCount, runningTransactionBytes)
	s.PrefetchStream.Advance()
	s.PrefetchStream.Advance()
}

func (t *Transaction) prefetchContent(queue *memory.PrefetchQueue) {
	queue.Add(memory.GetSliceRegion(t.Record))
	queue.Add(memory.GetStringRegion(t.Id))
	queue.Add(memory.GetSliceRegion(t.Input))
	if t.Ending != nil {
		queue.Add(memory.GetSliceRegion(t.Ending.Completion))
	}
}

// prefetchCell queues what AppendCell reads through the pointers in t.
func (t *Transaction) prefetchCell(queue *memory.PrefetchQueue) {
	t.prefetchContent(queue)
	for _, operation := range tables.GetFirstElements(t.Pending) {
		queue.Add(memory.GetSliceRegion(operation.Body))
	}
	t.local.AddCellPrefetch(queue)
}

func (t *Transaction) prefetchMessages(queue *memory.PrefetchQueue) {
	t.local.AddMessagePrefetch(queue)
}

// prefetchSummary loads the fields that the users of a Result read.
func (t *Transaction) prefetchSummary(queue *memory.PrefetchQueue) {
	queue.Add(memory.GetRegion(&t.RecordHeader))
	queue.Add(memory.GetRegion(&t.Transaction))
	queue.Add(memory.GetRegion(&t.endingStorage.Completion))
}

// VisitTransactions is slices.All for a list of a Result. It prefetches the transactions.
func VisitTransactions(transactions []*Transaction) iter.Seq2[int, *Transaction] {
	return visitPrefetched(transactions, prefetchTransactions)
}

func prefetchTransactions(batch []*Transaction) {
	var queue memory.PrefetchQueue
	for _, t := range batch {
		t.prefetchSummary(&queue)
	}
	queue.Flush()
	for _, t := range batch {
		t.prefetchContent(&queue)
	}
	queue.Flush()
}

// VisitFetches is like VisitTransactions.
func VisitFetches(fetches []Fetch) iter.Seq2[int, Fetch] {
	return visitPrefetched(fetches, prefetchFetches)
}

func prefetchFetches(batch []Fetch) {
	var queue memory.PrefetchQueue
	for _, f := range batch {
		f.Transaction.prefetchSummary(&queue)
		queue.Add(memory.GetRegion(f.Operation))
	}
	queue.Flush()
	for _, f := range batch {
		f.Transaction.prefetchContent(&queue)
		queue.Add(memory.GetSliceRegion(f.Operation.Body))
	}
	queue.Flush()
}

// visitPrefetched passes each batch of elements to prefetch before it yields them. It has no queue of its own, which an
// indirect call would move to the heap.
func visitPrefetched[T any](elements []T, prefetch func(batch []T)) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for index, element := range elements {
			if index%tables.PrefetchBatchSize == 0 {
				prefetch(elements[index:min(len(elements), index+tables.PrefetchBatchSize)])
			}
			if !yield(index, element) {
				return
			}
		}
	}
}
