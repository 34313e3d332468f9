package memory

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLongListsOfMultimapMatchSet(t *testing.T) {
	const keyCount, rankCount, phaseLength = 2, 4 * maxBlockLength, 50_000
	random := rand.New(rand.NewPCG(1, 2))
	drawItem := func() Item { return Item{random.Uint64N(keyCount), random.Uint64N(rankCount), random.Uint64N(2)} }
	var multimap Multimap
	var set Set
	compareSeeks := func(seek, seekExpected func(Item) (Item, bool)) {
		pivot := drawItem()
		found, exists := seek(pivot)
		expected, expectedExists := seekExpected(pivot)
		if exists != (expectedExists && expected.Key == pivot.Key) || (exists && found != expected) {
			t.Fatalf("the pivot %v leads to %v (%t), expected %v (%t)", pivot, found, exists, expected, expectedExists)
		}
	}
	for _, insertPercent := range []int{80, 0, 50, 2} {
		for range phaseLength {
			if item := drawItem(); random.IntN(100) < insertPercent {
				multimap.Insert(item)
				set.Insert(item)
			} else {
				multimap.Delete(item)
				set.Delete(item)
			}
			compareSeeks(multimap.Seek, set.Seek)
			compareSeeks(multimap.SeekBefore, set.SeekBefore)
		}
		expectedTails := slices.DeleteFunc(slices.Collect(set.Scan), func(item Item) bool {
			least, _ := set.SeekKey(item.Key, 0)
			return item == least
		})
		if !slices.Equal(slices.Collect(multimap.ScanTails), expectedTails) || multimap.GetHash() != set.GetHash() {
			t.Fatalf("the %d items of the multimap differ from the %d of the set", multimap.GetCount(), set.GetCount())
		}
	}
}
