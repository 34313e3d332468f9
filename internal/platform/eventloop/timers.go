package eventloop

import (
	"container/heap"
	"time"
)

type timer struct {
	deadline time.Duration
	// sequence orders timers with equal deadlines.
	sequence uint64
	callback func()
}

// timerHeap holds the earliest timer at index 0. Its add and removeFirst avoid heap.Push and heap.Pop,
// which allocate to box each timer.
type timerHeap []timer

func (h *timerHeap) addTimer(added timer) {
	*h = append(*h, added)
	heap.Fix(h, len(*h)-1)
}

func (h *timerHeap) removeFirst() timer {
	first, lastIndex := (*h)[0], len(*h)-1
	(*h)[0] = (*h)[lastIndex]
	(*h)[lastIndex] = timer{}
	*h = (*h)[:lastIndex]
	heap.Fix(h, 0)
	return first
}

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h timerHeap) Less(i, j int) bool {
	return h[i].deadline < h[j].deadline || (h[i].deadline == h[j].deadline && h[i].sequence < h[j].sequence)
}
func (h *timerHeap) Push(added any) { *h = append(*h, added.(timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
