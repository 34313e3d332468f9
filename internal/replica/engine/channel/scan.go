package channel

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// The search for a case's first message skips the messages that have only some of its terms, and those that the
// transaction holds. The searches of an entry have a budget of index seeks. A hold whose search
// exceeds it becomes a scanning waiter, and continues in later entries from hold.ScanRanks.
//
// No wake-up grants anything to a scanning waiter. So that the receivers keep their order, each later request for that
// key becomes a scanning waiter too, and the searches finish in the order of their positions.

// A search uses the skipped ranges after uncachedSeekCount seeks.
const uncachedSeekCount = 4

// rankRange is a half-open range of ranks in the messageIndex.
type rankRange struct{ begin, end uint64 }

// skipKey identifies the keys of a search. holder is zero, or the reference of the transaction that searches.
type skipKey struct {
	keys      progress.TermStorage
	termCount int
	holder    core.Reference
}

// scanState is reset for each entry, and is therefore equal on all replicas.
type scanState struct {
	// skippedRanges lets a search skip what an earlier one has visited. No message in a range has all keys, except
	// those that the holder has. maxRank is at least the end of each range.
	skippedRanges map[skipKey]rankRange
	maxRank       uint64
	// isFollowing is set for a scanning waiter behind an unfinished one. It advances only over skippedRanges.
	isFollowing bool
}

// invalidateRanges is called when the message at rank becomes available to any transaction.
func (x *scanState) invalidateRanges(rank uint64) {
	if rank < x.maxRank {
		x.skippedRanges, x.maxRank = nil, 0
	}
}

func (x *scanState) recordRange(key skipKey, skipped rankRange) {
	if skipped.begin >= skipped.end {
		return
	}
	if x.skippedRanges == nil {
		x.skippedRanges = map[skipKey]rankRange{}
	}
	x.skippedRanges[key], x.maxRank = skipped, max(x.maxRank, skipped.end)
}

// skipRange returns the end of the range of key if that contains rank, and otherwise rank.
func (x *scanState) skipRange(key skipKey, rank uint64) uint64 {
	if skipped := x.skippedRanges[key]; skipped.begin <= rank {
		return max(rank, skipped.end)
	}
	return rank
}

// findMessage returns the earliest listed message from fromRank on that one case of h can receive, or nil. Unless
// isComplete is set, the budget has ended the search. There is no such message before nextRank.
func (s *State) findMessage(
	p *holds.Participation, h *holds.Hold, c *progress.SelectCase, fromRank uint64,
) (found *StoredMessage, nextRank uint64, isComplete bool) {
	x, addressHash := &s.scans, s.GetCaseKey(c)
	index, nextRank := s.listed.getReceivable(c.Address), max(fromRank, uint64(c.AfterSequence)+1)
	pivot, exists := index.Seek(messageRow{key: addressHash, rank: nextRank})
	if !exists {
		return nil, nextRank, true
	}
	var storage progress.TermStorage
	keys := s.AppendCaseTerms(storage[:0], addressHash, c)
	termCount, hasTerms := len(keys), len(keys) > 0
	if hasTerms {
		index = &s.listed.byTerm
	} else {
		keys = append(keys, addressHash)
	}
	// The allowance suffices to skip a range and to confirm the message behind it.
	allowance, isCacheable := min(s.GetSeekLimit(), 2*uncachedSeekCount+3*len(keys)), len(keys) <= len(storage)
	// The ranks of copies are not those of held messages.
	mayHold := isCacheable && !progress.IsTopic(c.Address)
	gapBegin, heldBegin, seekCount := nextRank, nextRank, 0
	// Each seek skips what one key lacks. agreedCount successive keys have pivot; the first message is tried directly.
	for agreedCount := len(keys); ; seekCount++ {
		next := pivot
		if agreedCount == len(keys) {
			if !s.hasFinalGrant(p, pivot.message) {
				if m := s.messages.FindRecord(pivot.message); s.canReceive(p, h, c, m) {
					found, isComplete = m, true
					break
				}
				heldBegin = pivot.rank + 1
			}
			gapBegin, next, agreedCount = pivot.rank+1, pivot.getSuccessor(), 0
		}
		if seekCount >= uncachedSeekCount && isCacheable {
			rank := next.rank
			if hasTerms {
				rank = x.skipRange(skipKey{storage, termCount, 0}, rank)
			}
			if mayHold {
				rank = x.skipRange(skipKey{storage, termCount, p.GetReference()}, rank)
			}
			if rank != next.rank {
				next = messageRow{rank: rank}
				pivot, agreedCount = next, 0
				if x.isFollowing && s.isOwnRank(c, rank) {
					return nil, rank, false
				}
			}
		}
		if seekCount >= allowance {
			if x.isFollowing || (!s.HasSeeks(1) && pivot.rank > nextRank && s.isOwnRank(c, pivot.rank)) {
				break
			}
			s.RemainingSeekCount--
		}
		next.key = keys[seekCount%len(keys)]
		item, exists := index.Seek(next)
		if !exists {
			isComplete = true
			break
		}
		if item != next {
			agreedCount = 0
		}
		pivot, agreedCount = item, agreedCount+1
	}
	if x.isFollowing || seekCount == 0 {
		return found, nextRank, isComplete
	}
	if seekCount >= uncachedSeekCount && isCacheable && hasTerms {
		x.recordRange(skipKey{storage, termCount, 0}, rankRange{gapBegin, pivot.rank})
	}
	if seekCount >= uncachedSeekCount && mayHold && len(p.Holds) > 0 {
		x.recordRange(skipKey{storage, termCount, p.GetReference()}, rankRange{heldBegin, pivot.rank})
	}
	if s.isOwnRank(c, pivot.rank) {
		nextRank = pivot.rank
	}
	return found, nextRank, isComplete
}

// isOwnRank reports whether no new message for c can precede rank, which is that of a listed message. That message may
// be the copy of a publication with the same address hash, whose owner has unrelated sequences.
func (s *State) isOwnRank(c *progress.SelectCase, rank uint64) bool {
	return !progress.IsTopic(c.Address) || s.findCopy(c.Address, rank) != nil
}

// findEarliestMessage returns nil unless cases[first] has a message. It then returns the earliest message of that
// address among the cases from first on, and the index of its case.
func (s *State) findEarliestMessage(
	p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, first int,
) (earliest *StoredMessage, caseIndex int, isComplete bool) {
	for i := first; i < len(cases); i++ {
		if !bytes.Equal(cases[i].Address, cases[first].Address) {
			continue
		}
		rank := new(uint64)
		if h.IsScanning() {
			rank = &h.ScanRanks[i]
		}
		m, nextRank, isComplete := s.findMessage(p, h, &cases[i], *rank)
		*rank = nextRank
		if !isComplete {
			return nil, 0, false
		}
		if m != nil && (earliest == nil || m.getSequence() < earliest.getSequence()) {
			earliest, caseIndex = m, i
		}
		if earliest == nil {
			break
		}
	}
	return earliest, caseIndex, true
}

// hasScanningWaiter reports whether a scanning waiter may have the address of one of cases.
func (s *State) hasScanningWaiter(cases []progress.SelectCase) bool {
	for i := range cases {
		if s.scannedAddresses.HasKey(s.GetCaseKey(&cases[i])) {
			return true
		}
	}
	return false
}

// mustDeferSearch reports whether the search of a new hold with cases could load a message beyond the entry's budget.
func (s *State) mustDeferSearch(cases []progress.SelectCase) bool {
	return !s.Loads.HasBudget() && slices.ContainsFunc(cases, func(c progress.SelectCase) bool {
		_, exists := s.listed.getReceivable(c.Address).Seek(messageRow{key: s.GetCaseKey(&c), rank: uint64(c.AfterSequence) + 1})
		return exists
	})
}

// StartScan makes a waiting hold a scanning waiter.
func (s *State) StartScan(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) {
	h.ScanRanks, p.Record.Modified = make([]uint64, len(cases)), true
	s.updateScanItems(p, h, cases, tables.Insert)
	s.tasks.Add(tasks.New(tasks.Scans, 0, 0))
	s.setBlockedKeys(p, h, cases, nil)
}

func (s *State) endScan(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) {
	if h.IsScanning() {
		h.ScanRanks, p.Record.Modified = nil, true
		s.updateScanItems(p, h, cases, tables.Delete)
	}
}

func (s *State) updateScanItems(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, action tables.Action) {
	s.scanningWaiters.Update(action, scanningWaiter{h.Position, p.GetReference()})
	for i := range cases {
		s.scannedAddresses.Update(action, scannedAddress{s.GetCaseKey(&cases[i]), h.Position})
	}
}

type scanningWaiter struct {
	position    uint64
	transaction core.Reference
}

type scannedAddress struct{ addressHash, position uint64 }

// rewindScan makes the searches of a scanning waiter visit m.
func rewindScan(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, m *StoredMessage) {
	for i := range cases {
		if m.getSequence() < h.ScanRanks[i] && progress.MatchesCase(m.Content, &cases[i]) {
			h.ScanRanks[i], p.Record.Modified = m.getSequence(), true
		}
	}
}

// ContinueScans is the turn of tasks.Scans. It returns the number of searches that have ended.
func (s *State) ContinueScans() (endedCount int) {
	item, exists := s.scanningWaiters.Seek(scanningWaiter{})
	// Without seeks, a further turn in this entry would visit the following waiters again for nothing.
	for exists = exists && s.RemainingSeekCount > 0; exists && endedCount < tasks.Quantum && s.TakeWork(1); {
		p, h := s.holds.FindWaiter(holds.Waiter{Position: item.position, Transaction: item.transaction})
		if p.Transaction != nil && s.holds.HasDeferredAnswer(p.GetReference()) {
			break // The grants must not outrun their delivery, since one step or abort returns all that are undelivered.
		}
		cases := s.DecodeCases(&h.Request)
		p.Record.Modified = true
		if s.scans.isFollowing {
			for i := range cases {
				_, h.ScanRanks[i], _ = s.findMessage(p, h, &cases[i], h.ScanRanks[i])
			}
		} else if result := s.tryReceive(p, h, cases); result == receiveIncomplete {
			s.scans.isFollowing = true
		} else {
			s.completeScan(p, h, cases, result)
			endedCount++
		}
		s.FinishCommand()
		item, exists = s.scanningWaiters.Seek(scanningWaiter{position: item.position + 1})
	}
	s.scans.isFollowing = false
	if s.scanningWaiters.GetCount() > 0 {
		s.tasks.Add(tasks.New(tasks.Scans, 0, 0))
	}
	return endedCount
}

func (s *State) completeScan(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, result receiveResult) {
	if result == receiveNothing && isExpiring(h) && !s.deferTimeout(p, h) {
		s.endWait(p, h)
		return
	}
	s.endScan(p, h, cases)
	if result == receiveNothing {
		s.resumeStalledWakeUps(h, cases)
	}
}
