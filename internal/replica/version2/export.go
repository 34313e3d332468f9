package version2

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// NextFormatVersion is the version of the state that ExportRoot and ExportRecords describe. Its records have the
// fields of version 2 under the same numbers, so they are converted by decoding them.
const NextFormatVersion = FormatVersion + 1

// Importer receives the records of a state, from which it derives every index. It must not retain its arguments.
// engine.Importer documents the methods.
type Importer interface {
	AddMessage(sequence uint64, message *enginepb.StoredMessage)
	AddTransactions(numbers []uint64, encodedTransactions, encodedParticipations [][]byte)
	AddParticipation(home int, number uint64, encoded []byte)
	AddSubscription(address []byte, subscription *enginepb.Subscription)
	AddSubscribers(address []byte, subscribers *enginepb.Subscribers)
	AddWakeUp(turn, messageSequence, nextPosition uint64)
	AddChunk(group int, sequence uint64, content []byte)
	AddScheduledStart(sequence uint64, start *enginepb.Start)
	AddMonotonicTimer(kind, operationID uint32, subject uint64, dueTime int64)
}

// ExportRoot returns the root of the converted state.
func (s *State) ExportRoot() *enginepb.Root {
	root := decodeNew[enginepb.Root](wire.Encode(s.root))
	root.FormatVersion = NextFormatVersion
	root.LastVersion2Sequence, root.LastVersion2HistorySequence = root.Sequence, root.HistorySequence
	return root
}

// ExportRecords passes all records to importer, in an order that depends only on the state.
func (s *State) ExportRecords(importer Importer) {
	s.flushRecords()
	for key, encoded := range visitSorted(&s.messages.table) {
		importer.AddMessage(decodeNumberKey(key), decodeNew[enginepb.StoredMessage](encoded))
	}
	s.exportTransactions(importer)
	for address, encoded := range visitSorted(&s.subscriptions) {
		importer.AddSubscription(address, decodeNew[enginepb.Subscription](encoded))
	}
	for address, encoded := range visitSorted(&s.subscribers) {
		importer.AddSubscribers(address, decodeNew[enginepb.Subscribers](encoded))
	}
	for turn := range s.wakeUps.Scan {
		importer.AddWakeUp(turn.Key, turn.Rank, turn.Value)
	}
	for key, content := range visitSorted(&s.outbox) {
		group, sequence := chunkKey(key).decodeKey()
		importer.AddChunk(group, sequence, content)
	}
	for key, encoded := range visitSorted(&s.scheduledStarts) {
		importer.AddScheduledStart(decodeNumberKey(key), decodeNew[enginepb.Start](encoded))
	}
	for timer := range s.timers.Scan {
		if timer.Key >= subjectKeyBase {
			rank := timer.Rank &^ monotonicRankFlag
			importer.AddMonotonicTimer(uint32(rank>>32), uint32(rank), timer.Key-subjectKeyBase, int64(timer.Value))
		}
	}
}

// exportTransactions includes the participations. One whose home is this group ends in the entry that decides its
// transaction, so it never outlasts that transaction.
func (s *State) exportTransactions(importer Importer) {
	remoteCount := s.participations.table.GetCount()
	var transactions, participations [prefetchBatchSize][]byte
	for numbers := range slices.Chunk(s.listTransactionNumbers(), prefetchBatchSize) {
		for _, number := range numbers {
			s.transactions.addPrefetch(number)
			s.participations.addPrefetch(newReference(s.group, number))
		}
		s.transactions.table.Prefetch()
		s.participations.table.Prefetch()
		for index, number := range numbers {
			transactions[index] = s.transactions.getEncoded(number)
			participations[index] = s.participations.getEncoded(newReference(s.group, number))
			if participations[index] != nil {
				remoteCount--
			}
		}
		importer.AddTransactions(numbers, transactions[:len(numbers)], participations[:len(numbers)])
	}
	if remoteCount > 0 {
		s.exportRemoteParticipations(importer)
	}
}

// listTransactionNumbers reads no record: each transaction has either a deadline or a release timer.
func (s *State) listTransactionNumbers() []uint64 {
	numbers := make([]uint64, 0, s.transactions.table.GetCount())
	for timer := range s.timers.Scan {
		if kind := timerKind(timer.Rank >> 32); kind == timerDeadline || kind == timerRelease {
			numbers = append(numbers, timer.Value)
		}
	}
	if count := s.transactions.table.GetCount(); len(numbers) != count {
		panic(fmt.Sprintf("version2: %d of %d transactions have a deadline or a release timer", len(numbers), count))
	}
	slices.Sort(numbers)
	return numbers
}

func (s *State) exportRemoteParticipations(importer Importer) {
	var references []reference
	scanKeys(&s.participations.table, func(key []byte) {
		if home, _ := splitReference(decodeNumberKey(key)); home != s.group {
			references = append(references, decodeNumberKey(key))
		}
	})
	slices.Sort(references)
	for batch := range slices.Chunk(references, prefetchBatchSize) {
		for _, transaction := range batch {
			s.participations.addPrefetch(transaction)
		}
		s.participations.table.Prefetch()
		for _, transaction := range batch {
			home, number := splitReference(transaction)
			importer.AddParticipation(home, number, s.participations.getEncoded(transaction))
		}
	}
}

// scanKeys visits the keys of table in an order that differs between processes.
func scanKeys(table *memory.Table, visit func(key []byte)) {
	for part := 0; part < memory.PartCount && table.GetCount() > 0; part++ {
		table.ScanPart(part, func(key, _ []byte) { visit(key) })
	}
}

// visitSorted iterates over table in ascending order of key.
func visitSorted(table *memory.Table) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var keys [][]byte
		scanKeys(table, func(key []byte) { keys = append(keys, slices.Clone(key)) })
		slices.SortFunc(keys, bytes.Compare)
		for _, key := range keys {
			if value, _ := table.Get(key); !yield(key, value) {
				return
			}
		}
	}
}

type messagePointer[T any] interface {
	*T
	wire.Message
}

// decodeNew is decodeMessage for a new message.
func decodeNew[T any, P messagePointer[T]](encoded []byte) P {
	message := P(new(T))
	decodeMessage(encoded, message)
	return message
}
