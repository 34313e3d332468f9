package version2

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// NextFormatVersion is the version of the state that ExportRoot and ExportRecords describe. Its records have the
// fields of version 2 under the same numbers, so they are converted by decoding them.
const NextFormatVersion = FormatVersion + 1

// Importer receives the records of a state, from which it derives every index. It must not retain its arguments.
// engine.Importer documents the methods.
type Importer interface {
	AddMessage(sequence uint64, message *enginepb.StoredMessage)
	AddTransaction(number uint64, transaction *enginepb.Transaction, local *enginepb.Participation)
	AddParticipation(home int, number uint64, participation *enginepb.Participation)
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
	for sequence, encoded := range visitSorted(s.messages.encoded) {
		importer.AddMessage(sequence, decodeNew[enginepb.StoredMessage](encoded))
	}
	s.exportTransactions(importer)
	for address, encoded := range visitSorted(s.subscriptions.values) {
		importer.AddSubscription([]byte(address), decodeNew[enginepb.Subscription](encoded))
	}
	for address, encoded := range visitSorted(s.subscribers.values) {
		importer.AddSubscribers([]byte(address), decodeNew[enginepb.Subscribers](encoded))
	}
	for turn := range s.wakeUps.getTree().Scan {
		importer.AddWakeUp(turn.Key, turn.Rank, turn.Value)
	}
	for key, content := range visitSorted(s.outbox.values) {
		group, sequence := chunkKey([]byte(key)).decodeKey()
		importer.AddChunk(group, sequence, content)
	}
	for key, encoded := range visitSorted(s.scheduledStarts.values) {
		importer.AddScheduledStart(decodeNumberKey([]byte(key)), decodeNew[enginepb.Start](encoded))
	}
	s.timers.getTree().Ascend(setItem{Key: subjectKeyBase}, func(timer setItem) bool {
		rank := timer.Rank &^ monotonicRankFlag
		importer.AddMonotonicTimer(uint32(rank>>32), uint32(rank), timer.Key-subjectKeyBase, int64(timer.Value))
		return true
	})
}

// exportTransactions includes the participations. One whose home is this group ends in the entry that decides its
// transaction, so it never outlasts that transaction.
func (s *State) exportTransactions(importer Importer) {
	for number, encoded := range visitSorted(s.transactions.encoded) {
		var local *enginepb.Participation
		if encodedLocal, exists := s.participations.encoded[newReference(s.group, number)]; exists {
			local = decodeNew[enginepb.Participation](encodedLocal)
		}
		importer.AddTransaction(number, decodeNew[enginepb.Transaction](encoded), local)
	}
	for _, transaction := range slices.Sorted(maps.Keys(s.participations.encoded)) {
		if home, number := splitReference(transaction); home != s.group {
			encoded := s.participations.encoded[transaction]
			importer.AddParticipation(home, number, decodeNew[enginepb.Participation](encoded))
		}
	}
}

// visitSorted iterates over values in ascending order of key.
func visitSorted[K cmp.Ordered, V any](values map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if !yield(key, values[key]) {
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
