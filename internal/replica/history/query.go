package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxIDsPerStep bounds the time for which FindOutcomes occupies a queue.
	maxIDsPerStep = 256
	// maxOutcomesPerRead bounds ReadBlocks for small outcomes, whose decoded size is a multiple of their encoded size.
	maxOutcomesPerRead = 1024
	// MaxPendingQueryCount limits the unfinished calls of FindOutcomes and ReadBlocks.
	MaxPendingQueryCount = 1 << 16
)

// ErrOverloaded is matched by the error of a call beyond MaxPendingQueryCount.
var ErrOverloaded = errors.New("history has too many pending queries")

// ErrAbandoned is the error of a query whose caller no longer waits.
var ErrAbandoned = errors.New("the caller has abandoned the query")

// ErrTooLarge is the error of FindOutcomes for several IDs whose entries exceed limits.MaxLookupBytes.
var ErrTooLarge = fmt.Errorf("the transactions exceed the limit of %d bytes", limits.MaxLookupBytes)

// Entry is the result of FindOutcomes for one ID.
type Entry struct {
	// Outcome is nil if the ID is unknown. After the retention period it has only the tombstone fields.
	Outcome *historypb.Outcome
	// Audit is nil if it was not requested or has expired.
	Audit *historypb.Audit
	// Time is the time of the log entry that produced the outcome.
	Time int64
}

// Receipt is the result of Lookup for one message digest.
type Receipt struct {
	Exists bool
	// ContentDigest is zero for a message that was accepted before format version 3.
	ContentDigest uint64
	// AcceptTime and ExpiryTime are set only for such a message.
	AcceptTime, ExpiryTime int64
}

// query is a call of FindOutcomes or ReadBlocks.
type query struct {
	// runStep runs in a job, repeatedly until it is finished or fails.
	runStep func(blockView) (isFinished bool, err error)
	done    func(error)
}

// queryQueues counts the pending queries. Each has one step on one of the queues from platform.QueueQuery on, so
// queries take turns, and the number of loop events that one needs does not depend on the others.
type queryQueues struct {
	pendingCount int
	stepCounts   [platform.QueryQueueCount]int
}

// Lookup reports for each transaction ID whether it has an outcome, and for each digest whether it has a
// receipt with expiry_time + limits.DeduplicationMargin > now. It sees every block that the store has at the call,
// and does not wait for writes. The arguments must not be modified until done is called. Calls complete in order.
func (s *Store) Lookup(transactionIDs []string, messageDigests [][16]byte, now int64,
	done func(transactionExists []bool, receipts []Receipt, err error)) {
	err := s.checkComplete()
	s.submitRead(platform.QueueLookup, func(blocks blockView) func() {
		if err != nil {
			return func() { done(nil, nil, err) }
		}
		exists, receipts, err := blocks.searcher.checkExistence(blocks, transactionIDs, messageDigests, now)
		return func() {
			s.handleError("look up", err)
			done(exists, receipts, err)
		}
	})
}

// FindOutcomes returns one Entry per ID. It sees every block that was appended before the call.
// ids must not be modified until done is called.
func (s *Store) FindOutcomes(ids []string, includeAudit bool, done func([]Entry, error)) {
	s.FindOutcomesUpTo(ids, includeAudit, limits.MaxLookupBytes, nil, done)
}

// FindOutcomesUpTo is FindOutcomes with maxBytes as the limit for ErrTooLarge. It fails with ErrAbandoned once isAbandoned
// holds, which a job calls and which may be nil.
func (s *Store) FindOutcomesUpTo(ids []string, includeAudit bool, maxBytes int, isAbandoned func() bool, done func([]Entry, error)) {
	entries, remainingBytes := make([]Entry, len(ids)), maxBytes
	start := 0
	s.startQuery(s.checkComplete(), query{
		runStep: func(blocks blockView) (bool, error) {
			if isAbandoned != nil && isAbandoned() {
				return true, nil
			}
			end := min(start+maxIDsPerStep, len(ids))
			err := blocks.searcher.findOutcomes(blocks, ids[start:end], includeAudit, entries[start:end], &remainingBytes)
			start = end
			return end == len(ids) || remainingBytes < 0, err
		},
		done: func(err error) {
			if err == nil && remainingBytes < 0 && len(ids) > 1 {
				err = ErrTooLarge
			} else if err == nil && start < len(ids) {
				err = ErrAbandoned
			}
			if err != nil {
				entries = nil
			}
			done(entries, err)
		},
	})
}

// ReadBlocks returns the consecutive blocks that follow afterSequence, up to the first that brings their
// encoded size to maxBytes or their outcome count to maxOutcomesPerRead, or none if afterSequence is the latest.
// It fails with ErrIncomplete only if the first block is in a gap.
func (s *Store) ReadBlocks(
	afterSequence uint64, maxBytes int, includeAudit bool, done func([]*historypb.Block, error),
) {
	available, isFound := s.known.findRange(afterSequence + 1)
	refusal := s.err
	if !isFound && afterSequence < s.position {
		refusal = s.checkComplete()
	}
	var result []*historypb.Block
	s.startQuery(refusal, query{
		runStep: func(blocks blockView) (bool, error) {
			outcomeCount := 0
			for sequence := afterSequence + 1; isFound && sequence <= available.Last; sequence++ {
				block, err := blocks.copyRetainedBlock(sequence, includeAudit)
				if err != nil {
					return true, err
				}
				result = append(result, block)
				maxBytes -= block.SizeVT()
				outcomeCount += len(block.Outcomes) + len(block.Copies)
				if maxBytes <= 0 || outcomeCount >= maxOutcomesPerRead {
					break
				}
			}
			return true, nil
		},
		done: func(err error) {
			if err != nil {
				result = nil
			}
			done(result, err)
		},
	})
}

// startQuery queues a query, or fails it with refusal unless that is nil.
func (s *Store) startQuery(refusal error, added query) {
	if refusal == nil && s.queries.pendingCount >= MaxPendingQueryCount {
		refusal = fmt.Errorf("%w: the limit is %d", ErrOverloaded, MaxPendingQueryCount)
	}
	if refusal != nil {
		s.config.Loop.After(0, func() { added.done(refusal) })
		return
	}
	s.queries.pendingCount++
	s.submitQueryStep(added)
}

func (s *Store) submitQueryStep(active query) {
	stepCounts := s.queries.stepCounts[:]
	queueIndex := slices.Index(stepCounts, slices.Min(stepCounts))
	stepCounts[queueIndex]++
	s.submitRead(platform.QueueQuery+platform.Queue(queueIndex), func(blocks blockView) func() {
		isFinished, err := active.runStep(blocks)
		return func() {
			stepCounts[queueIndex]--
			if err == nil && !isFinished {
				s.submitQueryStep(active)
				return
			}
			s.queries.pendingCount--
			s.handleError("read", err)
			active.done(err)
		}
	})
}
