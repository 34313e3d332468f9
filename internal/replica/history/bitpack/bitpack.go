// Package bitpack stores unsigned integers of 0 to 64 bits without padding, least significant bit first.
package bitpack

import "encoding/binary"

// Writer appends integers to a byte slice.
type Writer struct {
	data []byte
	// word holds the bitCount bits that are not in data yet.
	word     uint64
	bitCount uint
}

// NewWriter returns a Writer that appends to data.
func NewWriter(data []byte) Writer { return Writer{data: data} }

// WriteBits appends value, which must fit into width bits.
func (w *Writer) WriteBits(value uint64, width uint) {
	w.word |= value << (w.bitCount % 64)
	w.bitCount += width
	if w.bitCount >= 64 {
		w.data = binary.LittleEndian.AppendUint64(w.data, w.word)
		w.bitCount -= 64
		w.word = value >> (width - w.bitCount)
	}
}

// FinishBytes pads the last byte with zeros and returns the extended slice. The Writer must not be used again.
func (w *Writer) FinishBytes() []byte {
	return binary.LittleEndian.AppendUint64(w.data, w.word)[:len(w.data)+int(w.bitCount+7)/8]
}

// ReadBits returns the integer of width bits that starts at bitOffset in data.
func ReadBits(data []byte, bitOffset, width uint) uint64 {
	data = data[bitOffset/8:]
	if len(data) < 9 {
		var padded [9]byte
		copy(padded[:], data)
		data = padded[:]
	}
	shift := bitOffset % 8
	return (binary.LittleEndian.Uint64(data)>>shift | uint64(data[8])<<(64-shift)) & (1<<width - 1)
}
