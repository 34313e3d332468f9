package reprise

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// SortByKey returns an iterator over the entries of m in ascending order of their keys. Programs range over it instead
// of m, whose order differs between replays.
//
// Like a loop over m, it yields each entry's current value, and omits entries that the loop has deleted. It also omits
// entries that the loop has added, and those whose key is NaN.
func SortByKey[M ~map[K]V, K cmp.Ordered, V any](m M) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if value, exists := m[key]; exists && !yield(key, value) {
				return
			}
		}
	}
}
