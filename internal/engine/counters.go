package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/wire"
)

const (
	// The cache of a counterTable grows from minCounterSlots while it misses, up to maxCounterSlots.
	minCounterSlots = 2
	maxCounterSlots = 1 << 14

	// The tags of the fields of enginepb.CounterState.
	counterReservedTag       = 1*wire.TagStride + wire.VarintTag
	counterPreparedCreditTag = 2*wire.TagStride + wire.VarintTag
)

// counterTable maps the address of a counter to its tentative amounts, stored as an enginepb.CounterState. A contract
// changes them four times, mostly for the same few accounts, so a direct-mapped write-back cache precedes the table.
//
// What is cached must not affect any result. getHash is always exact, and the table is exact after flush.
type counterTable struct {
	table memory.Table
	slots []counterSlot
	// hashCorrection is what a flush would add to the table's hash.
	hashCorrection uint64
	missCount      int
	buffer         []byte
}

// counterSlot fills two cache lines.
type counterSlot struct {
	// address is nil in an unused slot. It points into addressStorage if that is large enough.
	address                  []byte
	reserved, preparedCredit int64
	// These are the hashes of the present record and of the table's. Both are zero for an absent one.
	recordHash, storedHash uint64
	addressStorage         [72]byte
}

func (t *counterTable) getHash() uint64 { return t.table.GetHash() + t.hashCorrection }

func (t *counterTable) getSlot(address []byte) *counterSlot {
	return &t.slots[hashAddress(address)&uint64(len(t.slots)-1)]
}

func (t *counterTable) get(address []byte) (reserved, preparedCredit int64) {
	slot := t.load(address)
	return slot.reserved, slot.preparedCredit
}

func (t *counterTable) add(address []byte, reserved, preparedCredit int64) {
	slot := t.load(address)
	slot.reserved += reserved
	slot.preparedCredit += preparedCredit
	t.hashCorrection -= slot.recordHash
	slot.recordHash = hashCounterRecord(address, t.encode(slot))
	t.hashCorrection += slot.recordHash
}

func hashCounterRecord(address, encoded []byte) uint64 {
	if len(encoded) == 0 {
		return 0
	}
	return memory.HashRecord(address, encoded)
}

func (t *counterTable) encode(slot *counterSlot) []byte {
	t.buffer = wire.AppendNumber(t.buffer[:0], counterReservedTag, uint64(slot.reserved))
	t.buffer = wire.AppendNumber(t.buffer, counterPreparedCreditTag, uint64(slot.preparedCredit))
	return t.buffer
}

func (t *counterTable) load(address []byte) *counterSlot {
	slot := t.getSlot(address)
	if slot.address != nil && bytes.Equal(slot.address, address) {
		return slot
	}
	if t.missCount++; t.missCount > len(t.slots) && len(t.slots) < maxCounterSlots {
		t.flush()
		t.slots, t.missCount = make([]counterSlot, 2*len(t.slots)), 0
		slot = t.getSlot(address)
	}
	t.writeBack(slot)
	encoded, _ := t.table.Get(address)
	slot.address, slot.reserved, slot.preparedCredit = append(slot.addressStorage[:0], address...), 0, 0
	for reader := wire.NewReader(encoded); reader.Next(); {
		if reader.Tag == counterReservedTag {
			slot.reserved = int64(reader.Number)
		} else {
			slot.preparedCredit = int64(reader.Number)
		}
	}
	slot.storedHash = hashCounterRecord(address, encoded)
	slot.recordHash = slot.storedHash
	return slot
}

// writeBack hashes the slot as it is now, so damage in memory makes getHash differ for good.
func (t *counterTable) writeBack(slot *counterSlot) {
	if slot.recordHash == slot.storedHash {
		return
	}
	t.hashCorrection -= slot.recordHash - slot.storedHash
	slot.storedHash = slot.recordHash
	if encoded := t.encode(slot); len(encoded) > 0 {
		t.table.Put(slot.address, encoded)
	} else {
		t.table.Delete(slot.address)
	}
}

func (t *counterTable) flush() {
	for i := range t.slots {
		t.writeBack(&t.slots[i])
	}
}

// prefetch announces a use of the addresses.
func (t *counterTable) prefetch(addresses [][]byte) {
	for _, address := range addresses {
		memory.Prefetch(t.getSlot(address))
	}
}

// prefetchMisses follows prefetch. It loads the records that the slots will read and write back.
func (t *counterTable) prefetchMisses(addresses [][]byte) {
	for _, address := range addresses {
		if slot := t.getSlot(address); !bytes.Equal(slot.address, address) {
			if t.table.AddPrefetch(address); slot.recordHash != slot.storedHash {
				t.table.AddPrefetch(slot.address)
			}
		}
	}
	t.table.Prefetch()
}
