package sqlcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	// A transaction begins once its rows have maxSegmentBytes, and otherwise after commitInterval.
	maxSegmentBytes = 4 << 20
	commitInterval  = 100 * time.Millisecond
	// maxConcurrentSegments is the number of connections that one group can use. One inserts less than a group commits.
	maxConcurrentSegments = 4
)

var errGrown = errors.New("the cluster has grown")

// finalWatermark is that of a removed group, which holds no other group's progress back.
var finalWatermark = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// copyStreams copies each group from its position. It always returns an error.
func (e *exporter) copyStreams(ctx context.Context, cluster Cluster, positions []position, state copyState) error {
	tasks, ctx := errgroup.WithContext(ctx)
	options := client.WatchOptions{IncludeAudit: true, IncludeHeartbeats: true}
	var writers []*streamWriter
	var groupNames []string
	for group, start := range positions {
		writer := &streamWriter{
			target: e.database, claim: state.claim, group: group, tasks: tasks, slots: semaphore.NewWeighted(maxConcurrentSegments),
			start: start, pending: &segment{end: start}, awaitPredecessor: func() error { return nil },
		}
		writers, groupNames = append(writers, writer), append(groupNames, fmt.Sprint("group ", group))
		options.Cursors = append(options.Cursors, start.cursor)
		tasks.Go(func() error { return writer.flushPeriodically(ctx) })
	}
	tasks.Go(func() error {
		streamContext, watchdog := startSilenceWatchdog(ctx, e.SilenceTimeout, groupNames...)
		err := watchdog.stopWatching(cluster.WatchOutcomes(streamContext, options, func(batch client.OutcomeBatch) error {
			if groupCount := max(batch.GroupCount, batch.Group+1); groupCount > len(writers) {
				return fmt.Errorf("%w from %d to %d groups", errGrown, len(writers), groupCount)
			}
			if batch.IsFinal {
				final := &segment{end: position{batch.Cursor, finalWatermark.UnixMicro()}}
				watchdog.timers[batch.Group].Stop()
				return writers[batch.Group].addSegment(ctx, final)
			}
			converted, err := convertBatch(batch, state.counterSnapshotTime.UnixMicro())
			if err != nil {
				return err
			}
			return watchdog.runSuspended(batch.Group, func() error { return writers[batch.Group].addSegment(ctx, converted) })
		}))
		if errors.Is(err, client.ErrFailedPrecondition) {
			return newPermanentError("the cluster cannot continue the streams of schema %q, so %s (%w)", e.Schema, newSchemaAdvice, err)
		}
		return err
	})
	return tasks.Wait()
}

// streamWriter stores the segments of one group. Its transactions insert concurrently, and commit in order.
type streamWriter struct {
	target *database
	claim  int64
	group  int
	// tasks runs the transactions. The failure of one ends the context of all methods.
	tasks *errgroup.Group
	slots *semaphore.Weighted

	mutex sync.Mutex
	// pending follows start. awaitPredecessor returns nil once everything before start is committed.
	start            position
	pending          *segment
	awaitPredecessor func() error
}

// addSegment blocks while the database is behind.
func (w *streamWriter) addSegment(ctx context.Context, added *segment) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending.appendSegment(added)
	if w.pending.byteCount < maxSegmentBytes {
		return nil
	}
	return w.flushLocked(ctx)
}

// flushPeriodically always returns an error.
func (w *streamWriter) flushPeriodically(ctx context.Context) (err error) {
	for err == nil && contexttime.Sleep(ctx, commitInterval) {
		w.mutex.Lock()
		err = w.flushLocked(ctx)
		w.mutex.Unlock()
	}
	return cmp.Or(err, ctx.Err())
}

// flushLocked begins the transaction of pending. Transactions thus get their connections in order, and none waits for a
// predecessor that has none.
func (w *streamWriter) flushLocked(ctx context.Context) error {
	start, stored, awaitPredecessor := w.start, w.pending, w.awaitPredecessor
	if stored.end == start {
		return nil
	}
	if err := w.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	tx, err := w.target.beginWrite(ctx, w.claim)
	if err != nil {
		w.slots.Release(1)
		// Exporters that supersede each other on a slow database still make progress.
		return cmp.Or(awaitPredecessor(), err)
	}
	committed := make(chan struct{})
	w.start, w.pending, w.awaitPredecessor = stored.end, &segment{end: stored.end}, func() error {
		select {
		case <-committed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w.tasks.Go(func() error {
		defer w.slots.Release(1)
		err := storeSegment(ctx, tx, w.group, start, stored, awaitPredecessor)
		if err == nil {
			close(committed)
		}
		return err
	})
	return nil
}
