package engine

import (
	"bytes"
	"slices"
)

const (
	// A valueLists forgets all values at this limit.
	maxValueListsBytes = 32 << 20
	// listedValueOverheadBytes estimates the memory of an element, apart from the value.
	listedValueOverheadBytes = 64
)

// valueLists maps a hash to distinct map values. Its zero value is empty.
type valueLists struct {
	byHash    map[uint64][][]byte
	byteCount int
}

// addValue copies value. A list keeps its first value, and the latest ones up to a total of maxCount.
func (v *valueLists) addValue(hash uint64, value []byte, maxCount int) {
	if v.byHash == nil || v.byteCount > maxValueListsBytes {
		*v = valueLists{byHash: map[uint64][][]byte{}}
	}
	list := v.byHash[hash]
	if slices.ContainsFunc(list, func(other []byte) bool { return bytes.Equal(other, value) }) {
		return
	}
	if len(list) == maxCount {
		v.byteCount -= len(list[1]) + listedValueOverheadBytes
		list = slices.Delete(list, 1, 2)
	}
	v.byHash[hash] = append(list, bytes.Clone(value))
	v.byteCount += len(value) + listedValueOverheadBytes
}
