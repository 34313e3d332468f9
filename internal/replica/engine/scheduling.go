package engine

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// HashInput returns the input_hash of a step of the transaction with the given id. It is not zero.
func HashInput(id, program string, input []byte) uint32 {
	return uint32(xxh3.HashStringSeed(program, xxh3.HashStringSeed(id, xxh3.Hash(input)))) | 1
}

// HashRequest returns a hash of everything that determines a request of the transaction with the given id.
func HashRequest(id string, operationID uint32, endpoint string, body []byte) uint64 {
	return xxh3.HashSeed(body, xxh3.HashStringSeed(endpoint, xxh3.HashStringSeed(id, uint64(operationID))))
}

// AppendChoice appends a choice that has the kind and the digest of its operation to record.
func AppendChoice(record []byte, choice *programpb.Choice) []byte {
	return wire.AppendField(record, recordChoicesField, choice)
}

// ListInvolvedGroups returns the owners of the keys of the operations and effects in an encoded programpb.Step.
func ListInvolvedGroups(shardMap *keyspace.ShardMap, encodedStep []byte) []int {
	return (&State{shardMap: shardMap}).ListInvolvedGroups(encodedStep)
}

// GetNextTimerTime returns the least Entry.Time with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetNextTimerTime() int64 {
	timer, exists := s.timers.Seek(memory.Item{})
	if !exists || int64(timer.Key) > s.limitExpiryTime(math.MaxInt64) {
		return math.MaxInt64
	}
	if s.root.Restoration.GetHoldsTimers() {
		return 0
	}
	return int64(timer.Key)
}

// GetMonotonicTimerDelay returns the least Entry.ElapsedTime with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetMonotonicTimerDelay() int64 {
	if s.root.MonotonicTimerCount == 0 || s.root.Restoration.GetHoldsTimers() {
		return math.MaxInt64
	}
	first, _ := s.timers.Seek(memory.Item{Key: monotonicKeyBase})
	return int64(first.Key-monotonicKeyBase) - s.root.MonotonicTime
}

// PrefetchIDs prepares for FindTransactionNumber.
func (s *State) PrefetchIDs(ids []string) {
	for _, id := range ids {
		s.transactionNumbers.AddPrefetch([]byte(id))
	}
	s.transactionNumbers.Prefetch()
}
