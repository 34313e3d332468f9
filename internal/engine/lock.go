package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

// newcomerPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const newcomerPosition = 1 << 62

func (s *State) requestLock(p *participation, hold *enginepb.Hold) {
	address := hold.Operation.Address
	hold.Position = s.takeSequence()
	ownCount, _, _ := p.countGranted(operationLock, address)
	if ownCount == 0 {
		hold.Position += newcomerPosition
	} else if s.tryLock(p, hold) {
		return
	}
	s.lockWaiters.Insert(newWaiterItem(p, hold, address))
	s.serveLockWaiters(address)
}

// tryLock grants a waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, hold *enginepb.Hold) bool {
	operation := hold.Operation
	var lock enginepb.LockState
	loadRecord(&s.locks, operation.Address, &lock)
	ownCount, _, _ := p.countGranted(operationLock, operation.Address)
	if lock.HoldCount > ownCount && (operation.Exclusive || lock.ExclusiveHoldCount > 0) {
		return false
	}
	lock.HoldCount++
	if operation.Exclusive {
		lock.ExclusiveHoldCount++
	}
	s.storeRecord(&s.locks, operation.Address, &lock)
	hold.Position = 0
	s.answer(p, hold, &programpb.Choice{Value: s.data.Get(operation.Address)})
	return true
}

// serveLockWaiters grants the lock in queue order, up to the first waiter that has to go on waiting.
func (s *State) serveLockWaiters(address []byte) {
	addressHash := hashAddress(address)
	for item, exists := s.lockWaiters.SeekKey(addressHash, 0); exists; item, exists = s.lockWaiters.SeekKey(addressHash, item.Rank+1) {
		p, hold := s.findWaiter(item)
		if !bytes.Equal(hold.Operation.Address, address) {
			continue
		}
		if !s.tryLock(p, hold) {
			return
		}
		s.lockWaiters.Delete(item)
	}
}

func (s *State) releaseLock(operation *programpb.Operation, isGranted bool) {
	if isGranted {
		var lock enginepb.LockState
		loadRecord(&s.locks, operation.Address, &lock)
		lock.HoldCount--
		if operation.Exclusive {
			lock.ExclusiveHoldCount--
		}
		s.storeRecord(&s.locks, operation.Address, &lock)
	}
	s.serveLockWaiters(operation.Address)
}
