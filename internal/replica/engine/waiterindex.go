package engine

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// waiterIndex finds the waiting SELECT holds that a message may match, in the order of their positions. Its items are
// (key, position, reference).
//
// A waiter that finds others on its address is also listed under a selector: the term of its case that has the fewest
// waiters, or the address hash if the case has no term. A message therefore visits only the first waiter of its address
// and those under its own terms, however many wait for other senders or attributes.
//
// The choice of a selector decides how many waiters a wake-up visits, so it is replicated. hold.selectors has, for each
// case, 1 plus the index among listSelectors, or 0.
type waiterIndex struct {
	hasher                addressHasher
	byAddress, bySelector memory.Multimap
}

func (x *waiterIndex) listSelectors(storage *termStorage, addressHash uint64, c *selectCase) []uint64 {
	terms := x.hasher.appendCaseTerms(storage[:0], addressHash, c)
	if len(terms) == 0 {
		return append(terms, addressHash)
	}
	return terms[:min(len(terms), len(storage))]
}

// addPrefetch queues the memory for adding or removing a waiter with the case c. Usually only topics have several.
func (x *waiterIndex) addPrefetch(queue *memory.PrefetchQueue, c *selectCase) {
	addressHash := x.hasher.getCaseKey(c)
	queue.Add(x.byAddress.GetRegion(addressHash))
	if !isTopic(c.address) {
		return
	}
	queue.Add(x.byAddress.GetTailRegion(addressHash))
	var storage termStorage
	for _, key := range x.listSelectors(&storage, addressHash, c) {
		queue.Add(x.bySelector.GetRegion(key))
		queue.Add(x.bySelector.GetTailRegion(key))
	}
}

// addWaiter chooses the selectors of h and inserts it. h is the latest waiter, or is in byAddress already.
func (x *waiterIndex) addWaiter(transaction reference, h *hold, cases []selectCase) {
	var storage [8]byte
	selectors, hasSelector := storage[:0], false
	for i := range cases {
		item := memory.Item{Key: x.hasher.getCaseKey(&cases[i]), Rank: h.position, Value: transaction}
		selectors = append(selectors, 0)
		first := x.byAddress.InsertAndGetFirst(item)
		if first != item {
			selectors[i], hasSelector = x.addSelector(item, &cases[i]), true
		}
	}
	if hasSelector {
		h.selectors = string(selectors)
	}
}

func (x *waiterIndex) addSelector(item memory.Item, c *selectCase) (selector byte) {
	var storage termStorage
	leastCount := math.MaxInt
	for index, key := range x.listSelectors(&storage, item.Key, c) {
		if _, count := x.bySelector.GetFirst(key); count <= leastCount {
			leastCount, item.Key, selector = count, key, byte(index+1)
		}
	}
	x.bySelector.Insert(item)
	return selector
}

// restoreWaiter inserts a hold with the selectors that it has. The order of the calls has no effect.
func (x *waiterIndex) restoreWaiter(transaction reference, h *hold) {
	var storage [2]selectCase
	x.updateItems(transaction, h, h.appendCases(storage[:0]), (*memory.Multimap).Insert)
}

func (x *waiterIndex) removeWaiter(transaction reference, h *hold, cases []selectCase) {
	x.updateItems(transaction, h, cases, (*memory.Multimap).Delete)
}

func (x *waiterIndex) updateItems(
	transaction reference, h *hold, cases []selectCase, update func(*memory.Multimap, memory.Item),
) {
	for i := range cases {
		item := memory.Item{Key: x.hasher.getCaseKey(&cases[i]), Rank: h.position, Value: transaction}
		update(&x.byAddress, item)
		if h.selectors != "" && h.selectors[i] != 0 {
			var storage termStorage
			item.Key = x.listSelectors(&storage, item.Key, &cases[i])[h.selectors[i]-1]
			update(&x.bySelector, item)
		}
	}
}

// seekCandidate returns the first waiter from position on that content may match.
func (x *waiterIndex) seekCandidate(
	addressHash uint64, content *enginepb.MessageContent, position uint64,
) (candidate memory.Item, exists bool) {
	// A waiter without a selector was the first of its address, and still is.
	first, count := x.byAddress.GetFirst(addressHash)
	if count <= 1 || first.Rank >= position {
		return first, count > 0 && first.Rank >= position
	}
	var storage termStorage
	for _, key := range x.hasher.appendMessageTerms(append(storage[:0], addressHash), addressHash, content) {
		if item, isFound := x.bySelector.SeekKey(key, position); isFound && (!exists || item.Rank < candidate.Rank) {
			candidate, exists = item, true
		}
	}
	return candidate, exists
}
