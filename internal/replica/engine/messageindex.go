package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// messageIndex finds the listed messages of an address in their order. Its items are (key, sequence at the owner,
// sequence in this group). The copies from two owners can have equal ranks.
type messageIndex struct {
	hasher addressHasher
	// originals has the channel messages and retained publications by address hash, and copies a subscriber's copies.
	originals, copies memory.Multimap
	// byTerm has the channel messages and the copies under each of their terms.
	byTerm memory.Multimap
}

func (x *messageIndex) addMessage(m *storedMessage) { x.updateItems(m, (*memory.Multimap).Insert) }

func (x *messageIndex) removeMessage(m *storedMessage) { x.updateItems(m, (*memory.Multimap).Delete) }

func (x *messageIndex) updateItems(m *storedMessage, update func(*memory.Multimap, memory.Item)) {
	addressHash := x.hasher.hashAddress(m.Content.Address)
	item := memory.Item{Key: addressHash, Rank: m.getSequence(), Value: m.Number}
	if isTopic(m.Content.Address) && !m.isCopy() {
		update(&x.originals, item)
		return
	}
	update(x.getReceivable(m.Content.Address), item)
	var storage termStorage
	for _, item.Key = range x.hasher.appendMessageTerms(storage[:0], addressHash, m.Content) {
		update(&x.byTerm, item)
	}
}

// getReceivable returns the container of the messages that a waiter on address can receive.
func (x *messageIndex) getReceivable(address []byte) *memory.Multimap {
	if isTopic(address) {
		return &x.copies
	}
	return &x.originals
}

// visitCandidates calls visit with the sequence of each message that c may match, in order, until it returns false.
func (x *messageIndex) visitCandidates(c *selectCase, visit func(sequence uint64) bool) {
	byAddress, addressHash := x.getReceivable(c.address), x.hasher.hashAddress(c.address)
	item, exists := byAddress.SeekKey(addressHash, uint64(c.afterSequence)+1)
	if !exists {
		return
	}
	var storage termStorage
	index, keys := &x.byTerm, x.hasher.appendCaseTerms(storage[:0], addressHash, c)
	if len(keys) == 0 {
		index, keys = byAddress, append(keys, addressHash)
	}
	for exists && visit(item.Value) {
		item, exists = seekCommonItem(index, keys, getSuccessor(item))
	}
}

// getSuccessor returns the least possible item above item.
func getSuccessor(item memory.Item) memory.Item {
	item.Value++
	return item
}

// seekCommonItem returns the first rank and value from those of pivot on that all keys have. Each seek skips what one
// key lacks, so the key with the fewest items bounds the number of rounds.
func seekCommonItem(index *memory.Multimap, keys []uint64, pivot memory.Item) (memory.Item, bool) {
	for i, agreedCount := 0, 0; agreedCount < len(keys); i = (i + 1) % len(keys) {
		pivot.Key = keys[i]
		item, exists := index.Seek(pivot)
		if !exists {
			return item, false
		}
		if item != pivot {
			pivot, agreedCount = item, 0
		}
		agreedCount++
	}
	return pivot, true
}
