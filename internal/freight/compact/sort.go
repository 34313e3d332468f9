package compact

import (
	"cmp"
	"slices"
)

const (
	digitBits  = 11
	digitCount = 1 << digitBits
)

// SortByKey sorts elements by ascending key. On tens of millions of times, its radix sort needs a fraction of the time
// of a comparison sort, and temporary memory for a copy of elements.
func SortByKey[T any](elements []T, getKey func(*T) int64) {
	if len(elements) < digitCount {
		// The copies escape through getKey, so they are allocated once.
		var first, second T
		slices.SortFunc(elements, func(a, b T) int {
			first, second = a, b
			return cmp.Compare(getKey(&first), getKey(&second))
		})
		return
	}
	var differingBits uint64
	firstKey := getKey(&elements[0])
	for index := range elements {
		differingBits |= uint64(getKey(&elements[index]) ^ firstKey)
	}
	source, target := elements, make([]T, len(elements))
	for shift := 0; shift < 64; shift += digitBits {
		if differingBits>>shift%digitCount != 0 {
			sortByDigit(source, target, shift, getKey)
			source, target = target, source
		}
	}
	copy(elements, source)
}

func sortByDigit[T any](source, target []T, shift int, getKey func(*T) int64) {
	// Inverting the sign bit orders negative keys first.
	getDigit := func(element *T) uint64 { return (uint64(getKey(element)) ^ 1<<63) >> shift % digitCount }
	var offsets [digitCount]int
	for index := range source {
		offsets[getDigit(&source[index])]++
	}
	offset := 0
	for digit, count := range offsets {
		offsets[digit], offset = offset, offset+count
	}
	for index := range source {
		digit := getDigit(&source[index])
		target[offsets[digit]] = source[index]
		offsets[digit]++
	}
}
