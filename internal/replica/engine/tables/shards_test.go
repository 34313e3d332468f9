package tables

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShardIndexMatchesSet(t *testing.T) {
	index := ShardIndex{isLoading: true}
	random, model := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for step := range 100_000 {
		number := random.Uint64N(200) << random.IntN(57)
		if step%7 == 0 {
			number = math.MaxUint64 - random.Uint64N(3)
		}
		index.Toggle(5, number)
		if step == 5000 {
			index.finishLoading()
		}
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

// slidingToggles replaces random numbers by ascending ones, as the standard profile does.
type slidingToggles struct {
	index      ShardIndex
	random     *rand.Rand
	present    []shardNumber
	shardCount int
	lastNumber uint64
}

func newSlidingToggles(shardCount, numberCount int) *slidingToggles {
	s := &slidingToggles{random: rand.New(rand.NewPCG(1, 2)), shardCount: shardCount}
	for range numberCount {
		s.present = append(s.present, s.insertNumber())
	}
	return s
}

func (s *slidingToggles) insertNumber() shardNumber {
	s.lastNumber += 1 + s.random.Uint64N(7)
	inserted := shardNumber{s.random.IntN(s.shardCount), s.lastNumber}
	s.index.Toggle(inserted.shard, inserted.number)
	return inserted
}

func (s *slidingToggles) replaceNumber() {
	replaced := &s.present[s.random.IntN(len(s.present))]
	s.index.Toggle(replaced.shard, replaced.number)
	*replaced = s.insertNumber()
}

func TestShardIndexFollowsAscendingNumbers(t *testing.T) {
	const shardCount = 40
	for _, numberCount := range []int{1, 100, 10_000} {
		toggles := newSlidingToggles(shardCount, numberCount)
		for step := range 50_000 {
			toggles.replaceNumber()
			if step%499 != 0 {
				continue
			}
			var expected []uint64
			for _, present := range toggles.present {
				if present.shard == step%shardCount {
					expected = append(expected, present.number)
				}
			}
			slices.Sort(expected)
			if !slices.Equal(toggles.index.ListNumbers(step%shardCount), expected) {
				t.Fatalf("%d numbers, step %d: the index differs from the %d expected numbers", numberCount, step, len(expected))
			}
		}
	}
}

func BenchmarkShardIndex(b *testing.B) {
	toggles := newSlidingToggles(2048, 1_500_000)
	for b.Loop() {
		toggles.replaceNumber()
	}
	byteCount := 0
	for _, list := range toggles.index.lists {
		byteCount += cap(list.sorted) + 8*cap(list.changes)
	}
	b.ReportMetric(float64(byteCount)/float64(len(toggles.present)), "B/number")
}
