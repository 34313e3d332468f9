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
	"github.com/gendry-freight/reprise/internal/replica/stateview"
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
	sampler     latencySampler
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
	counts.AbortCounts, counts.WriteErrorCounts = map[string]uint64{}, maps.Clone(counts.WriteErrorCounts)
	for code, count := range s.abortCounts {
		counts.AbortCounts[code] = *count
	}
	return counts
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
	// Another leader may have resumed the sampled transactions.
	s.term, s.sampler = term, latencySampler{}
}

// entryEvents is what Statistics counts of an entry. It shares no memory with the entry.
type entryEvents struct {
	startCount, fullyAttestedCommitCount int
	// resumedHashes includes the starts. Each hash is a result of computeSampleHash.
	resumedHashes []uint64
	outcomes      []outcomeEvent
}

type outcomeEvent struct {
	hash      uint64
	errorCode string
}

// prepareOwnEntry returns the function that counts an entry which this node proposed commitDelay before now, or nil if
// s is nil.
func (s *Statistics) prepareOwnEntry(
	entry *enginepb.Entry, result *engine.Result,
) func(now, commitDelay time.Duration) {
	if s == nil {
		return nil
	}
	events := &entryEvents{
		startCount: len(entry.Starts), fullyAttestedCommitCount: result.FullyAttestedCommitCount,
		resumedHashes: make([]uint64, 0, len(entry.Starts)+len(result.Resumed)),
		outcomes:      make([]outcomeEvent, len(result.Block.Outcomes)),
	}
	addResumption := func(id string) { events.resumedHashes = append(events.resumedHashes, computeSampleHash(id)) }
	for _, start := range entry.Starts {
		addResumption(start.Id)
	}
	stateview.VisitResumedIDs(result, addResumption)
	for i, outcome := range result.Block.Outcomes {
		events.outcomes[i] = outcomeEvent{computeSampleHash(outcome.Id), strings.Clone(outcome.ErrorCode)}
	}
	return func(now, commitDelay time.Duration) { s.recordOwnEntry(events, now, commitDelay) }
}

func (s *Statistics) recordOwnEntry(events *entryEvents, now, commitDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := &s.counts
	total.LogCommitLatency.ObserveLatency(commitDelay, 1)
	total.StartCount += uint64(events.startCount)
	total.FullyAttestedCommitCount += uint64(events.fullyAttestedCommitCount)

	s.sampler.adaptPeriod(now, len(events.resumedHashes))
	for _, hash := range events.resumedHashes {
		s.sampler.recordResumption(hash, now-commitDelay)
	}
	for _, outcome := range events.outcomes {
		if outcome.errorCode == "" {
			total.CommitCount++
		} else {
			total.AbortCount++
			s.countAbortLocked(outcome.errorCode)
		}
		// A deadline or a cancellation ends a wait, whose length says nothing about the cluster.
		resumptionTime, isSampled := s.sampler.takeResumptionTime(outcome.hash)
		if isSampled && outcome.errorCode != abortcode.Deadline && outcome.errorCode != abortcode.Cancelled {
			total.OutcomeLatency.ObserveLatency(now-resumptionTime, s.sampler.getPeriod())
		}
	}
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
