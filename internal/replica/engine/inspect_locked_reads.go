package engine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// LockedRead is the choice of a granted lock.
type LockedRead struct {
	Transaction TransactionReference
	Operation   uint32
	ValueHash   uint64
}

// HasValue reports whether the transaction has read value.
func (r LockedRead) HasValue(value []byte) bool { return xxh3.Hash(value) == r.ValueHash }

// ListLockedReads returns the locked reads of t that the release of format version 3 may have answered.
func ListLockedReads(transaction TransactionReference, t *enginepb.Transaction) (reads []LockedRead) {
	// Only a start or a first step under format version 4 sets StartDigest or UsesFetchIds.
	if t.StartDigest != 0 || t.UsesFetchIds || t.Ending.GetFailure() != nil {
		return nil
	}
	readCounts := map[uint32]int{}
	for _, choice := range listValueReads(t.Record) {
		if choice.Kind == operationLock {
			reads = append(reads, LockedRead{transaction, choice.Operation, xxh3.Hash(choice.Value)})
			readCounts[choice.Operation]++
		}
	}
	// An executable without the SDK can repeat an operation ID, which then identifies no address.
	return slices.DeleteFunc(reads, func(read LockedRead) bool { return readCounts[read.Operation] > 1 })
}

// ListLockedAddresses returns one address per read. It is nil unless this group has granted that lock and not released it.
func (s *State) ListLockedAddresses(reads []LockedRead) [][]byte {
	addresses := make([][]byte, len(reads))
	var p *participation
	for index, read := range reads {
		if index == 0 || read.Transaction != reads[index-1].Transaction {
			p = s.peekParticipation(newReference(read.Transaction.Home, read.Transaction.Number))
		}
		if h := p.findHold(read.Operation); h != nil && h.kind == operationLock && h.position == 0 {
			addresses[index] = bytes.Clone(h.address)
		}
	}
	return addresses
}
