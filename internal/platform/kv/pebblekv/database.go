package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// database passes the result of every operation through tracker.checkResult, because Pebble continues
// after it has reported a fatal error to the failureTracker.
type database struct {
	db        *pebble.DB
	lock      *pebble.Lock
	tracker   *failureTracker
	options   *pebble.Options
	directory string
	// hasUsedMemtable is set by the first Write.
	hasUsedMemtable atomic.Bool

	// flushMutex makes each Flush the only receiver of tracker.flushFailures.
	flushMutex sync.Mutex
}

func (d *database) Get(key []byte) ([]byte, error) {
	value, closer, err := d.db.Get(key)
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	} else if errors.Is(err, pebble.ErrNotFound) {
		err = nil
	}
	err = d.tracker.checkResult(err)
	if err != nil {
		return nil, err
	}
	return value, nil
}

func (d *database) Write(mutations []kv.Mutation) error {
	d.hasUsedMemtable.Store(true)
	batch := d.db.NewBatch()
	defer batch.Close()
	for _, mutation := range mutations {
		var err error
		if len(mutation.Value) == 0 {
			err = batch.Delete(mutation.Key, nil)
		} else {
			err = batch.Set(mutation.Key, mutation.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := d.tracker.admitWrite(batch); err != nil {
		return err
	}
	return d.tracker.checkResult(batch.Commit(pebble.NoSync))
}

func (d *database) DropRange(start, end []byte) error {
	// Excise would itself flush an overlapping memtable, but could not report a failure to do so.
	if err := d.Flush(); err != nil {
		return err
	}
	d.tracker.exciseCount.Add(1)
	defer d.tracker.exciseCount.Add(-1)
	return d.tracker.checkResult(d.db.Excise(context.Background(), pebble.KeyRange{Start: start, End: end}))
}

func (d *database) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	iterator, err := d.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return d.tracker.checkResult(err)
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			break // Close returns the iterator's error.
		}
	}
	return d.tracker.checkResult(iterator.Close())
}

func (d *database) Flush() error {
	d.flushMutex.Lock()
	defer d.flushMutex.Unlock()
	select {
	case <-d.tracker.flushFailures: // checkWritable reports this failure unless it is over.
	default:
	}
	if err := d.tracker.checkWritable(); err != nil {
		return err
	}
	flushed, err := d.db.AsyncFlush()
	if err == nil {
		select {
		case <-flushed:
		case err = <-d.tracker.flushFailures:
		}
	}
	return d.tracker.checkResult(err)
}

func (d *database) Checkpoint(directory string) error {
	if err := d.Flush(); err != nil {
		return err
	}
	return d.tracker.checkResult(d.db.Checkpoint(directory))
}

func (d *database) Close() error {
	d.tracker.isOpen.Store(false)
	return errors.Join(d.db.Close(), d.lock.Close())
}
