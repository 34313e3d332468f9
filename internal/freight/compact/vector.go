// Package compact holds tens of millions of small records in memory that the garbage collector does
// not have to scan.
package compact

const vectorPageLength = 1 << 12

// Vector is an append-only list that grows in pages, so growth copies nothing and pointers to
// elements stay valid. The zero value is empty. A copy of a Vector is a snapshot of its length: it can
// be read while elements are appended to the original.
type Vector[T any] struct {
	pages  []*[vectorPageLength]T
	length int
}

// Append adds value and returns its index.
func (v *Vector[T]) Append(value T) int {
	if v.length%vectorPageLength == 0 {
		v.pages = append(v.pages, new([vectorPageLength]T))
	}
	*v.Get(v.length) = value
	v.length++
	return v.length - 1
}

// Get returns the element at index, which must be below Len.
func (v *Vector[T]) Get(index int) *T {
	return &v.pages[uint(index)/vectorPageLength][uint(index)%vectorPageLength]
}

// Len returns the number of elements.
func (v *Vector[T]) Len() int { return v.length }
