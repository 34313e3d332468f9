package datastore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	writeRetryDelay = 500 * time.Millisecond
	// maxBatchBytes bounds the time for which a checkpoint or a scan waits for the preceding changes.
	maxBatchBytes = 256 << 20
)

// ErrClosed is the result of a checkpoint that had not started when the store was closed.
var ErrClosed = errors.New("data store is closed")

// batch lists the slots of the items that were changed in one period. Sealing it copies no item: its slots become
// immutable, and an item that changes again before the batch is written moves to a new slot.
type batch struct {
	number uint32
	// items may include slots with a zero itemState.batchNumber, which are not written.
	items                handleList
	itemCount, sizeBytes int
	// slots is set when the batch is sealed.
	slots memory.SlotView[itemState]
	// obsoleteSlots lists those of items from which the item has moved.
	obsoleteSlots handleList
	// onCheckpoint is set if a checkpoint in checkpointDirectory must follow this batch.
	onCheckpoint        func(error)
	checkpointDirectory string
}

// writeback writes sealed batches one at a time and in order, so the database passes through exactly the
// state that the store had at each Checkpoint call.
type writeback struct {
	open        *batch
	sealed      []*batch
	sealedBytes int
	// nextScanTime is the earliest time at which a scan may seal a batch.
	nextScanTime time.Duration
	// isBusy is set while a job or a retry timer is pending.
	isBusy   bool
	isClosed bool
	lastErr  error
}

// GetWriteError returns the error of the last attempt to write a batch, which is repeated, or nil.
func (s *Store) GetWriteError() error { return s.writeback.lastErr }

// Checkpoint durably stores the current contents in directory, which must not exist. Put may continue
// meanwhile. After an error the store remains usable unless Err is set.
func (s *Store) Checkpoint(directory string, done func(error)) {
	s.writeback.open.checkpointDirectory, s.writeback.open.onCheckpoint = directory, done
	s.sealBatch()
}

// WriteCheckpoint is the blocking variant of Checkpoint, for a store without a loop.
func (s *Store) WriteCheckpoint(directory string) error {
	if s.err != nil {
		return s.err
	}
	s.sealBatch()
	if err := s.writeSealedBatches(); err != nil {
		return err
	}
	return s.database.Checkpoint(directory)
}

func (s *Store) writeSealedBatches() error {
	for len(s.writeback.sealed) > 0 {
		if err := writeBatch(s.database, s.writeback.sealed[0]); err != nil {
			return fmt.Errorf("write committed data: %w", err)
		}
		s.finishWrite(nil)
	}
	return nil
}

// GetBacklogBytes returns by how much the changes that wait for the disk exceed one full batch. It is nearly zero
// unless the disk is full or stalled; the caller bounds it by admission control.
func (s *Store) GetBacklogBytes() int { return max(0, s.writeback.sealedBytes-s.getBatchLimitBytes()) }

// GetUnwrittenBytes returns the size of all changes that are only in the cache.
func (s *Store) GetUnwrittenBytes() int { return s.writeback.sealedBytes + s.writeback.open.sizeBytes }

func (s *Store) getBatchLimitBytes() int { return min(s.config.CacheBytes/2, maxBatchBytes) }

// setValue changes an item without modifying a slot of a sealed batch.
func (s *Store) setValue(cached *item, value []byte) {
	owner := s.writeback.open
	number := cached.Metadata.batchNumber.getNumber()
	if s.cache.writtenBatchNumber < number && number < owner.number {
		owner = s.writeback.sealed[number-s.cache.writtenBatchNumber-1]
	}
	s.cache.setValue(cached, value, owner == s.writeback.open, &owner.obsoleteSlots)
}

func (s *Store) markDirty(cached *item) {
	open := s.writeback.open
	if cached.Metadata.batchNumber.getNumber() == open.number {
		return
	}
	cached.Metadata.batchNumber = newCheckedNumber(open.number)
	open.items.addHandle(cached.Handle)
	open.itemCount++
	open.sizeBytes += cached.GetSizeBytes()
	if open.sizeBytes >= s.getBatchLimitBytes() {
		s.sealBatch()
	}
}

func (s *Store) sealBatch() {
	w := &s.writeback
	w.open.slots = s.cache.items.ViewSlots()
	w.sealed = append(w.sealed, w.open)
	w.sealedBytes += w.open.sizeBytes
	w.open = &batch{number: w.open.number + 1}
	s.startWrite()
}

func (s *Store) startWrite() {
	w := &s.writeback
	if w.isBusy || len(w.sealed) == 0 || s.config.Loop == nil {
		return
	}
	if s.err != nil || w.isClosed {
		s.failCheckpoints(cmp.Or(s.err, ErrClosed))
		return
	}
	w.isBusy = true
	next := w.sealed[0]
	needsCheckpoint := next.onCheckpoint != nil && next.checkpointDirectory != ""
	s.config.Loop.Submit(platform.QueueData, func() func() {
		if err := writeBatch(s.database, next); err != nil {
			return func() { s.handleWriteError(fmt.Errorf("write committed data: %w", err)) }
		}
		var checkpointError error
		if needsCheckpoint {
			checkpointError = s.database.Checkpoint(next.checkpointDirectory)
		}
		return func() { s.finishWrite(checkpointError) }
	})
}

func (s *Store) finishWrite(checkpointError error) {
	w := &s.writeback
	written := w.sealed[0]
	w.sealed = slices.Delete(w.sealed, 0, 1)
	w.sealedBytes -= written.sizeBytes
	w.isBusy, w.lastErr = false, nil
	s.cache.writtenBatchNumber = written.number
	s.cache.freeableSlots = append(s.cache.freeableSlots, written.obsoleteSlots...)
	// Later insertions continue the eviction.
	for range min(written.itemCount, maxSweepCount) {
		s.cache.evictItems()
	}
	s.recordPermanentError(checkpointError)
	s.startWrite()
	if written.onCheckpoint != nil {
		written.onCheckpoint(checkpointError)
	}
}

// handleWriteError keeps the batch for another attempt. Checkpoints do not wait for it.
func (s *Store) handleWriteError(err error) {
	if errors.Is(err, platform.ErrDamagedMemory) {
		panic(err)
	}
	s.writeback.lastErr = err
	s.recordPermanentError(err)
	s.failCheckpoints(err)
	s.config.Loop.After(writeRetryDelay, func() {
		s.writeback.isBusy = false
		s.startWrite()
	})
}

func (s *Store) recordPermanentError(err error) {
	if s.err == nil && kv.IsPermanent(err) {
		s.err = err
	}
}

func (s *Store) failCheckpoints(err error) {
	for _, sealed := range s.writeback.sealed {
		if done := sealed.onCheckpoint; done != nil {
			sealed.onCheckpoint = nil
			s.config.Loop.After(0, func() { done(err) })
		}
	}
}

// WriteBack calls done once ScanWritten sees the present contents.
func (s *Store) WriteBack(done func(error)) { s.Checkpoint("", done) }

// WriteBackWithoutLoop is the blocking variant of WriteBack.
func (s *Store) WriteBackWithoutLoop() error {
	s.sealBatch()
	return cmp.Or(s.err, s.writeSealedBatches())
}

// ScanWritten blocks while it passes each item of the database to visit.
func (s *Store) ScanWritten(visit func(address, value []byte)) error {
	return s.database.Scan(nil, nil, func(key, value []byte) bool {
		visit(key[keyPrefixBytes:], value)
		return true
	})
}
