package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// Blocks are written once they reach maxWriteBytes or after writeDelay. Each write ends a page, and a small page
	// compresses badly. A job has at most one block beyond maxWriteBytes.
	maxWriteBytes   = 512 << 10
	writeDelay      = time.Second
	writeRetryDelay = 500 * time.Millisecond
)

// syncRequest is satisfied by a commit after which no block up to sequence is unwritten.
type syncRequest struct {
	sequence uint64
	done     func(error)
}

// writer is the loop's state for writing the tail.
type writer struct {
	// isBusy is set while a job or a retry timer is pending.
	isBusy     bool
	isTimerSet bool
	syncs      []syncRequest
}

// Sync calls done once every block that was appended before the call is durable. If the disk fails, done
// gets the error, and the store keeps trying to write the blocks.
func (s *Store) Sync(done func(error)) {
	s.writer.syncs = append(s.writer.syncs, syncRequest{sequence: s.tail.lastSequence, done: done})
	if s.err != nil {
		s.failSyncs(s.err)
	}
	s.scheduleWrite()
}

func (s *Store) scheduleWrite() {
	w := &s.writer
	switch {
	case w.isBusy:
	case len(w.syncs) > 0 || s.tail.unwrittenBytes >= maxWriteBytes:
		s.startWrite()
	case len(s.tail.getUnwritten()) > 0 && !w.isTimerSet:
		w.isTimerSet = true
		s.config.Loop.After(writeDelay, func() {
			w.isTimerSet = false
			if !w.isBusy && len(s.tail.getUnwritten()) > 0 {
				s.startWrite()
			}
		})
	}
}

func (s *Store) startWrite() {
	if s.err != nil {
		return
	}
	w := &s.writer
	unwritten := s.tail.getUnwritten()
	blockCount := 0
	for sizeBytes := 0; blockCount < len(unwritten) && sizeBytes < maxWriteBytes; blockCount++ {
		sizeBytes += len(unwritten[blockCount].encoded)
	}
	syncCount := 0
	for syncCount < len(w.syncs) &&
		(blockCount == len(unwritten) || w.syncs[syncCount].sequence < unwritten[blockCount].sequence) {
		syncCount++
	}
	w.isBusy = true
	s.submitWrite(unwritten[:blockCount], syncCount > 0, func(err error) {
		if err != nil || s.err != nil {
			s.failSyncs(cmp.Or(s.err, err))
			s.config.Loop.After(writeRetryDelay, func() {
				w.isBusy = false
				s.scheduleWrite()
			})
			return
		}
		s.tail.markWritten(blockCount)
		satisfied := slices.Clone(w.syncs[:syncCount])
		w.syncs = slices.Delete(w.syncs, 0, syncCount)
		w.isBusy = false
		s.scheduleWrite()
		for _, request := range satisfied {
			request.done(nil)
		}
	})
}

// submitWrite writes blocks and, if needsCommit is set, makes everything written durable. It may be repeated
// with the same blocks after an error. A full index is committed first, so that a failing disk bounds it.
func (s *Store) submitWrite(blocks []encodedBlock, needsCommit bool, done func(error)) {
	progress, retention := s.maintenance.cursors, s.config.Retention
	s.config.Loop.Submit(platform.QueueHistory, func() func() {
		var err error
		isIndexFull := s.storage.isIndexFull()
		if isIndexFull {
			err = s.storage.commitManifest(progress)
		}
		if err == nil {
			err = s.storage.writeBlocks(blocks, retention)
		}
		if err == nil && needsCommit {
			err = s.storage.commitManifest(progress)
		}
		status := s.storage.getStatus()
		return func() {
			s.stored = status
			s.handleError("write", err)
			if err == nil && needsCommit {
				s.durablePrefixLength = status.ranges.getPrefixLength()
			}
			if isIndexFull || needsCommit {
				s.faults.commitErr = err
				if err == nil {
					s.handleCommit()
				} else {
					s.scheduleCommit(writeRetryDelay)
				}
			}
			done(err)
		}
	})
}

func (s *Store) failSyncs(err error) {
	for _, request := range s.writer.syncs {
		s.config.Loop.After(0, func() { request.done(err) })
	}
	s.writer.syncs = nil
}
