package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

const (
	// backgroundErrorDelay limits the rate of Pebble's retries, which have no backoff. It is short because
	// Pebble holds its mutex meanwhile.
	backgroundErrorDelay = 10 * time.Millisecond
	errorLogInterval     = 10 * time.Second

	// maxBytesSinceFlush bounds the memtables. A batch is smaller than its nodes in a memtable, so this many
	// bytes have always made a flush due.
	maxBytesSinceFlush = 3 * memtableBytes
	stallPollInterval  = time.Millisecond
)

// failureTracker is Pebble's logger and event listener. It turns the conditions on which Pebble would exit the
// process or retry forever into errors of the database's methods.
type failureTracker struct {
	logger *slog.Logger
	// isOpen is false while the database opens or closes. Nothing waits for disk space then.
	isOpen atomic.Bool
	// isOpening is set during pebble.Open.
	isOpening atomic.Bool
	// exciseCount is the number of running calls of Excise.
	exciseCount atomic.Int32
	// fatalError is set once. From then on guardedFileSystem refuses every change, so the files remain as
	// a crash at that moment would have left them.
	fatalError atomic.Pointer[error]
	// flushError is set while memtables cannot be flushed, and flushFailures signals each failed attempt.
	flushError    atomic.Pointer[error]
	flushFailures chan error
	// bytesSinceFlush is the size of the batches since the last successful flush ended.
	bytesSinceFlush atomic.Int64
	lastLogTime     atomic.Int64
}

func newFailureTracker(logger *slog.Logger) *failureTracker {
	return &failureTracker{logger: logger, flushFailures: make(chan error, 1)}
}

func (t *failureTracker) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			t.setFatalError(fmt.Errorf("%w: %s: %w", platform.ErrCorrupt, info.Path, info.Details))
		},
		BackgroundError: func(err error) {
			t.Errorf("%v", t.checkResult(err))
			time.Sleep(backgroundErrorDelay)
		},
		FlushEnd: func(info pebble.FlushInfo) {
			// A flush of an empty memtable succeeds but reports an unexported error.
			if info.Err != nil && info.Err.Error() == "pebble: empty table" {
				info.Err = nil
			}
			t.setFlushError(info.Err)
			if info.Err == nil {
				t.bytesSinceFlush.Store(0)
			}
		},
	}
}

// Infof implements pebble.Logger.
func (t *failureTracker) Infof(format string, arguments ...any) {
	t.logger.Debug("database event", "detail", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger. It logs at most once per errorLogInterval.
func (t *failureTracker) Errorf(format string, arguments ...any) {
	now, last := time.Now().UnixNano(), t.lastLogTime.Load()
	if time.Duration(now-last).Abs() >= errorLogInterval && t.lastLogTime.CompareAndSwap(last, now) {
		t.logger.Warn("database background operation failed", "error", fmt.Sprintf(format, arguments...))
	}
}

// Fatalf implements pebble.Logger. Unlike Pebble's own logger, it returns.
func (t *failureTracker) Fatalf(format string, arguments ...any) {
	t.setFatalError(fmt.Errorf("%w: %s", kv.ErrFailed, fmt.Sprintf(format, arguments...)))
}

func (t *failureTracker) setFatalError(err error) {
	if t.fatalError.CompareAndSwap(nil, &err) {
		t.logger.Error("database failed", "error", err)
		t.setFlushError(err)
	}
}

// interceptOpenError makes a failed write during pebble.Open the fatal error, and returns nil instead of it.
// Open flushes, and would repeat a failed flush forever.
func (t *failureTracker) interceptOpenError(err error) error {
	if err == nil || !t.isOpening.Load() {
		return err
	}
	t.setFatalError(fmt.Errorf("%w: %w", kv.ErrFailed, err))
	return nil
}

func (t *failureTracker) getFatalError() error { return loadError(&t.fatalError) }

// setFlushError records a failure that blocks flushes, or its end if err is nil.
func (t *failureTracker) setFlushError(err error) {
	t.flushError.Store(&err)
	if err != nil {
		select {
		case t.flushFailures <- err:
		default:
		}
	}
}

// checkWritable returns an error while further writes would accumulate in memory and then stall.
func (t *failureTracker) checkWritable() error { return t.checkResult(loadError(&t.flushError)) }

// admitWrite is checkWritable, but first waits for a flush once maxBytesSinceFlush is reached.
// Pebble's own stall would not end if that flush fails, and would block Close too.
func (t *failureTracker) admitWrite(batch *pebble.Batch) error {
	for t.bytesSinceFlush.Load() >= maxBytesSinceFlush && t.checkWritable() == nil {
		time.Sleep(stallPollInterval)
	}
	if err := t.checkWritable(); err != nil {
		return err
	}
	if !batch.Empty() {
		t.bytesSinceFlush.Add(int64(batch.Len()))
	}
	return nil
}

// checkResult returns the fatal error if there is one, and otherwise err.
func (t *failureTracker) checkResult(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, platform.ErrCorrupt) {
		t.setFatalError(fmt.Errorf("%w: %w", platform.ErrCorrupt, err))
	}
	if fatalError := t.getFatalError(); fatalError != nil {
		return fatalError
	}
	return err
}

func loadError(pointer *atomic.Pointer[error]) error {
	if err := pointer.Load(); err != nil {
		return *err
	}
	return nil
}
