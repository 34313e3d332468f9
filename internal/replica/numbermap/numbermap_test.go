package numbermap

import (
	"math/rand/v2"
	"testing"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tested Map[int]
	expected := map[uint64]*int{}
	for step := range 300_000 {
		// Multiples of 1024 share slots.
		key := random.Uint64N(40)*1024 + random.Uint64N(uint64(1+step/1000)) + random.Uint64N(2)<<52
		if random.IntN(5) < 3 {
			expected[key] = new(step)
			tested.Put(key, expected[key])
		} else {
			delete(expected, key)
			tested.Delete(key)
		}
		if other := key ^ 1024; tested.Get(key) != expected[key] || tested.Get(other) != expected[other] || tested.Len() != len(expected) {
			t.Fatalf("step %d: the map differs at key %d or %d, or in its length %d", step, key, other, tested.Len())
		}
	}
}
