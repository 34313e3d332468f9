package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The search for a case's first message skips the messages that have only some of its terms, and those that the
// transaction holds. The searches of an entry have a budget of index seeks. A hold whose search
// exceeds it becomes a scanning waiter, and continues in later entries from hold.scanRanks.
//
// No wake-up grants anything to a scanning waiter. So that the receivers keep their order, each later request for that
// key becomes a scanning waiter too, and the searches finish in the order of their positions.
const (
	// defaultScanBudget is the number of seeks for the commands of one entry. The scanning waiters get as many again.
	defaultScanBudget = 1 << 17
	// A search uses the skipped ranges after uncachedSeekCount seeks.
	uncachedSeekCount = 4
)

// rankRange is a half-open range of ranks in the messageIndex.
type rankRange struct{ begin, end uint64 }

// skipKey identifies the keys of a search. holder is zero, or the reference of the transaction that searches.
type skipKey struct {
	keys      termStorage
	termCount int
	holder    reference
}

// scanState is reset for each entry, and is therefore equal on all replicas.
type scanState struct {
	remainingSeekCount int
	// skippedRanges lets a search skip what an earlier one has visited. No message in a range has all keys, except
	// those that the holder has. maxRank is at least the end of each range.
	skippedRanges map[skipKey]rankRange
	maxRank       uint64
	// isFollowing is set for a scanning waiter behind an unfinished one. It advances only over skippedRanges.
	isFollowing bool
}

func (s *State) resetScans() {
	s.scans = scanState{remainingSeekCount: s.scanBudget}
}

// takeSeeks charges count to the scan budget, and reports whether that much was left.
func (x *scanState) takeSeeks(count int) bool {
	if x.remainingSeekCount < count {
		return false
	}
	x.remainingSeekCount -= count
	return true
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
	p *participation, h *hold, c *selectCase, fromRank uint64,
) (found *storedMessage, nextRank uint64, isComplete bool) {
	x, addressHash := &s.scans, s.getCaseKey(c)
	index, nextRank := s.indexes.messages.getReceivable(c.address), max(fromRank, uint64(c.afterSequence)+1)
	pivot, exists := index.Seek(memory.Item{Key: addressHash, Rank: nextRank})
	if !exists {
		return nil, nextRank, true
	}
	var storage termStorage
	keys := s.appendCaseTerms(storage[:0], addressHash, c)
	termCount, hasTerms := len(keys), len(keys) > 0
	if hasTerms {
		index = &s.indexes.messages.byTerm
	} else {
		keys = append(keys, addressHash)
	}
	// The allowance suffices to skip a range and to confirm the message behind it.
	allowance, isCacheable := min(s.scanBudget, 2*uncachedSeekCount+3*len(keys)), len(keys) <= len(storage)
	// The ranks of copies are not those of held messages.
	mayHold := isCacheable && !isTopic(c.address)
	gapBegin, heldBegin, seekCount := nextRank, nextRank, 0
	// Each seek skips what one key lacks. agreedCount successive keys have pivot; the first message is tried directly.
	for agreedCount := len(keys); ; seekCount++ {
		next := pivot
		if agreedCount == len(keys) {
			if !s.hasFinalGrant(p, pivot.Value) {
				if m := s.messages.findRecord(pivot.Value); s.canReceive(p, h, c, m) {
					found, isComplete = m, true
					break
				}
				heldBegin = pivot.Rank + 1
			}
			gapBegin, next, agreedCount = pivot.Rank+1, getSuccessor(pivot), 0
		}
		if seekCount >= uncachedSeekCount && isCacheable {
			rank := next.Rank
			if hasTerms {
				rank = x.skipRange(skipKey{storage, termCount, 0}, rank)
			}
			if mayHold {
				rank = x.skipRange(skipKey{storage, termCount, p.getReference()}, rank)
			}
			if rank != next.Rank {
				next = memory.Item{Rank: rank}
				pivot, agreedCount = next, 0
				if x.isFollowing && s.isOwnRank(c, rank) {
					return nil, rank, false
				}
			}
		}
		if seekCount >= allowance {
			if x.isFollowing || (x.remainingSeekCount <= 0 && pivot.Rank > nextRank && s.isOwnRank(c, pivot.Rank)) {
				break
			}
			x.remainingSeekCount--
		}
		next.Key = keys[seekCount%len(keys)]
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
		x.recordRange(skipKey{storage, termCount, 0}, rankRange{gapBegin, pivot.Rank})
	}
	if seekCount >= uncachedSeekCount && mayHold && len(p.holds) > 0 {
		x.recordRange(skipKey{storage, termCount, p.getReference()}, rankRange{heldBegin, pivot.Rank})
	}
	if s.isOwnRank(c, pivot.Rank) {
		nextRank = pivot.Rank
	}
	return found, nextRank, isComplete
}

// isOwnRank reports whether no new message for c can precede rank, which is that of a listed message. That message may
// be the copy of a publication with the same address hash, whose owner has unrelated sequences.
func (s *State) isOwnRank(c *selectCase, rank uint64) bool {
	return !isTopic(c.address) || s.findCopy(c.address, rank) != nil
}

// findEarliestMessage returns nil unless cases[first] has a message. It then returns the earliest message of that
// address among the cases from first on, and the index of its case.
func (s *State) findEarliestMessage(
	p *participation, h *hold, cases []selectCase, first int,
) (earliest *storedMessage, caseIndex int, isComplete bool) {
	for i := first; i < len(cases); i++ {
		if !bytes.Equal(cases[i].address, cases[first].address) {
			continue
		}
		rank := new(uint64)
		if h.isScanning() {
			rank = &h.scanRanks[i]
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

func (h *hold) isScanning() bool { return h.scanRanks != nil }

// hasScanningWaiter reports whether a scanning waiter may have the address of one of cases.
func (s *State) hasScanningWaiter(cases []selectCase) bool {
	for i := range cases {
		if hasKey(&s.scannedAddresses, s.getCaseKey(&cases[i])) {
			return true
		}
	}
	return false
}

// startScan makes a waiting hold a scanning waiter.
func (s *State) startScan(p *participation, h *hold, cases []selectCase) {
	h.scanRanks, p.record.modified = make([]uint64, len(cases)), true
	s.updateScanItems(p, h, cases, (*memory.Set).Insert)
	s.setBlockedKeys(p, h, cases, nil)
}

func (s *State) endScan(p *participation, h *hold, cases []selectCase) {
	if h.isScanning() {
		h.scanRanks, p.record.modified = nil, true
		s.updateScanItems(p, h, cases, (*memory.Set).Delete)
	}
}

func (s *State) updateScanItems(p *participation, h *hold, cases []selectCase, update func(*memory.Set, memory.Item)) {
	update(&s.scanningWaiters, memory.Item{Rank: h.position, Value: p.getReference()})
	for i := range cases {
		update(&s.scannedAddresses, memory.Item{Key: s.getCaseKey(&cases[i]), Rank: h.position})
	}
}

// rewindScan makes the searches of a scanning waiter visit m.
func (p *participation) rewindScan(h *hold, cases []selectCase, m *storedMessage) {
	for i := range cases {
		if m.getSequence() < h.scanRanks[i] && matchesCase(m.Content, &cases[i]) {
			h.scanRanks[i], p.record.modified = m.getSequence(), true
		}
	}
}

// continueScans advances the scanning waiters.
func (s *State) continueScans() {
	if s.scanningWaiters.GetCount() == 0 {
		return
	}
	commandSeekCount := s.scans.remainingSeekCount
	s.scans.remainingSeekCount = s.scanBudget
	item, exists := s.scanningWaiters.Seek(memory.Item{})
	for count := 0; exists && count < s.workBudget; count++ {
		p, h := s.findWaiter(item)
		cases := s.scratch.decodeCases(&h.request)
		p.record.modified = true
		if s.scans.isFollowing {
			for i := range cases {
				_, h.scanRanks[i], _ = s.findMessage(p, h, &cases[i], h.scanRanks[i])
			}
		} else if result := s.tryReceive(p, h, cases); result == receiveIncomplete {
			s.scans.isFollowing = true
		} else if result == receiveNothing && h.isExpiring() && !s.deferTimeout(p, h) {
			s.endWait(p, h)
		} else {
			s.endScan(p, h, cases)
			if result == receiveNothing {
				s.resumeStalledWakeUps(h, cases)
			}
		}
		s.finishCommand()
		item, exists = s.scanningWaiters.SeekKey(0, item.Rank+1)
	}
	s.scans.remainingSeekCount, s.scans.isFollowing = commandSeekCount, false
}
