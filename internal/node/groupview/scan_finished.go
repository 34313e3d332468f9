package groupview

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// A transaction is listed by the group in which it has ended. Once that is removed, the present home lists its copy.
//
// The history has a copy where it has arrived, which may be long after its end, and may have it several times. But copies arrive
// in the order of their origin's history, so they form few sorted runs. A search goes ahead of the scan and notes those runs, and
// the scan merges them with the group's own outcomes. Equal copies have equal times, and so meet in that merge.

const (
	// copyTimeMargin exceeds the difference between the clocks of two groups, by which a copy can precede its own time.
	copyTimeMargin = 2 * time.Second
	// maxRunGap is the number of blocks without a copy that ends a run. It bounds the reads for the next copy.
	maxRunGap = 4096
	// stepsPerSlice bounds one call of AddFinished. A step handles one block, or the copies of one time.
	stepsPerSlice = 64
)

// AddFinished is AddOpen for the next slice of the history.
func (s *Scan) AddFinished(read BlockReader) error {
	for stepCount := 0; stepCount < stepsPerSlice && !s.IsDone(); stepCount++ {
		if err := s.advanceHistory(read); err != nil {
			return err
		}
		s.rest = s.history.encodePosition()
	}
	return nil
}

func (s *Scan) advanceHistory(read BlockReader) error {
	p, ownTime, copyTime := &s.history, int64(0), int64(0)
	var block *historypb.Block
	if p.own.sequence != 0 {
		var err error
		block, err = p.ownBlocks.getBlock(read, p.own.sequence, s.hasMatchingOutcome)
		if err != nil {
			return err
		}
		// A new scan begins at the last block.
		p.own.sequence, p.searchSequence, ownTime = block.Sequence, min(p.searchSequence, block.Sequence), block.Time
	}
	for _, run := range p.runs {
		copyTime = max(copyTime, run.headTime)
	}
	switch nextTime := max(ownTime, copyTime); {
	case p.searchSequence != 0 && p.searchTime >= nextTime-copyTimeMargin.Microseconds():
		return s.searchRuns(read)
	case nextTime < s.filter.GetStartedAfterMicros() || nextTime <= 0: // A transaction starts before it ends.
		*p = historyPosition{time: p.time}
		return nil
	case copyTime >= ownTime:
		return s.addCopies(read, copyTime)
	}
	return s.addOwnOutcomes(block)
}

func (s *Scan) mayMatch(outcome *historypb.Outcome) bool {
	return s.matchesOutcome(outcome.Id, getOutcomeState(outcome), outcome.ErrorCode)
}

func (s *Scan) isListedHere(copied *historypb.Outcome) bool {
	return s.shardMap.IsRemoved(int(copied.OriginGroup)) && s.shardMap.GetHome(copied.Id) == s.group
}

// hasMatchingOutcome and hasMatchingCopy may be called on any goroutine.
func (s *Scan) hasMatchingOutcome(block *historypb.Block) bool {
	return slices.ContainsFunc(block.Outcomes, s.mayMatch)
}

func (s *Scan) hasMatchingCopy(block *historypb.Block) bool {
	return slices.ContainsFunc(block.Copies, func(copied *historypb.Outcome) bool { return s.isListedHere(copied) && s.mayMatch(copied) })
}

// addOwnOutcomes adds the rest of block, until the response is full.
func (s *Scan) addOwnOutcomes(block *historypb.Block) error {
	p := &s.history
	p.time = min(p.time, block.Time)
	for ; p.own.skipCount < uint64(len(block.Outcomes)); p.own.skipCount++ {
		if s.isFull() {
			return nil
		}
		index := len(block.Outcomes) - 1 - int(p.own.skipCount)
		if err := s.addOutcome(block.Outcomes[index], getAudit(block, index), block.Time); err != nil {
			return err
		}
	}
	p.own = itemPosition{sequence: block.Sequence - 1}
	return nil
}

// getAudit returns nil if block has no audits. The indexes of the copies follow those of the outcomes.
func getAudit(block *historypb.Block, index int) []byte {
	if index < len(block.Audits) {
		return block.Audits[index]
	}
	return nil
}

func (s *Scan) addOutcome(outcome *historypb.Outcome, encodedAudit []byte, endTime int64) error {
	s.response.ScannedCount++
	if !s.mayMatch(outcome) {
		return nil
	}
	var audit historypb.Audit
	if err := audit.UnmarshalVTUnsafe(encodedAudit); err != nil {
		return reprisev1.NewError(rpc.Internal, "the audit of transaction %q does not decode: %v", outcome.Id, err)
	}
	if summary := summarizeFinished(s.group, outcome, &audit, endTime); s.matchesSummary(summary) {
		s.addMatch(summary, s.history.encodePosition())
	}
	return nil
}

// searchRuns adds the copies of the search's next block to the runs.
func (s *Scan) searchRuns(read BlockReader) error {
	p := &s.history
	block, err := p.searchBlocks.getBlock(read, p.searchSequence, func(*historypb.Block) bool { return false })
	if err != nil {
		return err
	}
	for index, copied := range slices.Backward(block.Copies) {
		if s.isListedHere(copied) {
			p.extendRuns(copied, itemPosition{block.Sequence, uint64(len(block.Copies) - 1 - index)})
		}
	}
	p.searchSequence, p.searchTime = max(block.Sequence, 1)-1, block.Time
	return nil
}

func (p *historyPosition) extendRuns(copied *historypb.Outcome, position itemPosition) {
	for _, run := range slices.Backward(p.runs) {
		if !run.isOpen || run.origin != copied.OriginGroup {
			continue
		}
		run.isOpen = copied.OriginTime <= run.tailTime && run.tail.sequence-position.sequence <= maxRunGap
		if run.isOpen {
			run.tail, run.tailTime = position, copied.OriginTime
			return
		}
		break
	}
	p.runs = append(p.runs, &copyRun{
		origin: copied.OriginGroup, head: position, tail: position, headTime: copied.OriginTime, tailTime: copied.OriginTime, isOpen: true,
	})
}

type auditedCopy struct {
	outcome *historypb.Outcome
	audit   []byte
}

// addCopies adds those with endTime in the order of their IDs, until the response is full. The runs advance only behind the last.
func (s *Scan) addCopies(read BlockReader, endTime int64) error {
	p := &s.history
	var copies []auditedCopy
	var remainingRuns []*copyRun
	for _, run := range p.runs {
		if run.headTime == endTime {
			var err error
			copies, run, err = s.takeCopies(read, *run, copies)
			if err != nil {
				return err
			}
		}
		if run != nil {
			remainingRuns = append(remainingRuns, run)
		}
	}
	// Of equal copies, the one with the longest audit remains. The others may have expired.
	slices.SortFunc(copies, func(a, b auditedCopy) int {
		return cmp.Or(cmp.Compare(a.outcome.Id, b.outcome.Id), cmp.Compare(len(b.audit), len(a.audit)))
	})
	copies = slices.CompactFunc(copies, func(a, b auditedCopy) bool { return a.outcome.Id == b.outcome.Id })
	p.time = min(p.time, endTime)
	for ; p.copySkipCount < uint64(len(copies)); p.copySkipCount++ {
		if s.isFull() {
			return nil
		}
		if err := s.addOutcome(copies[p.copySkipCount].outcome, copies[p.copySkipCount].audit, endTime); err != nil {
			return err
		}
	}
	p.runs, p.copySkipCount = remainingRuns, 0
	return nil
}

// takeCopies appends those of run that have its headTime. It returns the rest of run, or nil.
func (s *Scan) takeCopies(read BlockReader, run copyRun, copies []auditedCopy) ([]auditedCopy, *copyRun, error) {
	for lastSequence := run.head.sequence; lastSequence-run.head.sequence <= maxRunGap; run.head = (itemPosition{sequence: run.head.sequence - 1}) {
		block, err := run.blocks.getBlock(read, run.head.sequence, s.hasMatchingCopy)
		if err != nil {
			return nil, nil, err
		}
		for ; run.head.skipCount < uint64(len(block.Copies)); run.head.skipCount++ {
			index := len(block.Copies) - 1 - int(run.head.skipCount)
			switch copied := block.Copies[index]; {
			case copied.OriginGroup != run.origin || !s.isListedHere(copied):
			case copied.OriginTime != run.headTime:
				run.headTime = copied.OriginTime
				return copies, &run, nil
			default:
				copies, lastSequence = append(copies, auditedCopy{copied, getAudit(block, len(block.Outcomes)+index)}), run.head.sequence
				if run.head == run.tail {
					return copies, nil, nil
				}
			}
		}
	}
	return nil, nil, validation.NewError("cursor", "it is not a position in the history of group %d", s.group)
}
