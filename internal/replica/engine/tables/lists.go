package tables

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// TruncateSlice empties a slice for reuse without keeping its elements reachable.
func TruncateSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// InsertSorted inserts added before the first element of a sorted list that is greater.
func InsertSorted[T any](elements []*T, added *T, isGreater func(*T) bool) []*T {
	if len(elements) == 0 || !isGreater(elements[len(elements)-1]) {
		return append(elements, added)
	}
	index := sort.Search(len(elements), func(i int) bool { return isGreater(elements[i]) })
	return slices.Insert(elements, index, added)
}

// DeleteElement moves the shorter side, so that emptying a list from either end takes linear time.
func DeleteElement[T any](elements []*T, index int) []*T {
	if index >= len(elements)/2 {
		return slices.Delete(elements, index, index+1)
	}
	copy(elements[1:], elements[:index])
	return elements[1:]
}

// GetFirstElements keeps the cost of prefetching a long transaction constant.
func GetFirstElements[T any](elements []T) []T { return elements[:min(len(elements), 4)] }

// ClearValue zeroes and returns value, which may be nil.
func ClearValue[T any](value *T) *T {
	if value != nil {
		var zero T
		*value = zero
	}
	return value
}

// HashNumbers has 63 bits, so that adding 1 cannot overflow.
func HashNumbers(first, second uint64) uint64 {
	var buffer [8]byte
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(buffer[:0], first), second) >> 1
}
