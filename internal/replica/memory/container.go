package memory

import (
	"bufio"
	"errors"
	"fmt"
)

// ErrMalformed is matched by errors for a dump that cannot be parsed.
var ErrMalformed = errors.New("malformed dump")

// Container is a Table, a CellTable or a Set. It is not safe for concurrent use.
type Container interface {
	GetHash() uint64
	// FreezeContent returns a view of the present content, which later writes do not change.
	FreezeContent() View
	// Load fills an empty container from the output of View.Dump.
	Load(reader *bufio.Reader) error
}

// View is the frozen content of a Container.
type View interface {
	// Dump writes the content. It may run on another goroutine, concurrently with writes to the container.
	Dump(writer *bufio.Writer) error
	// Release must be called on the container's goroutine after Dump has returned.
	Release()
}

// readUvarint is binary.ReadUvarint, except that an overflow matches ErrMalformed.
func readUvarint(reader *bufio.Reader) (value uint64, err error) {
	for shift := 0; shift < 64; shift += 7 {
		next, err := reader.ReadByte()
		if err != nil {
			return 0, err
		}
		value |= uint64(next&0x7f) << shift
		if next < 0x80 && (shift < 63 || next <= 1) {
			return value, nil
		}
	}
	return 0, fmt.Errorf("%w: a varint overflows 64 bits", ErrMalformed)
}
