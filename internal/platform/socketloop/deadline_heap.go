package socketloop

import "time"

// deadlineHeap implements heap.Interface.
type deadlineHeap []*Task

func (h deadlineHeap) getEarliest() time.Duration {
	if len(h) == 0 {
		return noDeadline
	}
	return h[0].deadline
}

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(value any) {
	task := value.(*Task)
	task.heapIndex, *h = len(*h), append(*h, task)
}

func (h *deadlineHeap) Pop() any {
	lastIndex := len(*h) - 1
	task := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return task
}
