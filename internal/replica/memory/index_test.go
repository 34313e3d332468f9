package memory

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
)

func requireDamagePanic(t *testing.T, use func()) {
	t.Helper()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
			t.Fatalf("the panic has the error %v, expected ErrDamagedMemory", err)
		}
	}()
	use()
}

func TestIndexMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[[2]uint64]bool{}
	var index Index
	for operation := range 1_000_000 {
		pair := [2]uint64{random.Uint64N(40_000), random.Uint64N(3) << 53}
		_, exists := index.Find(pair[0], func(value uint64) bool { return value == pair[1] })
		if exists != expected[pair] || index.GetCount() != len(expected) {
			t.Fatalf("%v has exists=%t among %d pairs, expected %d pairs", pair, exists, index.GetCount(),
				len(expected))
		}
		// The second half only deletes, so that the segments shrink.
		if exists {
			index.Delete(pair[0], pair[1])
			delete(expected, pair)
		} else if operation < 500_000 {
			index.Insert(pair[0], pair[1])
			expected[pair] = true
		}
	}
}

func TestEveryFlippedBitOfAnIndexEntryIsDetected(t *testing.T) {
	for bit := range 128 {
		var index Index
		index.Insert(7, 0)
		segment, position := index.findPair(7, 0)
		segment.entries[position][bit/64] ^= 1 << (bit % 64)
		requireDamagePanic(t, func() { index.Find(7, nil) })
	}
}

func TestPointerMapMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint64]*int{}
	var pointers PointerMap[int]
	for operation := range 400_000 {
		key := random.Uint64N(20_000)
		prefetchRegion(pointers.GetRegion(key))
		if pointers.Get(key) != expected[key] || pointers.GetCount() != len(expected) {
			t.Fatalf("key %d has %p, expected %p", key, pointers.Get(key), expected[key])
		}
		if expected[key] != nil {
			pointers.Delete(key)
			delete(expected, key)
		} else if operation < 200_000 {
			expected[key] = new(int)
			pointers.Insert(key, expected[key])
		}
	}
}

func prefetchRegion(region Region) {
	var queue PrefetchQueue
	queue.Add(region)
	queue.Flush()
}

func TestPointerMapSweepRotates(t *testing.T) {
	var pointers PointerMap[int]
	for key := range 100 {
		pointers.Insert(uint64(key), &key)
	}
	visited := map[int]bool{}
	for range 10 {
		for _, value := range pointers.Sweep(nil, 10) {
			visited[*value] = true
		}
	}
	if sweptCount := len(pointers.Sweep(nil, 1000)); len(visited) != 100 || sweptCount != 100 {
		t.Errorf("ten sweeps returned %d values and a full one %d, expected 100", len(visited), sweptCount)
	}
}
