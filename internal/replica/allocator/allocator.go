// Package allocator carves short-lived values out of larger allocations. Nothing is reused, so the garbage collector
// stays in charge: a value keeps its whole block alive.
package allocator

const (
	valueBlockLength = 32
	byteBlockLength  = 16 << 10
	// maxSharedBytes is the largest buffer that shares a block.
	maxSharedBytes = byteBlockLength / 8
)

// Values allocates values of one type. The zero value is ready for use.
type Values[T any] struct{ free []T }

// New returns a zero value.
func (a *Values[T]) New() *T {
	if len(a.free) == 0 {
		a.free = make([]T, valueBlockLength)
	}
	value := &a.free[0]
	a.free = a.free[1:]
	return value
}

// Bytes allocates buffers. The zero value is ready for use.
type Bytes struct{ free []byte }

// New returns an empty buffer with the given capacity.
func (a *Bytes) New(capacity int) []byte {
	if capacity > maxSharedBytes {
		return make([]byte, 0, capacity)
	}
	if capacity > len(a.free) {
		a.free = make([]byte, byteBlockLength)
	}
	buffer := a.free[:0:capacity]
	a.free = a.free[capacity:]
	return buffer
}

// Clone returns a copy of source.
func (a *Bytes) Clone(source []byte) []byte { return append(a.New(len(source)), source...) }
