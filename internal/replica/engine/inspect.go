package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The functions of this file and of inspect_participant.go serve operators. They are called between entries,
// add nothing to the caches of records, and return copies that any goroutine may keep.

// appendRecord appends the encoding of a record to buffer and reports whether the record exists.
func (t *numberedTable[T, P]) appendRecord(buffer []byte, number uint64) ([]byte, bool) {
	if record := P(t.cached.Get(t.getCacheKey(number))); record != nil {
		if record.getHeader().deleted {
			return buffer, false
		}
		return record.appendEncoding(buffer), true
	}
	var key numberKey
	encoded, exists := t.table.Get(key.encodeKey(number))
	return append(buffer, encoded...), exists
}

// copyRecord decodes a copy of a record into target and reports whether the record exists.
func (t *numberedTable[T, P]) copyRecord(number uint64, target wire.Message) bool {
	encoded, exists := t.appendRecord(nil, number)
	decodeMessage(encoded, target)
	return exists
}

// CopyTransaction returns a copy of an open transaction, or nil.
func (s *State) CopyTransaction(number uint64) *enginepb.Transaction {
	copied := &enginepb.Transaction{}
	if !s.transactions.copyRecord(number, copied) {
		return nil
	}
	return copied
}

// ScannedTransaction is an encoded enginepb.Transaction, with the value of ScanCursor.Next that leads to it.
type ScannedTransaction struct {
	Timer   memory.Item
	Encoded []byte
}

// CopyScannedTransactions is like ContinueScan, but leaves the decoding to the caller. It also stops once it has
// copied byteLimit bytes.
func (s *State) CopyScannedTransactions(cursor *ScanCursor, timerLimit, byteLimit int) (scanned []ScannedTransaction, isComplete bool) {
	isComplete = true
	s.timers.ScanFrom(cursor.Next, func(timer memory.Item) bool {
		if timer.Key > cursor.LastTime {
			return false
		}
		timerLimit--
		if timerLimit < 0 {
			cursor.Next, isComplete = timer, false
		} else if timerKind(timer.Rank>>32) == timerDeadline && timer.Value <= cursor.LastNumber {
			scanned = append(scanned, ScannedTransaction{Timer: timer})
		}
		return isComplete
	})
	var buffer []byte
	for i := range scanned {
		if len(buffer) >= byteLimit {
			cursor.Next = scanned[i].Timer
			return scanned[:i], false
		}
		if i%PrefetchBatchSize == 0 {
			for _, next := range scanned[i:min(i+PrefetchBatchSize, len(scanned))] {
				var key numberKey
				s.transactions.table.AddPrefetch(key.encodeKey(next.Timer.Value))
			}
			s.transactions.table.Prefetch()
		}
		if i == 1 {
			buffer = slices.Grow(buffer, min(byteLimit, len(buffer)*len(scanned)*9/8))
		}
		start := len(buffer)
		buffer, _ = s.transactions.appendRecord(buffer, scanned[i].Timer.Value)
		scanned[i].Encoded = buffer[start:]
	}
	return scanned, isComplete
}

// FindAnyPrepared is FindPrepared for all addresses. It advances next to the item that it finds, so the calls of
// one wait pass each prepared address once.
func (s *State) FindAnyPrepared(next *memory.Item, timestamp int64) (home int, exists bool) {
	s.prepared.ScanFrom(*next, func(item memory.Item) bool {
		*next, exists = item, int64(item.Rank) <= timestamp
		return !exists
	})
	home, _ = splitReference(next.Value)
	return home, exists
}

// TentativeAmounts is what open transactions have reserved on a counter key, and what prepared ones add to it.
type TentativeAmounts struct {
	Address                  []byte
	Reserved, PreparedCredit int64
}

// GetTentativeAmounts returns the amounts of one address.
func (s *State) GetTentativeAmounts(address []byte) TentativeAmounts {
	reserved, preparedCredit := s.counters.getAmounts(address)
	return TentativeAmounts{address, reserved, preparedCredit}
}

// ScanTentativeAddresses returns the addresses with the given prefix whose amounts have recently not been zero, from part on; see
// memory.Table.ScanPart. It stops after the part in which it has visited visitLimit addresses.
func (s *State) ScanTentativeAddresses(prefix []byte, part, visitLimit int) (addresses [][]byte, nextPart int) {
	if part == 0 {
		s.counters.flushCache()
	}
	for ; part < memory.PartCount && visitLimit > 0; part++ {
		s.counters.table.ScanPart(part, func(address, _ []byte) {
			visitLimit--
			if bytes.HasPrefix(address, prefix) {
				addresses = append(addresses, slices.Clone(address))
			}
		})
	}
	return addresses, part
}

// LockHolder is a granted lock.
type LockHolder struct {
	Transaction TransactionReference
	Address     []byte
	Exclusive   bool
}

// ScanLockHolders is like ScanTentativeAddresses for the granted locks on addresses. A lock stores only the number
// of its holders, so this visits every participation. A scan that begins with part 0 finds each lasting holder.
func (s *State) ScanLockHolders(addresses [][]byte, part, visitLimit int) (holders []LockHolder, nextPart int) {
	if part == 0 {
		s.participations.flushCache(s)
	}
	for ; part < memory.PartCount && visitLimit > 0; part++ {
		s.participations.table.ScanPart(part, func(key, encoded []byte) {
			visitLimit--
			if !slices.ContainsFunc(addresses, func(address []byte) bool { return bytes.Contains(encoded, address) }) {
				return
			}
			var current enginepb.Participation
			transaction, _ := binary.Uvarint(key)
			s.participations.copyRecord(transaction, &current)
			for _, hold := range current.Holds {
				operation := hold.Operation
				if hold.Position == 0 && operation.Kind == operationLock &&
					slices.ContainsFunc(addresses, func(address []byte) bool { return bytes.Equal(address, operation.Address) }) {
					holders = append(holders, LockHolder{newTransactionReference(transaction), operation.Address, operation.Exclusive})
				}
			}
		})
	}
	return holders, part
}
