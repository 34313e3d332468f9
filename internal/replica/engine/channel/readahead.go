package channel

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// readAheadWaiterCount waiters of a large wake-up are read together.
	readAheadWaiterCount = 256
	maxReadAheadWindows  = 1024
)

// readAhead is not replicated, and affects no result.
type readAhead struct {
	// cells may be nil.
	cells *memory.CellStore
	// addressHashes lists the addresses of AddMatchReadAhead.
	addressHashes []uint64
	// windows has, by address hash, the positions of the waiters that readAheadWaiters has last announced.
	windows map[uint64]positionRange
}

type positionRange struct{ start, end uint64 }

// AttachCellStore lets large wake-ups read ahead.
func (s *State) AttachCellStore(store *memory.CellStore) { s.readAhead.cells = store }

// AddMatchReadAhead announces a message to address. ResolveReadAhead must follow.
func (s *State) AddMatchReadAhead(address []byte) {
	s.readAhead.addressHashes = append(s.readAhead.addressHashes, s.HashAddress(address))
}

// ResolveReadAhead announces the record of the first waiter of each announced message.
func (s *State) ResolveReadAhead() {
	waiters := &s.waiters.byAddress
	for batch := range slices.Chunk(s.readAhead.addressHashes, tables.PrefetchBatchSize) {
		for _, addressHash := range batch {
			s.Prefetches.Add(waiters.GetRegion(addressHash))
		}
		s.Prefetches.Flush()
		for _, addressHash := range batch {
			if first, count := waiters.GetFirst(addressHash); count > 0 {
				s.holds.AddReadAhead(first.Transaction)
			}
		}
	}
	s.readAhead.addressHashes = s.readAhead.addressHashes[:0]
}

// readAheadWaiters starts to read the next window of waiters once a wake-up, which continues at position, has entered the last one.
func (s *State) readAheadWaiters(addressHash uint64, content *enginepb.MessageContent, position uint64) {
	r := &s.readAhead
	window := r.windows[addressHash]
	if position < window.start || !r.cells.CanReadAhead() {
		return
	}
	window.start = max(position, window.end)
	window.end = window.start
	for range readAheadWaiterCount {
		waiter, exists := s.waiters.seekCandidate(addressHash, content, window.end)
		if !exists {
			break
		}
		s.holds.AddReadAhead(waiter.Transaction)
		window.end = waiter.Position + 1
	}
	if r.windows == nil || len(r.windows) == maxReadAheadWindows {
		r.windows = map[uint64]positionRange{}
	}
	r.windows[addressHash] = window
	r.cells.StartReadAhead()
}
