package transport

import (
	"context"
	"sync"
)

// receiveWindow counts the bytes that a link has delivered and the receiver has not released. It
// outlives connections, so a peer cannot exceed it by reconnecting.
type receiveWindow struct {
	mutex     sync.Mutex
	usedBytes int
	// generation is incremented by startGeneration, which makes earlier release functions do nothing.
	generation int
	// spaceSignal exists while a reader waits, and is closed when there is space again.
	spaceSignal chan struct{}
}

// waitForSpace returns false if ctx ends while the window is full.
func (w *receiveWindow) waitForSpace(ctx context.Context) bool {
	for {
		w.mutex.Lock()
		if w.usedBytes < receiveWindowBytes {
			w.mutex.Unlock()
			return true
		}
		if w.spaceSignal == nil {
			w.spaceSignal = make(chan struct{})
		}
		spaceSignal := w.spaceSignal
		w.mutex.Unlock()
		select {
		case <-spaceSignal:
		case <-ctx.Done():
			return false
		}
	}
}

func (w *receiveWindow) acquireBytes(byteCount int) (release func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usedBytes += byteCount
	generation := w.generation
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if generation == w.generation {
			w.setUsedBytesLocked(w.usedBytes - byteCount)
		}
	}
}

func (w *receiveWindow) startGeneration() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.generation++
	w.setUsedBytesLocked(0)
}

func (w *receiveWindow) setUsedBytesLocked(usedBytes int) {
	w.usedBytes = usedBytes
	if w.spaceSignal != nil && usedBytes < receiveWindowBytes {
		close(w.spaceSignal)
		w.spaceSignal = nil
	}
}
