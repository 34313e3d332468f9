package memory

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// lengthBoundaries has the lengths at which a varint, the size classes or the reuse of slots change.
var lengthBoundaries = []int{0, 1 << 7, maxReusableBytes, maxSmallSlotBytes, 1 << 14, maxSlotBytes}

// boundarySource generates byte strings whose length, alone or with a key and a header, is near a boundary.
type boundarySource struct {
	*rand.Rand
	content []byte
}

func newBoundarySource() boundarySource {
	source, content := rand.NewChaCha8([32]byte{2}), make([]byte, 2*maxSlotBytes)
	_, _ = source.Read(content)
	return boundarySource{rand.New(source), content}
}

func (s boundarySource) generateValue() []byte {
	length := lengthBoundaries[s.IntN(len(lengthBoundaries))] + 2 - s.IntN(4<<s.IntN(7))
	return s.content[s.IntN(maxSlotBytes/2):][:max(0, length)]
}

func (s boundarySource) generateKey() string {
	number := s.IntN(60)
	return fmt.Sprintf("%0*d", []int{2, 9, 127, 128}[number%4], number)
}

// selectPart returns a subslice of content.
func (s boundarySource) selectPart(content []byte) []byte {
	content = content[min(len(content), s.IntN(3)):]
	return content[:min(len(content), len(s.generateValue()))]
}

func TestEverySizeHasOneClassThatFits(t *testing.T) {
	slotSizes := map[int]int{}
	for size := range maxSlotBytes + 1 {
		class, slotSize := getSizeClass(size)
		classOfSlot, _ := getSizeClass(slotSize)
		slotSizes[class] = cmp.Or(slotSizes[class], slotSize)
		if class >= classCount || slotSize < size || slotSize%sizeClassBytes != 0 || classOfSlot != class ||
			slotSizes[class] != slotSize || chunkBytes/slotSize > 1<<slotBits {
			t.Fatalf("size %d has class=%d and slotSize=%d", size, class, slotSize)
		}
	}
}

func TestValueChangesInPlaceBetweenAllHeaderSizes(t *testing.T) {
	content, lengths := newBoundarySource().content, []int{0, 1, 127, 128, 16383, 16384}
	for _, keyLength := range []int{1, 127, 128} {
		var table MutableTable[uint32]
		var record MutableRecord[uint32]
		key := HashKey(content[1000:][:keyLength])
		table.Insert(key, content[:slices.Max(lengths)], &record)
		for _, first := range lengths {
			for _, second := range lengths {
				if !record.TrySetValue(content[:first]) || !record.TrySetValue(content[1:][:second]) ||
					!table.Find(key, &record) || !bytes.Equal(record.Value, content[1:][:second]) {
					t.Fatalf("a key of %d bytes is lost when its value changes from %d to %d bytes", keyLength, first, second)
				}
			}
		}
	}
}

func TestMutableTableMatchesMap(t *testing.T) {
	source, model := newBoundarySource(), map[string][]byte{}
	var table MutableTable[uint32]
	var record MutableRecord[uint32]
	for range 20_000 {
		key := source.generateKey()
		expected, isExpected := model[key]
		exists := table.Find(HashKey([]byte(key)), &record)
		if exists != isExpected || exists && (!bytes.Equal(record.Value, expected) || int(*record.Metadata) != len(expected)) {
			t.Fatalf("key %q has exists=%t and %d bytes, expected %t and %d", key, exists, len(record.Value), isExpected, len(expected))
		}
		value := source.generateValue()
		if exists && source.IntN(3) == 0 {
			value = source.selectPart([][]byte{record.Key, record.Value}[source.IntN(2)])
		}
		model[key] = bytes.Clone(value)
		switch previousHandle := record.Handle; {
		case !exists:
			table.Insert(HashKey([]byte(key)), value, &record)
		case source.IntN(8) == 0:
			table.Delete(&record)
			delete(model, key)
			continue
		case source.IntN(8) == 0 || !record.TrySetValue(value):
			table.Move(&record, value)
			if _, _, previous := table.ViewSlots().ReadSlot(previousHandle); !bytes.Equal(previous, expected) {
				t.Fatalf("Move has changed the previous slot of key %q", key)
			}
			table.Free(previousHandle)
		}
		*record.Metadata = uint32(len(value))
	}
	scanned, swept, sizeBytes := map[string][]byte{}, map[string][]byte{}, 0
	for part := range PartCount {
		table.ScanPart(part, func(r *MutableRecord[uint32]) {
			scanned[string(r.Key)], sizeBytes = r.Value, sizeBytes+r.GetSizeBytes()
		})
	}
	for range model {
		_, h := table.Sweep()
		_, _, swept[string(table.GetKey(h))] = table.ViewSlots().ReadSlot(h)
	}
	if !maps.EqualFunc(scanned, model, bytes.Equal) || !maps.EqualFunc(swept, model, bytes.Equal) || sizeBytes != table.GetSizeBytes() {
		t.Errorf("ScanPart visits %d keys with %d bytes and Sweep %d keys, expected %d with %d bytes",
			len(scanned), sizeBytes, len(swept), len(model), table.GetSizeBytes())
	}
}

func TestTableMatchesMapAtBoundariesAndAcrossLoads(t *testing.T) {
	source, table, model := newBoundarySource(), &Table{}, map[string][]byte{}
	changeValues := func() {
		for range 500 {
			key, value := source.generateKey(), source.generateValue()
			if source.IntN(3) == 0 {
				value, _ = table.Get([]byte([]string{key, source.generateKey()}[source.IntN(2)]))
				value = source.selectPart(value)
			}
			model[key] = bytes.Clone(value)
			table.Put([]byte(key), value)
			if source.IntN(8) == 0 {
				table.Delete([]byte(key))
				delete(model, key)
			}
			table.ReclaimRecords()
		}
		requireContent(t, table, model)
	}
	for range 10 {
		changeValues()
		view, frozenModel, frozenHash := table.FreezeContent(), maps.Clone(model), table.GetHash()
		changeValues()
		table, model = &Table{}, frozenModel
		reloadView(t, view, table)
		requireContent(t, table, model)
		if table.GetHash() != frozenHash {
			t.Fatalf("the loaded hash is %x, expected %x", table.GetHash(), frozenHash)
		}
	}
}

// One chunk of the outbox has all messages of an entry, such as the answers to 300 reads of 64 KiB.
func TestTableLoadsEveryValueThatItStores(t *testing.T) {
	table, loaded, model := &Table{}, &Table{}, map[string][]byte{}
	for _, length := range []int{1<<21 - 1, 1 << 21, 300 << 16} {
		key := fmt.Sprint(length)
		model[key] = bytes.Repeat([]byte{1}, length)
		table.Put([]byte(key), model[key])
	}
	reloadView(t, table.FreezeContent(), loaded)
	requireContent(t, loaded, model)
}

func TestCellTableMatchesMapAtBoundariesAndAcrossLoads(t *testing.T) {
	source, table, model := newBoundarySource(), &CellTable{}, map[uint64][]byte{}
	changeCells := func() {
		for range 500 {
			key, value := source.Uint64N(60), source.generateValue()
			content, cell := table.Take(key)
			if expected, exists := model[key]; exists != (content != nil) || !bytes.Equal(content, expected) {
				t.Fatalf("key %d has %d bytes, expected %d", key, len(content), len(expected))
			}
			if source.IntN(3) == 0 {
				value = source.selectPart(content)
			}
			if source.IntN(8) == 0 {
				table.Delete(cell)
				delete(model, key)
			} else {
				model[key] = bytes.Clone(value)
				table.Return(key, table.Put(key, cell, value))
			}
			table.ReclaimRecords()
		}
		scanned := map[uint64][]byte{}
		table.Scan(func(key uint64, content []byte) { scanned[key] = content })
		if !maps.EqualFunc(scanned, model, bytes.Equal) || table.GetCount() != len(model) {
			t.Fatalf("the %d scanned cells differ from the %d expected ones", len(scanned), len(model))
		}
	}
	for range 10 {
		changeCells()
		view, frozenModel, frozenHash := table.FreezeContent(), maps.Clone(model), table.GetHash()
		changeCells()
		table, model = &CellTable{}, frozenModel
		reloadView(t, view, table)
		if table.GetHash() != frozenHash {
			t.Fatalf("the loaded hash is %x, expected %x", table.GetHash(), frozenHash)
		}
	}
}

func TestSetMatchesSortedSliceAcrossLoads(t *testing.T) {
	random, set := rand.New(rand.NewPCG(1, 2)), &Set{}
	var model []Item
	for step := range 20_000 {
		item := Item{random.Uint64N(16) << 60, random.Uint64N(16) << 60, random.Uint64N(4) << 62}
		index, exists := slices.BinarySearchFunc(model, item, func(a, b Item) int {
			return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Value, b.Value))
		})
		next, hasNext := set.Seek(item)
		previous, hasPrevious := set.SeekBefore(item)
		if hasNext != (index < len(model)) || hasNext && next != model[index] ||
			hasPrevious != (index > 0) || hasPrevious && previous != model[index-1] {
			t.Fatalf("step %d: the neighbors of %v are %v and %v", step, item, previous, next)
		}
		if exists {
			set.Delete(item)
			model = slices.Delete(model, index, index+1)
		} else {
			set.Insert(item)
			model = slices.Insert(model, index, item)
		}
		if step%1000 == 0 {
			view := set.FreezeContent()
			set = &Set{}
			reloadView(t, view, set)
		}
	}
}
