package engine

import (
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// recordIndexes is derived from the records. It is in no snapshot: Load rebuilds it. The state hash covers all of it
// except extensions, and transactionNumbers, whose keys differ between processes and whose entries have a parity instead.
type recordIndexes struct {
	// transactionNumbers holds (hashID, number) for each open transaction.
	transactionNumbers memory.Index
	// deadlines holds (deadline, number) for each transaction that is not aborting.
	deadlines  memory.Timeline
	extensions extensionIndex
	waiters    waiterIndex
	messages   messageIndex
	// The state hash does not cover startDays and blockedAmounts either.
	startDays startDayIndex
	// blockedAmounts holds (fence key, amount, position) for each reservation of State.blockedWaiters that can be granted.
	blockedAmounts memory.Set
}

func (x *recordIndexes) setHasher(hasher addressHasher) {
	x.waiters.hasher, x.messages.hasher = hasher, hasher
}

func (x *recordIndexes) addTransaction(t *Transaction) {
	x.transactionNumbers.Insert(hashID(t.Id), t.Number)
	if t.Phase != phaseAborting {
		x.deadlines.Insert(t.getDeadlineEvent())
	}
	for _, extension := range t.DeadlineExtensions {
		x.extensions.addExtension(t.Number, extension)
	}
	x.addParticipation(&t.local)
	x.startDays.updateCount(t, 1)
}

func (x *recordIndexes) addParticipation(p *participation) {
	for _, h := range p.holds {
		if h.kind == operationSelect && h.position != 0 {
			x.waiters.restoreWaiter(p.getReference(), h)
		}
		x.updateBlockedAmount(h, (*memory.Set).Insert)
	}
}

// updateBlockedAmount inserts or deletes the item of h in blockedAmounts, if h is a reservation that waits for a prepare.
func (x *recordIndexes) updateBlockedAmount(h *hold, update func(*memory.Set, memory.Item)) {
	if h.kind == operationReserve && h.position != 0 && h.amount >= 0 && h.blockingTimestamp != noBlockingTimestamp {
		update(&x.blockedAmounts, memory.Item{Key: getFenceKey(h.address), Rank: uint64(h.amount), Value: h.position})
	}
}

// prefetchTransaction prepares for addTransaction.
func (x *recordIndexes) prefetchTransaction(queue *memory.PrefetchQueue, t *Transaction) {
	queue.Add(x.transactionNumbers.GetRegion(hashID(t.Id)))
	x.prefetchParticipation(queue, &t.local)
}

func (x *recordIndexes) prefetchParticipation(queue *memory.PrefetchQueue, p *participation) {
	for _, h := range getFirstElements(p.holds) {
		for c := range h.visitCases {
			x.waiters.addPrefetch(queue, &c)
		}
	}
}

// hashedContainer is a container with a hash of its content.
type hashedContainer interface {
	GetCount() int
	GetHash() uint64
}

// The order of listHashed is part of the state hash.
func (x *recordIndexes) listHashed() [6]hashedContainer {
	return [...]hashedContainer{
		&x.deadlines, &x.waiters.byAddress, &x.waiters.bySelector,
		&x.messages.originals, &x.messages.copies, &x.messages.byTerm,
	}
}

// buildIndexes fills empty indexes from the cells, and returns the value for State.localParticipationCount.
func (s *State) buildIndexes(indexes *recordIndexes) (localParticipationCount int) {
	indexes.setHasher(s.addressHasher)
	s.transactions.scanPrefetched(indexes.prefetchTransaction, func(t *Transaction) {
		indexes.addTransaction(t)
		localParticipationCount += int(t.stored.participationCount)
	})
	s.participations.scanPrefetched(
		func(queue *memory.PrefetchQueue, p *remoteParticipation) {
			indexes.prefetchParticipation(queue, &p.participation)
		},
		func(p *remoteParticipation) { indexes.addParticipation(&p.participation) })
	s.messages.scanRecords(func(m *storedMessage) {
		if m.Listed {
			indexes.messages.addMessage(m)
		}
	})
	return localParticipationCount
}
