package replica

import (
	"maps"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/phases"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// Programs choose their own abort codes. The first maxProgramCodeCount are counted separately, and further ones, like
// those that are unfit for a label, as otherAbortCode.
const (
	maxProgramCodeCount = 32
	maxProgramCodeBytes = 64
	otherAbortCode      = "other"
)

// Counts are cumulative for one process.
//
// Only a leader counts transactions. It leads only after it has applied all entries of earlier terms, so no entry
// is counted twice: not by two replicas, and not when a log is replayed. The entries that are in flight when a
// leader is deposed are not counted at all.
type Counts struct {
	StartCount, CommitCount, FullyAttestedCommitCount, AbortCount uint64
	OutcomeLatency, LogCommitLatency                              LatencyHistogram
	// AbortCounts has each built-in code from the start, so that the first abort is an increase.
	AbortCounts map[string]uint64
	// WriteErrorCounts counts the writes that a leader has answered with an error.
	WriteErrorCounts map[request.Code]uint64
	// TermChangeCount counts the new terms in which an entry was applied.
	TermChangeCount uint64
	// MismatchCount counts this node's replays that differed from the log.
	MismatchCount uint64
	// ReadEventCounts is indexed by read.Event.
	ReadEventCounts [read.EventCount]uint64
}

// Statistics counts what the replicas of one process have done. It is safe for concurrent use. A stage takes
// the mutex once per entry, and readers hold it only for a copy, so they do not depend on a responsive loop.
type Statistics struct {
	mutex sync.Mutex
	// counts lacks AbortCounts. abortCounts holds pointers, because an assignment to a map would replace the key
	// by a string that shares memory with an entry.
	counts      Counts
	abortCounts map[string]*uint64
	term        uint64

	// Phases has a mutex of its own.
	Phases phases.Recorder
	reads  read.Counters
}

// NewStatistics returns Statistics whose counts are zero.
func NewStatistics() *Statistics {
	s := &Statistics{
		counts:      Counts{WriteErrorCounts: map[request.Code]uint64{}},
		abortCounts: map[string]*uint64{otherAbortCode: new(uint64)},
	}
	for _, code := range abortcode.BuiltIn {
		s.abortCounts[code] = new(uint64)
	}
	return s
}

// GetCounts returns a copy of the counts.
func (s *Statistics) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := s.counts
	counts.ReadEventCounts = s.reads.GetCounts()
	counts.AbortCounts, counts.WriteErrorCounts = map[string]uint64{}, maps.Clone(counts.WriteErrorCounts)
	for code, count := range s.abortCounts {
		counts.AbortCounts[code] = *count
	}
	return counts
}

// getReadCounters returns nil if s is nil.
func (s *Statistics) getReadCounters() *read.Counters {
	if s == nil {
		return nil
	}
	return &s.reads
}

// recordTerm is called for each applied entry that has a payload. It has no effect if s is nil.
func (s *Statistics) recordTerm(term uint64) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term == s.term {
		return
	}
	if s.term != 0 {
		s.counts.TermChangeCount++
	}
	s.term = term
}

// entryEvents is what Statistics counts of an entry. It shares no memory with the entry.
type entryEvents struct {
	startCount, commitCount, fullyAttestedCommitCount int
	abortCodes                                        []string
}

func newEntryEvents(entry *enginepb.Entry, result *engine.Result) *entryEvents {
	events := &entryEvents{startCount: len(entry.Starts), fullyAttestedCommitCount: result.FullyAttestedCommitCount}
	for _, outcome := range result.Block.Outcomes {
		if outcome.ErrorCode == "" {
			events.commitCount++
		} else {
			events.abortCodes = append(events.abortCodes, strings.Clone(outcome.ErrorCode))
		}
	}
	return events
}

// recordOwnEntry counts an entry that this node has proposed commitDelay ago.
func (s *Statistics) recordOwnEntry(events *entryEvents, commitDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := &s.counts
	total.LogCommitLatency.ObserveLatency(commitDelay, 1)
	total.StartCount += uint64(events.startCount)
	total.CommitCount += uint64(events.commitCount)
	total.FullyAttestedCommitCount += uint64(events.fullyAttestedCommitCount)
	total.AbortCount += uint64(len(events.abortCodes))
	for _, code := range events.abortCodes {
		s.countAbortLocked(code)
	}
}

func (s *Statistics) recordOutcomeLatency(latency time.Duration, weight uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.OutcomeLatency.ObserveLatency(latency, weight)
}

func (s *Statistics) countAbortLocked(code string) {
	count := s.abortCounts[code]
	switch {
	case count != nil:
	case len(s.abortCounts) <= len(abortcode.BuiltIn)+maxProgramCodeCount &&
		len(code) <= maxProgramCodeBytes && utf8.ValidString(code):
		count = new(uint64)
		s.abortCounts[strings.Clone(code)] = count
	default:
		count = s.abortCounts[otherAbortCode]
	}
	*count++
}

// recordWriteErrors has no effect if s is nil.
func (s *Statistics) recordWriteErrors(results []request.WriteResult) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		if result.Error != nil {
			s.counts.WriteErrorCounts[result.Error.Code]++
		}
	}
}

// recordMismatch has no effect if s is nil.
func (s *Statistics) recordMismatch() {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.counts.MismatchCount++
	}
}
