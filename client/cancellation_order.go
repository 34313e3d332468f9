package client

import (
	"sync"

	"github.com/gendry-freight/reprise/internal/format/request"
)

// cancellationOrder keeps a cancellation in order with the other writes that name its transaction: the start, and the
// messages with its ID as a part of their key. They have separate batchers, which drain at different rates after an outage.
//
// The writes that name an ID form a list of phases, each with only cancellations or none. A write is sent once no earlier
// phase of the other kind is left. It leaves its phases when it finishes, or is a durable cancellation.
//
// A write joins all its phases at once, and only after its batcher has admitted it, so no cycle of waits can form.
type cancellationOrder struct {
	// mutex is acquired after that of a batcher. It also guards pendingWrite.blockCount and batcher.unblockedWrites.
	mutex      sync.Mutex
	lastPhases map[string]*orderPhase
}

type orderPhase struct {
	id                       string
	previous, next           *orderPhase
	isCancellation, isActive bool
	writeCount               int
	// blockedWrites wait for isActive.
	blockedWrites []*pendingWrite
}

func (p *orderPhase) canActivate() bool {
	return p.previous == nil || p.previous.isActive && p.previous.isCancellation == p.isCancellation
}

var errBlocked = request.NewError(request.Unavailable, "an earlier write of this client for the same transaction is unfinished")

// addWrite reports whether write has to wait. It then appears in the unblockedWrites of its batcher later.
func (o *cancellationOrder) addWrite(write *pendingWrite) (isBlocked bool) {
	ids := write.Key
	if write.Kind == request.Start || write.Kind == request.Cancellation {
		ids = []string{write.ID}
	}
	write.phases = write.firstPhase[:0]
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lastPhases == nil {
		o.lastPhases = map[string]*orderPhase{}
	}
	for _, id := range ids {
		phase, isCancellation := o.lastPhases[id], write.Kind == request.Cancellation
		if phase == nil || phase.isCancellation != isCancellation {
			phase = &orderPhase{id: id, previous: phase, isCancellation: isCancellation}
			if phase.previous != nil {
				phase.previous.next = phase
			}
			o.lastPhases[id], phase.isActive = phase, phase.canActivate()
		}
		phase.writeCount++
		write.phases = append(write.phases, phase)
		if !phase.isActive {
			phase.blockedWrites = append(phase.blockedWrites, write)
			write.blockCount++
		}
	}
	return write.blockCount > 0
}

// removeWrite needs the mutex of write's batcher. A repeated call has no effect.
func (o *cancellationOrder) removeWrite(write *pendingWrite) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, phase := range write.phases {
		phase.writeCount--
		if phase.writeCount == 0 {
			o.removePhaseLocked(phase)
		}
	}
	write.phases = nil
}

func (o *cancellationOrder) removePhaseLocked(removed *orderPhase) {
	if removed.previous != nil {
		removed.previous.next = removed.next
	}
	switch {
	case removed.next != nil:
		removed.next.previous = removed.previous
	case removed.previous != nil:
		o.lastPhases[removed.id] = removed.previous
	default:
		delete(o.lastPhases, removed.id)
	}
	for phase := removed.next; phase != nil && !phase.isActive && phase.canActivate(); phase = phase.next {
		for _, write := range phase.blockedWrites {
			write.blockCount--
			if write.blockCount == 0 {
				write.batcher.unblockedWrites = append(write.batcher.unblockedWrites, write)
				write.batcher.wakeScheduler()
			}
		}
		phase.isActive, phase.blockedWrites = true, nil
	}
}

// takeUnblockedWrites may also return writes that have finished meanwhile.
func (o *cancellationOrder) takeUnblockedWrites(b *batcher) (writes []*pendingWrite) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	writes, b.unblockedWrites = b.unblockedWrites, nil
	return writes
}
