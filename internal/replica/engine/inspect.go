package engine

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The functions of this file and of inspect_participant.go serve operators. They are called between entries,
// add nothing to the caches of records, and return copies that any goroutine may keep.

// CopyTransaction returns a copy of an open transaction, or nil.
func (s *State) CopyTransaction(number uint64) *enginepb.Transaction {
	t := s.transactions.peekRecord(number, &Transaction{})
	if t == nil {
		return nil
	}
	copied := &enginepb.Transaction{}
	decodeMessage(wire.Encode(t), copied)
	return copied
}

// ScannedTransaction is an encoded enginepb.Transaction, with the value of ScanCursor.Next that leads to it.
type ScannedTransaction struct {
	Timer   memory.Item
	Encoded []byte
}

// CopyScannedTransactions is like ContinueScan, but leaves the decoding to the caller. It also stops once it has
// copied byteLimit bytes.
func (s *State) CopyScannedTransactions(
	cursor *ScanCursor, timerLimit, byteLimit int,
) (scanned []ScannedTransaction, isComplete bool) {
	for ; ; timerLimit-- {
		timer, exists := s.seekScanPosition(cursor)
		isComplete = !exists
		if isComplete || timerLimit <= 0 {
			break
		}
		cursor.Next = getSuccessor(timer)
		if s.isScanned(cursor, timer) {
			scanned = append(scanned, ScannedTransaction{Timer: timer})
		}
	}
	var buffer []byte
	storage := &Transaction{}
	for i := range scanned {
		if len(buffer) >= byteLimit {
			cursor.Next = scanned[i].Timer
			return scanned[:i], false
		}
		if i%PrefetchBatchSize == 0 {
			for _, next := range scanned[i:min(i+PrefetchBatchSize, len(scanned))] {
				s.transactions.addPrefetch(&s.prefetches, next.Timer.Value)
			}
			s.prefetchRecords()
		}
		if i == 1 {
			buffer = slices.Grow(buffer, min(byteLimit, len(buffer)*len(scanned)*9/8))
		}
		start := len(buffer)
		buffer = wire.Append(buffer, s.transactions.peekRecord(scanned[i].Timer.Value, storage))
		scanned[i].Encoded = buffer[start:]
	}
	return scanned, isComplete
}

// FindAnyPrepared is FindPrepared for all addresses.
func (s *State) FindAnyPrepared(timestamp int64) (home int, exists bool) {
	transaction, exists := s.accounts.findAnyPrepared(timestamp, s.mayCommitBy)
	home, _ = splitReference(transaction)
	return home, exists
}

// TentativeAmounts is what open transactions have reserved on a counter key, and what prepared ones add to it.
type TentativeAmounts struct {
	Address                  []byte
	Reserved, PreparedCredit int64
}

// GetTentativeAmounts returns the amounts of one address.
func (s *State) GetTentativeAmounts(address []byte) TentativeAmounts {
	return s.accounts.getTentativeAmounts(address)
}

// ScanTentativeAddresses returns the addresses with the given prefix whose amounts are not zero, from part on; see
// memory.Table.ScanPart. It stops after the part in which it has visited visitLimit addresses.
func (s *State) ScanTentativeAddresses(prefix []byte, part, visitLimit int) (addresses [][]byte, nextPart int) {
	return s.accounts.scanTentativeAddresses(prefix, part, visitLimit)
}

// LockHolder is a granted lock.
type LockHolder struct {
	Transaction TransactionReference
	Address     []byte
	Exclusive   bool
}

// ScanLockHolders is like ScanTentativeAddresses for the granted locks on addresses. A part is a range of the
// pseudorandom ranks in State.lockHolders. A scan that begins with part 0 finds each lasting holder.
func (s *State) ScanLockHolders(addresses [][]byte, part, visitLimit int) (holders []LockHolder, nextPart int) {
	const ranksPerPart = 1 << 63 / memory.PartCount
	addresses = slices.CompactFunc(slices.SortedFunc(slices.Values(addresses), bytes.Compare), bytes.Equal)
	for ; part < memory.PartCount && visitLimit > 0; part = nextPart {
		nextPart = memory.PartCount
		for _, address := range addresses {
			visitLimit--
			item, exists := s.lockHolders.SeekKey(s.hashAddress(address), uint64(part)*ranksPerPart)
			for exists && int(item.Rank/ranksPerPart) == part {
				visitLimit--
				holders = s.appendLockHolder(holders, item, address)
				item, exists = s.lockHolders.SeekKey(item.Key, item.Rank+1)
			}
			if exists {
				nextPart = min(nextPart, int(item.Rank/ranksPerPart))
			}
		}
	}
	return holders, part
}

// appendLockHolder appends the hold of an item of State.lockHolders, if that is on address.
func (s *State) appendLockHolder(holders []LockHolder, item memory.Item, address []byte) []LockHolder {
	p := s.peekParticipation(item.Value)
	for _, h := range p.holds {
		if bytes.Equal(h.address, address) && s.newHolderItem(p, h) == item {
			return append(holders, LockHolder{newTransactionReference(item.Value), slices.Clone(address), h.exclusive})
		}
	}
	return holders
}
