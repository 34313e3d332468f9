package memory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"
)

func listItems(root *setNode) []Item {
	return slices.Collect(func(yield func(Item) bool) { root.scanItems(yield) })
}

func countNodes(n *setNode) int {
	nodeCount := 1
	for index := 0; n.children != nil && index < n.count; index++ {
		nodeCount += countNodes(n.children[index])
	}
	return nodeCount
}

func requireEqualSeeks(t *testing.T, set *Set, model *btree.BTreeG[Item], pivot Item) {
	var expectedFirst, expectedLast Item
	var hasFirst, hasLast bool
	model.Ascend(pivot, func(item Item) bool {
		expectedFirst, hasFirst = item, true
		return false
	})
	model.Descend(pivot, func(item Item) bool {
		if item != pivot {
			expectedLast, hasLast = item, true
		}
		return !hasLast
	})
	if first, exists := set.Seek(pivot); first != expectedFirst || exists != hasFirst {
		t.Fatalf("Seek(%v) = %v, %v, expected %v, %v", pivot, first, exists, expectedFirst, hasFirst)
	}
	if last, exists := set.SeekBefore(pivot); last != expectedLast || exists != hasLast {
		t.Fatalf("SeekBefore(%v) = %v, %v, expected %v, %v", pivot, last, exists, expectedLast, hasLast)
	}
	if expected, _ := model.Max(); set.GetLast() != expected || set.GetCount() != model.Len() {
		t.Fatalf("the last of %d items is %v, expected %v of %d", set.GetCount(), set.GetLast(), expected, model.Len())
	}
}

func TestSetAndItsViewsMatchAnotherTree(t *testing.T) {
	for name, drawKey := range map[string]func(random *rand.Rand, step uint64) uint64{
		"random":     func(random *rand.Rand, _ uint64) uint64 { return random.Uint64N(10_000) },
		"equal keys": func(random *rand.Rand, _ uint64) uint64 { return random.Uint64N(50) },
		"ascending":  func(_ *rand.Rand, step uint64) uint64 { return step },
		"descending": func(_ *rand.Rand, step uint64) uint64 { return ^step },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var set Set
			random, model := rand.New(rand.NewPCG(1, 2)), btree.NewBTreeG(isLess)
			expectedViews := map[setView][]Item{}
			// The set twice grows to four levels and becomes empty.
			for step := range uint64(200_000) {
				item := Item{drawKey(random, step), random.Uint64N(30), random.Uint64N(30)}
				if isGrowing := step%100_000 < 45_000; isGrowing == (random.IntN(8) > 0) {
					set.Insert(item)
					model.Set(item)
				} else {
					if model.Len() > 0 && random.IntN(16) > 0 {
						item, _ = model.GetAt(random.IntN(model.Len()) * random.IntN(2))
					}
					set.Delete(item)
					model.Delete(item)
				}
				requireEqualSeeks(t, &set, model, item)
				if random.IntN(5000) == 0 {
					expectedViews[set.FreezeContent().(setView)] = model.Items()
				}
			}
			for view, expected := range expectedViews {
				if !slices.Equal(listItems(view.root), expected) {
					t.Fatalf("the view of %d items has changed", len(expected))
				}
			}
		})
	}
}

func TestSetReleasesSparseNodes(t *testing.T) {
	var set Set
	for key := range uint64(100_000) {
		set.Insert(Item{Key: key})
	}
	for key := range uint64(100_000) {
		if key%setNodeCapacity != 0 {
			set.Delete(Item{Key: key})
		}
	}
	if nodeCount := countNodes(set.root); nodeCount > set.GetCount()/5 {
		t.Fatalf("%d items occupy %d nodes", set.GetCount(), nodeCount)
	}
}
