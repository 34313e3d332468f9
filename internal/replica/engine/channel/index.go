package channel

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// messageIndex finds the listed messages of an address in their order.
type messageIndex struct {
	hasher *progress.AddressHasher
	// originals has the channel messages and retained publications by address hash, and copies a subscriber's copies.
	originals, copies tables.Multimap[messageRow]
	// byTerm has the channel messages and the copies under each of their terms.
	byTerm tables.Multimap[messageRow]
	buffer bufferIndex
	// bytesBySender holds the size of the messages by the hash of their sender. Only admission reads it.
	bytesBySender map[uint64]int
}

// messageRow has the sequence of a message at its owner as rank, and that in this group as message. The copies from two
// owners can have equal ranks.
type messageRow struct{ key, rank, message uint64 }

func (r messageRow) getSuccessor() messageRow { return messageRow{r.key, r.rank, r.message + 1} }

func (x *messageIndex) addMessage(m *StoredMessage) {
	x.updateItems(m, tables.Insert)
	x.buffer.updateMessage(m, 1)
	x.addSenderBytes(m.Content.Sender, m.Content.SizeVT())
}

func (x *messageIndex) removeMessage(m *StoredMessage) {
	x.updateItems(m, tables.Delete)
	x.buffer.updateMessage(m, -1)
	x.addSenderBytes(m.Content.Sender, -m.Content.SizeVT())
}

func (x *messageIndex) addSenderBytes(sender string, byteCount int) {
	if x.bytesBySender == nil {
		x.bytesBySender = map[uint64]int{}
	}
	senderHash := xxh3.HashString(sender)
	if total := x.bytesBySender[senderHash] + byteCount; total > 0 {
		x.bytesBySender[senderHash] = total
	} else {
		delete(x.bytesBySender, senderHash)
	}
}

func (x *messageIndex) updateItems(m *StoredMessage, action tables.Action) {
	addressHash := x.hasher.HashAddress(m.Content.Address)
	item := messageRow{key: addressHash, rank: m.getSequence(), message: m.Number}
	if progress.IsTopic(m.Content.Address) && !m.isCopy() {
		x.originals.Update(action, item)
		return
	}
	x.getReceivable(m.Content.Address).Update(action, item)
	var storage progress.TermStorage
	for _, item.key = range x.hasher.AppendMessageTerms(storage[:0], addressHash, m.Content) {
		x.byTerm.Update(action, item)
	}
}

// getReceivable returns the container of the messages that a waiter on address can receive.
func (x *messageIndex) getReceivable(address []byte) *tables.Multimap[messageRow] {
	if progress.IsTopic(address) {
		return &x.copies
	}
	return &x.originals
}

// waiterIndex finds the waiting SELECT holds that a message may match, in the order of their positions.
//
// A waiter that finds others on its address is also listed under a selector: the term of its case that has the fewest
// waiters, or the address hash if the case has no term. A message therefore visits only the first waiter of its address
// and those under its own terms, however many wait for other senders or attributes.
//
// The choice of a selector decides how many waiters a wake-up visits, so it is replicated. hold.selectors has, for each
// case, 1 plus the index among listSelectors, or 0.
type waiterIndex struct {
	hasher                *progress.AddressHasher
	byAddress, bySelector tables.Multimap[holds.Waiter]
}

func (x *waiterIndex) listSelectors(storage *progress.TermStorage, addressHash uint64, c *progress.SelectCase) []uint64 {
	terms := x.hasher.AppendCaseTerms(storage[:0], addressHash, c)
	if len(terms) == 0 {
		return append(terms, addressHash)
	}
	return terms[:min(len(terms), len(storage))]
}

// addPrefetch queues the memory for adding or removing a waiter with the case c. Usually only topics have several.
func (x *waiterIndex) addPrefetch(queue *memory.PrefetchQueue, c *progress.SelectCase) {
	addressHash := x.hasher.GetCaseKey(c)
	queue.Add(x.byAddress.GetRegion(addressHash))
	if !progress.IsTopic(c.Address) {
		return
	}
	queue.Add(x.byAddress.GetTailRegion(addressHash))
	var storage progress.TermStorage
	for _, key := range x.listSelectors(&storage, addressHash, c) {
		queue.Add(x.bySelector.GetRegion(key))
		queue.Add(x.bySelector.GetTailRegion(key))
	}
}

// addWaiter chooses the selectors of h and inserts it. h is the latest waiter, or is in byAddress already.
func (x *waiterIndex) addWaiter(transaction core.Reference, h *holds.Hold, cases []progress.SelectCase) {
	var storage [8]byte
	selectors, hasSelector := storage[:0], false
	for i := range cases {
		item := holds.Waiter{Key: x.hasher.GetCaseKey(&cases[i]), Position: h.Position, Transaction: transaction}
		selectors = append(selectors, 0)
		first := x.byAddress.InsertAndGetFirst(item)
		if first != item {
			selectors[i], hasSelector = x.addSelector(item, &cases[i]), true
		}
	}
	if hasSelector {
		h.Selectors = string(selectors)
	}
}

func (x *waiterIndex) addSelector(item holds.Waiter, c *progress.SelectCase) (selector byte) {
	var storage progress.TermStorage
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
func (x *waiterIndex) restoreWaiter(transaction core.Reference, h *holds.Hold) {
	var storage [2]progress.SelectCase
	x.updateItems(transaction, h, h.AppendCases(storage[:0]), tables.Insert)
}

func (x *waiterIndex) removeWaiter(transaction core.Reference, h *holds.Hold, cases []progress.SelectCase) {
	x.updateItems(transaction, h, cases, tables.Delete)
}

func (x *waiterIndex) updateItems(
	transaction core.Reference, h *holds.Hold, cases []progress.SelectCase, action tables.Action,
) {
	for i := range cases {
		item := holds.Waiter{Key: x.hasher.GetCaseKey(&cases[i]), Position: h.Position, Transaction: transaction}
		x.byAddress.Update(action, item)
		if h.Selectors != "" && h.Selectors[i] != 0 {
			var storage progress.TermStorage
			item.Key = x.listSelectors(&storage, item.Key, &cases[i])[h.Selectors[i]-1]
			x.bySelector.Update(action, item)
		}
	}
}

// seekCandidate returns the first waiter from position on that content may match.
func (x *waiterIndex) seekCandidate(
	addressHash uint64, content *enginepb.MessageContent, position uint64,
) (candidate holds.Waiter, exists bool) {
	// A waiter without a selector was the first of its address, and still is.
	first, count := x.byAddress.GetFirst(addressHash)
	if count <= 1 || first.Position >= position {
		return first, count > 0 && first.Position >= position
	}
	var storage progress.TermStorage
	for _, key := range x.hasher.AppendMessageTerms(append(storage[:0], addressHash), addressHash, content) {
		if item, isFound := x.bySelector.SeekKey(key, position); isFound && (!exists || item.Position < candidate.Position) {
			candidate, exists = item, true
		}
	}
	return candidate, exists
}
