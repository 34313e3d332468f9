package history

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	tickInterval = time.Second
	// maintenanceCommitDelay bounds the time until a merge or retention frees disk space.
	maintenanceCommitDelay = time.Minute
	// These keep a job on platform.QueueMaintenance to a few milliseconds.
	maxMergeEntriesPerStep   = 128 << 10
	maxCacheFillBytesPerStep = 512 << 10
	// mergeStepDelay spreads a large merge, which all replicas start at about the same time. It allows 8 million
	// entries per second, of which 100,000 transactions per second need about one million.
	mergeStepDelay = 10 * time.Millisecond
)

// maintenance is the loop's state for background work. Each activity has at most one job, on
// platform.QueueMaintenance unless it writes pages. After a transient error the next tick retries it.
type maintenance struct {
	isStarted bool
	cursors   cursors

	isCommitScheduled bool
	commitTime        time.Duration

	// isMergeDue is set if the index may have runs to merge or buckets to cache.
	isMergeDue bool
	isMerging  bool

	isRetaining bool
	// retentionDueTime is the block time before which no further block expires.
	retentionDueTime int64

	isScrubbing    bool
	blockScrubTime time.Duration
	indexScrubTime time.Duration
}

func (s *Store) startMaintenance() {
	if !s.maintenance.isStarted {
		s.maintenance.isStarted, s.maintenance.isMergeDue = true, true
		s.config.Loop.After(tickInterval, s.handleTick)
	}
}

func (s *Store) handleTick() {
	if s.err != nil {
		return
	}
	s.config.Loop.After(tickInterval, s.handleTick)
	s.requestBlocks()
	s.startMerge()
	s.startRetention()
	s.startScrub()
	s.startCommit()
}

func (s *Store) startCommit() {
	if m := &s.maintenance; m.isCommitScheduled && s.config.Loop.Now() >= m.commitTime && s.mayCommit() {
		m.isCommitScheduled = false
		s.Sync(func(err error) {
			if err != nil {
				s.scheduleCommit(maintenanceCommitDelay)
			}
		})
	}
}

// scheduleCommit makes the writes so far durable after at most about delay.
func (s *Store) scheduleCommit(delay time.Duration) {
	m := &s.maintenance
	if commitTime := s.config.Loop.Now() + delay; !m.isCommitScheduled || commitTime < m.commitTime {
		m.isCommitScheduled, m.commitTime = true, commitTime
	}
}

// handleCommit follows each commit, which may have added a run to the index.
func (s *Store) handleCommit() {
	s.maintenance.isMergeDue = true
	s.startMerge()
}

func (s *Store) startMerge() {
	m := &s.maintenance
	if s.err != nil || m.isMerging || !m.isMergeDue || len(s.stored.ranges) == 0 {
		return
	}
	m.isMerging, m.isMergeDue = true, false
	now := s.getExpiryTime()
	s.config.Loop.Submit(platform.QueueMaintenance, func() func() {
		hasWorked, err := s.storage.mergeIndex(now)
		isCacheComplete := false
		if err == nil {
			isCacheComplete, err = s.storage.index.FillCache(maxCacheFillBytesPerStep)
		}
		return func() {
			m.isMerging, m.isMergeDue = err == nil, m.isMergeDue || hasWorked || !isCacheComplete
			s.handleError("merge index", err)
			if hasWorked {
				s.scheduleCommit(maintenanceCommitDelay)
			}
			if err == nil {
				s.config.Loop.After(mergeStepDelay, func() {
					m.isMerging = false
					s.startMerge()
				})
			}
		}
	})
}

func (s *Store) startScrub() {
	m, now := &s.maintenance, s.config.Loop.Now()
	areBlocksDue, isIndexDue := now >= m.blockScrubTime, now >= m.indexScrubTime
	if m.isScrubbing || (!areBlocksDue && !isIndexDue) {
		return
	}
	m.isScrubbing = true
	ranges, sequence, expired := s.stored.ranges, m.cursors.ScrubSequence, m.cursors.expiry
	s.config.Loop.Submit(platform.QueueMaintenance, func() func() {
		var err error
		var isIndexFinished bool
		if areBlocksDue {
			sequence, err = scrubBlocks(s.storage.newDiskView(expired), ranges, sequence)
		}
		if isIndexDue && err == nil {
			isIndexFinished, err = s.storage.index.Scrub(indexScrubBytesPerTick)
		}
		return func() {
			m.isScrubbing = false
			s.handleError("scrub", err)
			if err != nil {
				return
			}
			m.cursors.ScrubSequence = sequence
			if areBlocksDue && sequence == 0 {
				m.blockScrubTime = now + s.config.ScrubInterval
			}
			if isIndexFinished {
				m.indexScrubTime = now + s.config.ScrubInterval
			}
		}
	})
}

// mergeIndex does one step of a merge, which drops the receipts that no longer count at the log time now.
func (s *storage) mergeIndex(now int64) (hasWorked bool, err error) {
	return s.index.Merge(getReceiptCutoff(now), maxMergeEntriesPerStep)
}
