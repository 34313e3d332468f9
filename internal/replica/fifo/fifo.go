// Package fifo provides an unbounded first-in, first-out queue.
package fifo

// Queue is a ring buffer that grows as needed. The zero value is empty.
type Queue[T any] struct {
	elements     []T
	head, length int
}

// maxIdleCapacity bounds the memory that an empty queue keeps after a burst.
const maxIdleCapacity = 4096

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return q.length }

// Push appends element.
func (q *Queue[T]) Push(element T) {
	if q.length == len(q.elements) {
		grown := make([]T, max(8, 2*q.length))
		copied := copy(grown, q.elements[q.head:])
		copy(grown[copied:], q.elements[:q.head])
		q.elements, q.head = grown, 0
	}
	q.elements[(q.head+q.length)&(len(q.elements)-1)] = element
	q.length++
}

// Peek returns the oldest element. The queue must not be empty.
func (q *Queue[T]) Peek() T { return q.elements[q.head] }

// GetElement returns the element that position others precede. position must be below Len.
func (q *Queue[T]) GetElement(position int) T {
	return q.elements[(q.head+position)&(len(q.elements)-1)]
}

// Pop removes and returns the oldest element. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	element := q.elements[q.head]
	clear(q.elements[q.head : q.head+1])
	q.head = (q.head + 1) & (len(q.elements) - 1)
	q.length--
	if q.length == 0 && len(q.elements) > maxIdleCapacity {
		*q = Queue[T]{}
	}
	return element
}
