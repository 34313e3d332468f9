package memory

import "slices"

// maxBlockLength bounds the elements of a rankList that an insertion or a deletion moves.
const maxBlockLength = 256

const minBlockCapacity = 4

// rankedValue is an Item without its key.
type rankedValue struct{ rank, value uint64 }

func (v rankedValue) precedes(other rankedValue) bool {
	return v.rank < other.rank || (v.rank == other.rank && v.value < other.value)
}

// rankList is the ordered set of the items of one key. It is cheapest as a queue that grows at its end.
type rankList struct {
	key uint64
	// blocks has the elements in order. No block is empty.
	blocks       [][]rankedValue
	blockStorage [1][]rankedValue
}

func newRankList(key uint64) *rankList {
	l := &rankList{key: key}
	l.blocks = l.blockStorage[:0]
	return l
}

// findPosition returns the position of the first element that does not precede pivot, or (len(l.blocks), 0).
func (l *rankList) findPosition(pivot rankedValue) (blockIndex, index int) {
	for end := len(l.blocks); blockIndex < end; {
		middle := (blockIndex + end) / 2
		block := l.blocks[middle]
		PrefetchSlice(block)
		if block[len(block)-1].precedes(pivot) {
			blockIndex = middle + 1
		} else {
			end = middle
		}
	}
	for blockIndex < len(l.blocks) && l.blocks[blockIndex][index].precedes(pivot) {
		index++
	}
	return blockIndex, index
}

// insertElement reports whether added was absent.
func (l *rankList) insertElement(added rankedValue) bool {
	blockIndex, index := l.findPosition(added)
	switch {
	case len(l.blocks) == 0:
		l.blocks = append(l.blocks, make([]rankedValue, 0, minBlockCapacity))
	case blockIndex == len(l.blocks):
		blockIndex, index = blockIndex-1, len(l.blocks[blockIndex-1])
	case l.blocks[blockIndex][index] == added:
		return false
	}
	block := slices.Insert(l.blocks[blockIndex], index, added)
	if half := len(block) / 2; len(block) > maxBlockLength {
		l.blocks = slices.Insert(l.blocks, blockIndex+1, slices.Clone(block[half:]))
		block = slices.Clone(block[:half])
	}
	l.blocks[blockIndex] = block
	return true
}

// deleteElement reports whether removed was present.
func (l *rankList) deleteElement(removed rankedValue) bool {
	blockIndex, index := l.findPosition(removed)
	if blockIndex == len(l.blocks) || l.blocks[blockIndex][index] != removed {
		return false
	}
	if block := l.blocks[blockIndex]; len(block) > 1 {
		l.blocks[blockIndex] = deleteFromQueue(block, index)
	} else {
		l.blocks = deleteFromQueue(l.blocks, blockIndex)
	}
	return true
}

// deleteFromQueue moves the elements before index, which are usually none.
func deleteFromQueue[T any](elements []T, index int) []T {
	copy(elements[1:], elements[:index])
	clear(elements[:1])
	return elements[1:]
}

// seekElement returns the first element that does not precede pivot.
func (l *rankList) seekElement(pivot rankedValue) (first rankedValue, exists bool) {
	blockIndex, index := l.findPosition(pivot)
	if blockIndex == len(l.blocks) {
		return first, false
	}
	return l.blocks[blockIndex][index], true
}

// seekBefore returns the last element that precedes pivot.
func (l *rankList) seekBefore(pivot rankedValue) (last rankedValue, exists bool) {
	blockIndex, index := l.findPosition(pivot)
	if index == 0 && blockIndex > 0 {
		blockIndex, index = blockIndex-1, len(l.blocks[blockIndex-1])
	}
	if index == 0 {
		return last, false
	}
	return l.blocks[blockIndex][index-1], true
}
