package flatmap

import (
	"math/rand/v2"
	"testing"
)

func TestMapAgreesWithGoMapWhileItGrowsAndShrinks(t *testing.T) {
	const keyCount = 8 * minSlotCount
	var actual Map[uint64, int]
	expected, random := map[uint64]*int{}, rand.New(rand.NewPCG(1, 1))
	for _, putPercent := range []int{90, 50, 0} {
		for range 20 * keyCount {
			key := random.Uint64N(keyCount)
			hash := HashNumber(key / 4) // Four keys collide.
			found, previous := actual.Get(hash, key), expected[key]
			var replaced *int
			if random.IntN(100) < putPercent {
				expected[key] = new(int)
				replaced = actual.Put(hash, key, expected[key])
			} else {
				delete(expected, key)
				replaced = actual.Delete(hash, key)
			}
			if found != previous || replaced != previous || actual.Len() != len(expected) {
				t.Fatalf("key %d has the values %p and %p among %d keys, expected %p among %d",
					key, found, replaced, actual.Len(), previous, len(expected))
			}
		}
	}
	if len(actual.slots) != minSlotCount {
		t.Errorf("%d keys have %d slots, expected %d", actual.Len(), len(actual.slots), minSlotCount)
	}
}
