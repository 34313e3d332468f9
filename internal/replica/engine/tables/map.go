package tables

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// byteTable has the methods of a memory.Table that do not depend on the type of its rows.
type byteTable struct{ rows memory.Table }

// GetCount returns the number of rows.
func (t *byteTable) GetCount() int { return t.rows.GetCount() }

// GetLiveByteCount returns the size of the rows.
func (t *byteTable) GetLiveByteCount() int { return t.rows.GetLiveByteCount() }

// ReclaimRecords invalidates the values that have been replaced or deleted.
func (t *byteTable) ReclaimRecords() { t.rows.ReclaimRecords() }

// GetHash implements memory.Container.
func (t *byteTable) GetHash() uint64 { return t.rows.GetHash() }

// FreezeContent implements memory.Container.
func (t *byteTable) FreezeContent() memory.View { return t.rows.FreezeContent() }

// Load implements memory.Container.
func (t *byteTable) Load(reader *bufio.Reader) error { return t.rows.Load(reader) }

// Map maps byte strings to messages. A message that has been read shares memory with the table until the next entry. The
// zero value is empty.
type Map[M wire.Message] struct {
	byteTable
	buffer []byte
}

// Read decodes the value of key into the zero message, and reports whether it exists.
func (t *Map[M]) Read(key []byte, message M) bool {
	encoded, exists := t.rows.Get(key)
	DecodeMessage(encoded, message)
	return exists
}

// ReadCopy is Read without shared memory.
func (t *Map[M]) ReadCopy(key []byte, message M) bool {
	encoded, exists := t.rows.Get(key)
	DecodeMessage(bytes.Clone(encoded), message)
	return exists
}

// Write stores message under key. A message with only zero fields is deleted instead.
func (t *Map[M]) Write(key []byte, message M) {
	t.buffer = wire.Append(t.buffer[:0], message)
	if len(t.buffer) > 0 {
		t.rows.Put(key, t.buffer)
	} else {
		t.rows.Delete(key)
	}
}

// Contains reports whether key has a value.
func (t *Map[M]) Contains(key []byte) bool {
	_, exists := t.rows.Get(key)
	return exists
}

// Delete removes key if it exists.
func (t *Map[M]) Delete(key []byte) { t.rows.Delete(key) }

// ListKeys returns sorted copies of the keys.
func (t *Map[M]) ListKeys() (keys [][]byte) {
	if t.GetCount() > 0 {
		t.rows.Scan(func(key, _ []byte) { keys = append(keys, bytes.Clone(key)) })
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// EncodeKey returns the key of a Map for number.
func EncodeKey(number uint64) []byte {
	return binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), number)
}

// NumberMap maps numbers to byte strings. The zero value is empty.
type NumberMap struct{ byteTable }

// Get returns the value of number, which is immutable and valid until the next entry.
func (t *NumberMap) Get(number uint64) (value []byte, exists bool) {
	return t.rows.Get(EncodeKey(number))
}

// Put stores a copy of value.
func (t *NumberMap) Put(number uint64, value []byte) { t.rows.Put(EncodeKey(number), value) }

// Delete removes number if it exists.
func (t *NumberMap) Delete(number uint64) { t.rows.Delete(EncodeKey(number)) }
