package payload

import (
	"encoding/binary"
	"strings"
	"unicode/utf8"
)

const (
	minArenaChunkBytes = 64
	// maxArenaChunkBytes bounds the memory that one retained string keeps alive.
	maxArenaChunkBytes = 1024
	// maxArenaStringBytes is the size above which a string gets its own allocation.
	maxArenaStringBytes = maxArenaChunkBytes / 4
)

// StringArena lets short strings share allocations. It never reuses memory, so its strings stay valid. The zero
// value is ready for use, and must not be copied afterwards.
type StringArena struct {
	chunk strings.Builder
}

// CopyBytes returns string(data).
func (a *StringArena) CopyBytes(data []byte) string {
	if len(data) > maxArenaStringBytes {
		return string(data)
	}
	offset := a.reserveBytes(len(data))
	a.chunk.Write(data)
	return a.chunk.String()[offset:]
}

// CopyString returns strings.Clone(text).
func (a *StringArena) CopyString(text string) string { return a.CopyBytes([]byte(text)) }

// reserveBytes ensures free capacity for byteCount bytes, and returns its offset in the chunk.
func (a *StringArena) reserveBytes(byteCount int) int {
	if capacity := a.chunk.Cap(); byteCount > capacity-a.chunk.Len() {
		a.chunk.Reset()
		a.chunk.Grow(max(byteCount, minArenaChunkBytes, min(2*capacity, maxArenaChunkBytes)))
	}
	return a.chunk.Len()
}

// IsValidText returns utf8.ValidString(text).
func IsValidText(text string) bool { return isValidUTF8([]byte(text)) }

// isValidUTF8 returns utf8.Valid(data). Typical keys and IDs take two overlapping loads instead of a loop.
func isValidUTF8(data []byte) bool {
	const highBits = 0x8080808080808080
	bits := uint64(highBits)
	switch {
	case len(data) > 16:
	case len(data) >= 8:
		bits = binary.LittleEndian.Uint64(data) | binary.LittleEndian.Uint64(data[len(data)-8:])
	case len(data) >= 4:
		bits = uint64(binary.LittleEndian.Uint32(data) | binary.LittleEndian.Uint32(data[len(data)-4:]))
	}
	return bits&highBits == 0 || utf8.Valid(data)
}
