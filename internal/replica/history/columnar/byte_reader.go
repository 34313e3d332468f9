package columnar

import "encoding/binary"

// byteReader consumes a slice. A read that fails returns the zero value and sets hasFailed.
type byteReader struct {
	remaining []byte
	hasFailed bool
}

func (r *byteReader) readVarint() uint64 {
	value, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.hasFailed = true
		return 0
	}
	r.remaining = r.remaining[length:]
	return value
}

// readCount reads a varint that must not exceed maxCount.
func (r *byteReader) readCount(maxCount int) int {
	count := r.readVarint()
	if count > uint64(maxCount) {
		r.hasFailed = true
		return 0
	}
	return int(count)
}

func (r *byteReader) readBytes(length int) []byte {
	if length > len(r.remaining) {
		r.hasFailed = true
		return nil
	}
	data := r.remaining[:length]
	r.remaining = r.remaining[length:]
	return data
}
