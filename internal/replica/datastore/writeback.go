package datastore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

const (
	writeRetryDelay = 500 * time.Millisecond
	// maxWriteBytes bounds one database write, which copies its keys and values.
	maxWriteBytes = 512 << 10
)

// ErrClosed is the result of a checkpoint that had not started when the store was closed.
var ErrClosed = errors.New("data store is closed")

// change is the value that an item had when its batch was sealed.
type change struct {
	item  *cacheItem
	value []byte
	hash  uint64
}

// batch has at most one change per item. Its changes are immutable once it is sealed.
type batch struct {
	changes   []change
	sizeBytes int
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
	// isBusy is set while a job or a retry timer is pending.
	isBusy   bool
	isClosed bool
}

// Checkpoint durably stores the current contents in directory, which must not exist. Put may continue
// meanwhile. After an error the store remains usable unless Err is set.
func (s *Store) Checkpoint(directory string, done func(error)) {
	s.writeback.open.checkpointDirectory, s.writeback.open.onCheckpoint = directory, done
	s.sealBatch()
}

// GetBacklogBytes returns the size of the changes that wait for the disk. It exceeds half of CacheBytes
// only briefly, unless the disk is full or stalled; the caller bounds it by admission control.
func (s *Store) GetBacklogBytes() int { return s.writeback.sealedBytes }

func (s *Store) markDirty(cached *cacheItem, growthBytes int) {
	open, latest := s.writeback.open, change{cached, cached.value, cached.hash}
	if cached.batch == open {
		open.sizeBytes += growthBytes
		open.changes[cached.batchIndex] = latest
	} else {
		cached.batch, cached.batchIndex = open, int32(len(open.changes))
		open.changes = append(open.changes, latest)
		open.sizeBytes += cached.getSize()
	}
	if open.sizeBytes >= s.config.CacheBytes/2 {
		s.sealBatch()
	}
}

func (s *Store) sealBatch() {
	w := &s.writeback
	w.sealed = append(w.sealed, w.open)
	w.sealedBytes += w.open.sizeBytes
	w.open = &batch{}
	s.startWrite()
}

func (s *Store) startWrite() {
	w := &s.writeback
	if w.isBusy || len(w.sealed) == 0 {
		return
	}
	if s.err != nil || w.isClosed {
		s.failCheckpoints(cmp.Or(s.err, ErrClosed))
		return
	}
	w.isBusy = true
	next := w.sealed[0]
	needsCheckpoint := next.onCheckpoint != nil
	s.config.Loop.Submit(platform.QueueData, func() func() {
		if err := writeChanges(s.database, next.changes); err != nil {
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
	w.isBusy = false
	for _, change := range written.changes {
		if change.item.batch == written {
			change.item.batch = nil
			s.cache.enqueueItem(change.item)
		}
	}
	s.cache.evictItems(s.config.CacheBytes)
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

// writeChanges runs in a job and reads only the immutable address of each item. It writes in key order,
// which makes insertion into a memtable cheaper.
func writeChanges(database kv.Database, changes []change) error {
	mutations := make([]kv.Mutation, len(changes))
	for index, change := range changes {
		address := change.item.address
		// Once the item is evicted, the database's value would be taken as valid.
		if hashItem(xxh3.HashString(address), change.value) != change.hash {
			return newDamageError(address)
		}
		key := appendKey(make([]byte, 0, keyPrefixBytes+len(address)), []byte(address))
		mutations[index] = kv.Mutation{Key: key, Value: change.value}
	}
	slices.SortFunc(mutations, func(a, b kv.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	for len(mutations) > 0 {
		count := 0
		for sizeBytes := 0; count < len(mutations) && sizeBytes < maxWriteBytes; count++ {
			sizeBytes += len(mutations[count].Key) + len(mutations[count].Value)
		}
		if err := database.Write(mutations[:count]); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}
