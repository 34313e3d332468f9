package tables

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShardIndexMatchesSet(t *testing.T) {
	var index ShardIndex
	random, model := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for step := range 100_000 {
		number := random.Uint64N(200) << random.IntN(57)
		if step%7 == 0 {
			number = math.MaxUint64 - random.Uint64N(3)
		}
		index.Toggle(5, number)
		if model[number] {
			delete(model, number)
		} else {
			model[number] = true
		}
		if (step < 100 || step%997 == 0) && !slices.Equal(index.ListNumbers(5), slices.Sorted(maps.Keys(model))) {
			t.Fatalf("step %d: the index differs from the %d expected numbers", step, len(model))
		}
	}
}
