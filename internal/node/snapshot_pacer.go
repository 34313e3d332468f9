package node

import (
	"errors"
	"io"
	"time"
)

// snapshotBytesPerSecond is about twenty times the rate at which a busy group writes its log. An unpaced dump
// saturates the disk, and the log's syncs wait behind it (journal/catch-up.md).
const snapshotBytesPerSecond = 160 << 20

var errReplicaStopped = errors.New("the replica has stopped")

// pacedWriter does not catch up after a slow write.
type pacedWriter struct {
	destination io.Writer
	stopped     <-chan struct{}
	nextTime    time.Time
}

// newSnapshotPacer returns the value of replica.Config.PaceSnapshot. Its writers fail once stopped is closed.
func newSnapshotPacer(stopped <-chan struct{}) func(io.Writer) io.Writer {
	return func(destination io.Writer) io.Writer { return &pacedWriter{destination: destination, stopped: stopped} }
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	// Sleeping in steps of several writes saves wake-ups.
	const minSleep = 5 * time.Millisecond
	if delay := time.Until(w.nextTime); delay < 0 {
		w.nextTime = time.Now()
	} else if delay >= minSleep {
		select {
		case <-time.After(delay):
		case <-w.stopped:
		}
	}
	select {
	case <-w.stopped:
		return 0, errReplicaStopped
	default:
	}
	w.nextTime = w.nextTime.Add(time.Duration(len(data)) * time.Second / snapshotBytesPerSecond)
	return w.destination.Write(data)
}
