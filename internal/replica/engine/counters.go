package engine

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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
// What is cached must not affect any result. The table is exact after flushCache, and always together with correction.
type counterTable struct {
	table memory.Table
	slots []counterSlot
	// correction is what a flush would add to the table.
	correction memory.Contribution
	missCount  int
	buffer     []byte
}

// counterSlot fills two cache lines.
type counterSlot struct {
	// address is nil in an unused slot. It points into addressStorage if that is large enough.
	address                  []byte
	reserved, preparedCredit int64
	// These describe the present record and the table's. They are zero for an absent one.
	current, stored memory.Contribution
	addressStorage  [56]byte
}

func (t *counterTable) getHash() uint64 { return t.table.GetHash() + t.correction.Hash }

func (t *counterTable) getSlot(address []byte) *counterSlot {
	return &t.slots[xxh3.Hash(address)&uint64(len(t.slots)-1)]
}

func (t *counterTable) getAmounts(address []byte) (reserved, preparedCredit int64) {
	slot := t.loadSlot(address)
	return slot.reserved, slot.preparedCredit
}

func (t *counterTable) addAmounts(address []byte, reserved, preparedCredit int64) {
	slot := t.loadSlot(address)
	slot.reserved += reserved
	slot.preparedCredit += preparedCredit
	previous := slot.current
	slot.current = measureCounterRecord(address, t.encodeSlot(slot))
	t.correctContribution(previous, slot.current)
}

func (t *counterTable) correctContribution(removed, added memory.Contribution) {
	t.correction.Hash += added.Hash - removed.Hash
	t.correction.ByteCount += added.ByteCount - removed.ByteCount
}

func measureCounterRecord(address, encoded []byte) memory.Contribution {
	if len(encoded) == 0 {
		return memory.Contribution{}
	}
	return memory.MeasureRecord(address, encoded)
}

func (t *counterTable) encodeSlot(slot *counterSlot) []byte {
	t.buffer = wire.AppendNumber(t.buffer[:0], counterReservedTag, uint64(slot.reserved))
	t.buffer = wire.AppendNumber(t.buffer, counterPreparedCreditTag, uint64(slot.preparedCredit))
	return t.buffer
}

func (t *counterTable) loadSlot(address []byte) *counterSlot {
	slot := t.getSlot(address)
	if slot.address != nil && bytes.Equal(slot.address, address) {
		return slot
	}
	t.missCount++
	if t.missCount > len(t.slots) && len(t.slots) < maxCounterSlots {
		t.flushCache()
		t.slots, t.missCount = make([]counterSlot, 2*len(t.slots)), 0
		slot = t.getSlot(address)
	}
	t.writeBackSlot(slot)
	encoded, _ := t.table.Get(address)
	slot.address, slot.reserved, slot.preparedCredit = append(slot.addressStorage[:0], address...), 0, 0
	for reader := wire.NewReader(encoded); reader.Next(); {
		if reader.Tag == counterReservedTag {
			slot.reserved = int64(reader.Number)
		} else {
			slot.preparedCredit = int64(reader.Number)
		}
	}
	slot.stored = measureCounterRecord(address, encoded)
	slot.current = slot.stored
	return slot
}

// writeBackSlot hashes the slot as it is now, so damage in memory makes getHash differ permanently.
func (t *counterTable) writeBackSlot(slot *counterSlot) {
	if slot.current == slot.stored {
		return
	}
	t.correctContribution(slot.current, slot.stored)
	slot.stored = slot.current
	if encoded := t.encodeSlot(slot); len(encoded) > 0 {
		t.table.Put(slot.address, encoded)
	} else {
		t.table.Delete(slot.address)
	}
}

func (t *counterTable) flushCache() {
	for i := range t.slots {
		t.writeBackSlot(&t.slots[i])
	}
}

// prefetchAddresses announces a use of the addresses.
func (t *counterTable) prefetchAddresses(addresses [][]byte) {
	for _, address := range addresses {
		memory.Prefetch(t.getSlot(address))
	}
}

// prefetchMisses follows prefetchAddresses. It loads the records that the slots will read and write back.
func (t *counterTable) prefetchMisses(addresses [][]byte) {
	for _, address := range addresses {
		if slot := t.getSlot(address); !bytes.Equal(slot.address, address) {
			t.table.AddPrefetch(address)
			if slot.current != slot.stored {
				t.table.AddPrefetch(slot.address)
			}
		}
	}
	t.table.Prefetch()
}
