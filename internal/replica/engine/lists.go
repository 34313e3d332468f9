package engine

import (
	"math"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// truncateSlice empties a slice for reuse without keeping its elements reachable.
func truncateSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// insertSorted inserts added before the first element of a sorted list that is greater.
func insertSorted[T any](elements []*T, added *T, isGreater func(*T) bool) []*T {
	if len(elements) == 0 || !isGreater(elements[len(elements)-1]) {
		return append(elements, added)
	}
	index := sort.Search(len(elements), func(i int) bool { return isGreater(elements[i]) })
	return slices.Insert(elements, index, added)
}

// deleteElement moves the shorter side, so that emptying a list from either end takes linear time.
func deleteElement[T any](elements []*T, index int) []*T {
	if index >= len(elements)/2 {
		return slices.Delete(elements, index, index+1)
	}
	copy(elements[1:], elements[:index])
	return elements[1:]
}

// hasKey reports whether set has an item with the given Key.
func hasKey(set *memory.Set, key uint64) bool {
	if set.GetCount() == 0 {
		return false
	}
	_, exists := set.SeekKey(key, 0)
	return exists
}

func containsItem(set *memory.Set, item memory.Item) bool {
	found, exists := set.Seek(item)
	return exists && found == item
}

// getFirstRank returns the lowest Rank among the items of set with the given Key, or math.MaxUint64.
func getFirstRank(set *memory.Set, key uint64) uint64 {
	if set.GetCount() > 0 {
		if first, exists := set.SeekKey(key, 0); exists {
			return first.Rank
		}
	}
	return math.MaxUint64
}
