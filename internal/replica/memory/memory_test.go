package memory

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

func reloadView(t *testing.T, view View, target Container) {
	t.Helper()
	var dump bytes.Buffer
	writer := bufio.NewWriter(&dump)
	if err := view.Dump(writer); err != nil {
		t.Fatal(err)
	}
	view.Release()
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := target.Load(bufio.NewReader(&dump)); err != nil {
		t.Fatal(err)
	}
}

func requireContent(t *testing.T, table *Table, expected map[string][]byte) {
	t.Helper()
	if table.GetCount() != len(expected) {
		t.Fatalf("table has %d keys, expected %d", table.GetCount(), len(expected))
	}
	for key, expectedValue := range expected {
		if value, exists := table.Get([]byte(key)); !exists || !bytes.Equal(value, expectedValue) {
			t.Fatalf("key %q: exists=%t with %d bytes, expected %d bytes", key, exists, len(value), len(expectedValue))
		}
	}
}

func TestTableMatchesModelAndFrozenViewIsStable(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	table, model := &Table{}, map[string][]byte{}
	mutate := func(deletePercent int) {
		for range 40_000 {
			key := fmt.Sprint(random.IntN(20_000))
			if random.IntN(100) < deletePercent {
				table.Delete([]byte(key))
				delete(model, key)
			} else {
				value := make([]byte, random.IntN(1<<random.IntN(14)))
				_, _ = source.Read(value)
				table.Put([]byte(key), value)
				model[key] = value
			}
			table.ReclaimRecords()
		}
	}
	for _, deletePercent := range []int{10, 50, 95, 20} {
		mutate(deletePercent)
		view, frozenModel, frozenHash := table.FreezeContent(), maps.Clone(model), table.GetHash()
		mutate(deletePercent)
		loaded := &Table{}
		reloadView(t, view, loaded)
		requireContent(t, loaded, frozenModel)
		requireContent(t, table, model)
		if loaded.GetHash() != frozenHash {
			t.Fatalf("loaded hash %x, expected %x", loaded.GetHash(), frozenHash)
		}
	}
}

func TestTableReleasesMemory(t *testing.T) {
	table := &Table{}
	const keyCount = 200_000
	for i := range keyCount {
		table.Put(fmt.Append(nil, i), make([]byte, 200))
	}
	peakByteCount := table.records.byteCount
	for i := range keyCount {
		table.Delete(fmt.Append(nil, i))
		table.ReclaimRecords()
	}
	if table.GetHash() != 0 || table.records.byteCount > peakByteCount/10 {
		t.Fatalf("empty table has hash %x and %d of %d bytes", table.GetHash(), table.records.byteCount, peakByteCount)
	}
}

func TestSetSeeksAndSurvivesDump(t *testing.T) {
	set := &Set{}
	for i := range uint64(5000) {
		set.Insert(Item{Key: i % 10 * 2, Rank: i})
	}
	view, frozenHash := set.FreezeContent(), set.GetHash()
	set.Delete(Item{Key: 4, Rank: 12})
	loaded := &Set{}
	reloadView(t, view, loaded)
	if loaded.GetHash() != frozenHash || set.GetHash() == frozenHash || loaded.GetCount() != 5000 {
		t.Fatalf("hashes: loaded %x, modified %x, frozen %x", loaded.GetHash(), set.GetHash(), frozenHash)
	}
	if item, _ := loaded.SeekKey(4, 3); item.Rank != 12 {
		t.Errorf("loaded set: rank %d, expected 12", item.Rank)
	}
	if item, _ := set.SeekKey(4, 3); item.Rank != 22 {
		t.Errorf("modified set: rank %d, expected 22", item.Rank)
	}
	if item, exists := set.SeekKey(5, 0); exists {
		t.Errorf("absent key 5 returned %v", item)
	}
}

func TestMultimapMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var multimap Multimap
	var set Set
	for step := range 200_000 {
		switch step % 10_000 {
		case 0:
			multimap.Reserve(step)
		case 5000:
			multimap.ReleaseUnused()
		}
		item := Item{Key: random.Uint64N(2000), Rank: random.Uint64N(3), Value: random.Uint64N(2) << 40}
		if random.IntN(3) == 0 {
			multimap.Insert(item)
			set.Insert(item)
		} else {
			multimap.Delete(item)
			set.Delete(item)
		}
		prefetchRegion(multimap.GetRegion(item.Key))
		rank := random.Uint64N(4)
		expected, expectedExists := set.SeekKey(item.Key, rank)
		if found, exists := multimap.SeekKey(item.Key, rank); exists != expectedExists ||
			(exists && found != expected) {
			t.Fatalf("key %d from rank %d: found %v (%t), expected %v (%t)", item.Key, rank, found, exists, expected,
				expectedExists)
		}
	}
	var rebuilt Multimap
	set.Scan(func(item Item) bool {
		rebuilt.Insert(item)
		return true
	})
	if rebuilt.GetHash() != multimap.GetHash() || set.GetHash() != multimap.GetHash() {
		t.Fatal("the hashes depend on the order of writes")
	}
}
