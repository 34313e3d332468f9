package read

import (
	"container/list"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
)

const (
	budgetBytes = 512 << 20
	// maxHeadroomBytes is what large reads leave to smaller ones.
	maxHeadroomBytes    = 64 << 20
	maxReservationBytes = budgetBytes - 2*maxHeadroomBytes
	maxQueuedAddresses  = 1 << 20
	// maxDelayedReads leaves most of a node's pool of requests to the groups that answer.
	maxDelayedReads = 2048
)

// memoryBudget bounds the values of the reads in progress. Their size is not known before they arrive, so each read
// reserves the most that it can return.
type memoryBudget struct {
	reservedBytes int
	// queue has a *pendingRead for each read that waits for its reservation.
	queue              list.List
	queuedAddressCount int
}

// estimateBytes returns the reservation of a read. Counters need none.
func estimateBytes(parts []readPart) (byteCount int) {
	for _, part := range parts {
		partBytes := 0
		for _, address := range part.addresses {
			if keyspace.GetKind(address) == keyspace.Map {
				partBytes += limits.MaxPayloadBytes
			}
		}
		byteCount += min(partBytes, limits.MaxRequestBytes)
	}
	return min(byteCount, maxReservationBytes)
}

// tryReserve reports whether the read has got its reservation.
func (b *memoryBudget) tryReserve(pending *pendingRead) bool {
	if b.reservedBytes+pending.maxBytes+min(pending.maxBytes, maxHeadroomBytes) > budgetBytes {
		return false
	}
	b.reservedBytes, pending.budget = b.reservedBytes+pending.maxBytes, b
	return true
}

// startWithinBudget starts an attempt once budget has room. It calls refuse if that is not before readTimeout.
func (c *Coordinator) startWithinBudget(pending *pendingRead, budget *memoryBudget, refuse func()) {
	if budget.tryReserve(pending) {
		c.startAttempt(pending)
		return
	}
	if budget.queuedAddressCount >= maxQueuedAddresses {
		refuse()
		return
	}
	element := budget.queue.PushBack(pending)
	budget.queuedAddressCount, pending.queueElement = budget.queuedAddressCount+len(pending.addresses), element
	c.loop.After(max(pending.startTime+readTimeout-c.loop.Now(), 0), func() {
		if pending.queueElement == element {
			budget.dequeueRead(pending)
			refuse()
		}
	})
}

func (b *memoryBudget) dequeueRead(pending *pendingRead) {
	b.queue.Remove(pending.queueElement)
	b.queuedAddressCount, pending.queueElement = b.queuedAddressCount-len(pending.addresses), nil
}

// releaseBytes ends a reservation, and starts the queued reads that then fit.
func (c *Coordinator) releaseBytes(budget *memoryBudget, byteCount int) {
	budget.reservedBytes -= byteCount
	if byteCount == 0 || budget.queue.Len() == 0 {
		return
	}
	c.loop.After(0, func() { // An attempt can end at once, so a direct call would recurse for each queued read.
		for budget.queue.Len() > 0 {
			next := budget.queue.Front().Value.(*pendingRead)
			if !budget.tryReserve(next) {
				return
			}
			budget.dequeueRead(next)
			c.startAttempt(next)
		}
	})
}

// moveToDelayedBudget reports whether the present attempt has a reservation in delayedBudget afterwards.
func (c *Coordinator) moveToDelayedBudget(pending *pendingRead) bool {
	if pending.budget == &c.initialBudget && c.delayedBudget.tryReserve(pending) {
		c.releaseBytes(&c.initialBudget, pending.maxBytes)
	}
	return pending.budget == &c.delayedBudget
}

// countDelayedRead reports whether pending may go on waiting for a group, and then counts it until its end.
func (c *Coordinator) countDelayedRead(pending *pendingRead) bool {
	if !pending.isDelayed && c.delayedCount < maxDelayedReads {
		done := pending.done
		pending.isDelayed = true
		c.delayedCount++
		pending.done = func(snapshot *Snapshot, err *request.Error) {
			c.delayedCount--
			done(snapshot, err)
		}
	}
	return pending.isDelayed
}
