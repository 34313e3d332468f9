package main

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	// logWriteTimeout is how long a line is awaited, so that a working output has it even if the process then crashes.
	logWriteTimeout = 5 * time.Millisecond
	// logFlushTimeout is how long the queued lines can delay the exit.
	logFlushTimeout = 2 * time.Second
)

// queuedWriter keeps an output that blocks from stopping a node. It drops whole lines beyond maxQueuedLogBytes.
type queuedWriter struct {
	output io.Writer
	// reportLoss, unless nil, must be set before any line is dropped. It may call Write.
	reportLoss func(lineCount int)

	mutex            sync.Mutex
	queued           []byte
	droppedLineCount int
	// drained is nil unless a goroutine writes to output, and is closed when that has written everything.
	drained chan struct{}
}

// Write waits only if all earlier lines have been written. It never fails.
func (w *queuedWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if len(w.queued) >= maxQueuedLogBytes {
		w.droppedLineCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	wasIdle := w.drained == nil
	if wasIdle {
		w.drained = make(chan struct{})
		go w.writeQueued()
	}
	w.mutex.Unlock()
	if wasIdle {
		w.waitUntilDrained(logWriteTimeout)
	}
	return len(line), nil
}

func (w *queuedWriter) writeQueued() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		lines, droppedLineCount := w.queued, w.droppedLineCount
		w.queued, w.droppedLineCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.output.Write(lines) // There is no other place to report the error.
		if droppedLineCount > 0 && w.reportLoss != nil {
			w.reportLoss(droppedLineCount)
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

func (w *queuedWriter) waitUntilDrained(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
