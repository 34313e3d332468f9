package engine

import (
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
	buffer bufferIndex
	// bytesBySender holds the size of the messages by the hash of their sender. Only admission reads it.
	bytesBySender map[uint64]int
}

func (x *messageIndex) addMessage(m *storedMessage) {
	x.updateItems(m, (*memory.Multimap).Insert)
	x.buffer.updateMessage(m, 1)
	x.addSenderBytes(m.Content.Sender, m.Content.SizeVT())
}

func (x *messageIndex) removeMessage(m *storedMessage) {
	x.updateItems(m, (*memory.Multimap).Delete)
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

// getSuccessor returns the least possible item above item.
func getSuccessor(item memory.Item) memory.Item {
	item.Value++
	return item
}
