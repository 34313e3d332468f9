package engine

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// messageIndex finds the listed messages of an address in their order. Its items are (key, sequence at the owner,
// sequence in this group). The copies from two owners can have equal ranks.
type messageIndex struct {
	hasher addressHasher
	// originals has the channel messages and retained publications by address hash, and copies a subscriber's copies.
	originals, copies memory.Multimap
	// byTerm has the channel messages and the copies under each of their terms.
	byTerm memory.Multimap
	// The messages with IsRetained accumulate during an outage, and must not slow down the searches of later waits. They
	// are therefore only in retained, under their address hash and their terms, and in retainedByExpiry, which holds
	// (address hash, expiry time, sequence). The state hash covers neither, because format version 3 lacks them.
	retained         memory.Multimap
	retainedByExpiry memory.Set
	// bytesBySender holds the size of the messages by the hash of their sender. Only admission reads it.
	bytesBySender map[uint64]int
}

func (x *messageIndex) addMessage(m *storedMessage) {
	x.updateItems(m, (*memory.Multimap).Insert, (*memory.Set).Insert)
	x.addSenderBytes(m.Content.Sender, m.Content.SizeVT())
}

func (x *messageIndex) removeMessage(m *storedMessage) {
	x.updateItems(m, (*memory.Multimap).Delete, (*memory.Set).Delete)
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

func (x *messageIndex) updateItems(
	m *storedMessage, update func(*memory.Multimap, memory.Item), updateSet func(*memory.Set, memory.Item),
) {
	addressHash := x.hasher.hashAddress(m.Content.Address)
	item := memory.Item{Key: addressHash, Rank: m.getSequence(), Value: m.Number}
	if isTopic(m.Content.Address) && !m.isCopy() {
		update(&x.originals, item)
		return
	}
	byAddress, byTerm := x.getReceivable(m.Content.Address), &x.byTerm
	if m.IsRetained {
		byAddress, byTerm = &x.retained, &x.retained
		updateSet(&x.retainedByExpiry, memory.Item{Key: addressHash, Rank: uint64(m.ExpiryTime), Value: m.Number})
	}
	update(byAddress, item)
	var storage termStorage
	for _, item.Key = range x.hasher.appendMessageTerms(storage[:0], addressHash, m.Content) {
		update(byTerm, item)
	}
}

// getReceivable returns the container of the messages that a waiter on address can receive.
func (x *messageIndex) getReceivable(address []byte) *memory.Multimap {
	if isTopic(address) {
		return &x.copies
	}
	return &x.originals
}

// noRetainedRank is the result of findFirstRetainedRank for a hold that can receive no retained message.
const noRetainedRank = math.MaxUint64

// findFirstRetainedRank returns a lower bound of the sequences of the retained messages that h has still to search.
func (s *State) findFirstRetainedRank(p *participation, h *hold, addressHash uint64) (rank uint64) {
	byExpiry := &s.indexes.messages.retainedByExpiry
	// Any other waiter has been offered each message before its expiry.
	if h.startTime == 0 || byExpiry.GetCount() == 0 || (h.position != 0 && !h.isScanning() &&
		!containsItem(&s.blockedReceivers, memory.Item{Key: addressHash, Rank: h.position, Value: p.getReference()})) {
		return noRetainedRank
	}
	rank = noRetainedRank
	item, exists := byExpiry.SeekKey(addressHash, uint64(h.startTime))
	for ; exists && item.Key == addressHash; item, exists = byExpiry.Seek(getSuccessor(item)) {
		// Half of the budget remains for the search itself.
		if s.scans.remainingSeekCount <= s.scanBudget/2 || !s.scans.takeSeeks(1) {
			return 0
		}
		rank = min(rank, item.Value)
	}
	return rank
}

// seekWithRetained is index.Seek for the union of index and the retained messages from retainedRank on.
func (x *messageIndex) seekWithRetained(index *memory.Multimap, pivot memory.Item, retainedRank uint64) (memory.Item, bool) {
	item, exists := index.Seek(pivot)
	if retainedRank == noRetainedRank {
		return item, exists
	}
	if pivot.Rank < retainedRank {
		pivot = memory.Item{Key: pivot.Key, Rank: retainedRank}
	}
	if retained, isFound := x.retained.Seek(pivot); isFound && (!exists || retained.Rank < item.Rank ||
		(retained.Rank == item.Rank && retained.Value < item.Value)) {
		return retained, true
	}
	return item, exists
}

// getSuccessor returns the least possible item above item.
func getSuccessor(item memory.Item) memory.Item {
	item.Value++
	return item
}
