package history

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

const (
	// retentionBytesPerStep bounds the pages that one job reads to find the times of blocks.
	retentionBytesPerStep = 4 << 20
	// retentionStepDelay allows retention many times the rate at which a group produces blocks.
	retentionStepDelay = 5 * time.Millisecond
	// segmentsPerRetention is the inverse of the share of the retention period by which a deletion may be late.
	segmentsPerRetention = 8
	minSegmentSpan       = 10 * time.Second
)

// UnlimitedRetention keeps every result.
const UnlimitedRetention = time.Duration(math.MaxInt64)

// expiry states what has expired. Queries omit that at once, and a commit deletes the segments that have nothing else.
// A receipt exists only in its block, so a later one with the same digest is unaffected. The index drops its entries
// for expired receipts when it merges them.
type expiry struct {
	// RetentionSequence is the last block whose results and audits have expired.
	RetentionSequence uint64 `json:"retention_sequence"`
	// ReceiptCutoff is the expiry time up to which the receipts in those blocks have expired.
	ReceiptCutoff int64 `json:"receipt_cutoff"`
}

func (e expiry) coversSegment(p part, info pagelog.SegmentInfo) bool {
	return p != partTombstones && info.Last <= e.RetentionSequence &&
		(p != partReceipts || info.ExpiryTime <= e.ReceiptCutoff)
}

// getMaxSegmentSpan returns the microseconds by which the times of a segment's pages may differ. It grows with the age
// of a backfilled or converted page, so that their segments are few.
func getMaxSegmentSpan(p part, retention time.Duration, age int64) int64 {
	if p == partTombstones {
		return math.MaxInt64
	}
	return max(max(retention.Microseconds(), age)/segmentsPerRetention, minSegmentSpan.Microseconds())
}

// getReceiptCutoff returns the expiry time up to which receipts no longer count at the log time now.
func getReceiptCutoff(now int64) int64 { return now - limits.DeduplicationMargin.Microseconds() }

// SetRetention replaces Config.Retention by the value that is in effect at logTime. A replica that replays its log
// has later blocks than that, and the retention may have grown since. Only what had expired at logTime is deleted.
// The caller repeats the call as logTime advances.
func (s *Store) SetRetention(retention time.Duration, logTime int64) {
	s.logTime, s.logRetention = logTime, retention
	lead := max(0, s.stored.latestTime-logTime)
	retention = time.Duration(min(retention.Microseconds()+lead, UnlimitedRetention.Microseconds())) * time.Microsecond
	if retention < s.config.Retention {
		if s.maintenance.isRetaining {
			return // The running step would overwrite retentionDueTime.
		}
		s.maintenance.retentionDueTime = 0
	}
	s.config.Retention = retention
}

// LimitExpiryTime keeps every receipt and result that had not expired at logTime, until a call with a later one.
func (s *Store) LimitExpiryTime(logTime int64) { s.maxExpiryTime = logTime }

// LimitReceiptExpiryTime is a further limit for receipts. A lower one than before brings none back.
func (s *Store) LimitReceiptExpiryTime(logTime int64) { s.maxReceiptExpiryTime = logTime }

func (s *Store) getExpiryTime() int64 {
	return min(s.stored.latestTime, s.maxExpiryTime, s.maxReceiptExpiryTime)
}

// getResultCutoff returns the block time up to which queries omit results and audits. It depends only on the replicated
// state, so unlike expiry it is not set back by a crash or by a change of leader.
func (s *Store) getResultCutoff() int64 {
	return min(s.logTime, s.maxExpiryTime) - s.logRetention.Microseconds()
}

// removeDetails leaves the fields of a tombstone.
func removeDetails(outcome *historypb.Outcome) {
	outcome.Result, outcome.ErrorMessage, outcome.ReleasePending = nil, "", false
	outcome.SideEffects, outcome.Annotations = nil, nil
}

// startRetention stays below the first gap, so the pages for that are ahead of its cursor.
func (s *Store) startRetention() {
	// The log time advances also while the group is idle and produces no block.
	now := min(max(s.stored.latestTime, s.logTime), s.maxExpiryTime)
	m, retention := &s.maintenance, s.config.Retention.Microseconds()
	if s.err != nil || m.isRetaining {
		return
	}
	m.cursors.ReceiptCutoff = max(m.cursors.ReceiptCutoff, getReceiptCutoff(s.getExpiryTime()))
	afterSequence, lastSequence := m.cursors.RetentionSequence, s.stored.ranges.getPrefixLength()
	if now < m.retentionDueTime || afterSequence >= lastSequence {
		return
	}
	m.isRetaining = true
	s.submitRead(platform.QueueMaintenance, func(blocks blockView) func() {
		sequence, nextTime, err := skipExpiredBlocks(blocks.pages, afterSequence, lastSequence, now-retention)
		return func() {
			m.isRetaining = false
			s.handleError("expire data", err)
			if err != nil {
				return
			}
			m.cursors.RetentionSequence, m.retentionDueTime = sequence, nextTime+retention
			s.tail.dropWritten(sequence)
			if sequence > afterSequence {
				s.scheduleCommit(min(maintenanceCommitDelay, s.config.Retention))
				s.config.Loop.After(retentionStepDelay, s.startRetention)
			}
		}
	})
}

// skipExpiredBlocks advances sequence over blocks with a time up to maxTime, but not beyond lastSequence. nextTime is
// a lower bound for the time of the following block.
func skipExpiredBlocks(
	pages *pageReader, sequence, lastSequence uint64, maxTime int64,
) (_ uint64, nextTime int64, err error) {
	for endBytes := pages.readBytes + retentionBytesPerStep; sequence < lastSequence && pages.readBytes < endBytes; {
		header, _, err := pagedBlock{pages: pages, sequence: sequence + 1}.readHeader()
		if err != nil || header.time > maxTime {
			return sequence, header.time, err
		}
		sequence, nextTime = sequence+1, header.time
	}
	return sequence, nextTime, nil
}
