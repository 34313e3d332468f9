package lock

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// ListWaiters returns the waiters of all locks.
func (s *State) ListWaiters() []holds.Waiter { return slices.Collect(s.waiters.Scan) }

// LockHolder is a granted lock.
type LockHolder struct {
	Transaction core.TransactionReference
	Address     []byte
	Exclusive   bool
}

// ScanLockHolders is like ScanTentativeAddresses for the granted locks on addresses. A part is a range of the
// pseudorandom ranks in State.holders. A scan that begins with part 0 finds each lasting holder.
func (s *State) ScanLockHolders(addresses [][]byte, part, visitLimit int) (holders []LockHolder, nextPart int) {
	const ranksPerPart = 1 << 63 / memory.PartCount
	addresses = slices.CompactFunc(slices.SortedFunc(slices.Values(addresses), bytes.Compare), bytes.Equal)
	for ; part < memory.PartCount && visitLimit > 0; part = nextPart {
		nextPart = memory.PartCount
		for _, address := range addresses {
			visitLimit--
			item, exists := s.holders.SeekKey(s.HashAddress(address), uint64(part)*ranksPerPart)
			for exists && int(item.rank/ranksPerPart) == part {
				visitLimit--
				holders = s.appendLockHolder(holders, item, address)
				item, exists = s.holders.SeekKey(item.addressHash, item.rank+1)
			}
			if exists {
				nextPart = min(nextPart, int(item.rank/ranksPerPart))
			}
		}
	}
	return holders, part
}

// appendLockHolder appends the hold of an item of State.holders, if that is on address.
func (s *State) appendLockHolder(holders []LockHolder, item holderRow, address []byte) []LockHolder {
	p := s.holds.PeekParticipation(item.transaction)
	for _, h := range p.Holds {
		if bytes.Equal(h.Address, address) && s.newHolderItem(p, h) == item {
			return append(holders, LockHolder{core.NewTransactionReference(item.transaction), slices.Clone(address), h.Exclusive})
		}
	}
	return holders
}

// CountHoldsAndWaiters returns the numbers of the granted holds of a lock, and of its waiters before position.
func (s *State) CountHoldsAndWaiters(address []byte, position uint64) (holdCount, waiterCount int) {
	var lock enginepb.LockState
	s.locks.Read(address, &lock)
	return int(lock.HoldCount), holds.CountPrecedingWaiters(s.waiters.SeekKey, s.HashAddress(address), position)
}
