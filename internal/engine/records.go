package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/wire"
)

// encode returns the encoding of message in a buffer that the next call overwrites.
func (s *State) encode(message wire.Message) []byte {
	s.encodeBuffer = wire.Append(s.encodeBuffer[:0], message)
	return s.encodeBuffer
}

// decode fills message from bytes that Apply wrote. The message shares memory with encoded.
func decode(encoded []byte, message wire.Message) {
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		panic(fmt.Sprintf("engine: the stored %T of %d bytes does not decode: %v", message, len(encoded), err))
	}
}

// loadRecord decodes the value of key into message and reports whether it exists.
func loadRecord(table *memory.Table, key []byte, message wire.Message) bool {
	encoded, exists := table.Get(key)
	decode(encoded, message)
	return exists
}

// storeRecord writes message under key. A message with only zero fields is deleted instead.
func (s *State) storeRecord(table *memory.Table, key []byte, message wire.Message) {
	if encoded := s.encode(message); len(encoded) > 0 {
		table.Put(key, encoded)
	} else {
		table.Delete(key)
	}
}

type numberKey [binary.MaxVarintLen64]byte

func (k *numberKey) encode(number uint64) []byte { return k[:binary.PutUvarint(k[:], number)] }

// recordHeader is embedded in each record of a numberedTable.
type recordHeader struct {
	// Number is the record's key.
	Number uint64
	// stored is set if the table has a version of the record.
	stored, modified, deleted bool
}

func (h *recordHeader) getHeader() *recordHeader { return h }

type numberedRecord[T any] interface {
	*T
	wire.Message
	getHeader() *recordHeader
}

// numberedTable is a table of records with numeric keys. During an entry each record is decoded once,
// modified in place and encoded once. Decoded records share memory with the table and the entry, and
// are valid until the next entry starts.
type numberedTable[T any, P numberedRecord[T]] struct {
	table  memory.Table
	cached map[uint64]P
	// records[:usedCount] are the cached records in order of first use. The others are spare.
	records   []P
	usedCount int
}

// maxSpareRecords bounds the memory that one very large entry leaves behind.
const maxSpareRecords = 4096

// create adds a record under a number that is not in use.
func (t *numberedTable[T, P]) create(number uint64) P {
	if t.usedCount == len(t.records) {
		t.records = append(t.records, new(T))
	}
	if t.cached == nil {
		t.cached = map[uint64]P{}
	}
	record := t.records[t.usedCount]
	t.usedCount++
	*record.getHeader() = recordHeader{Number: number, modified: true}
	t.cached[number] = record
	return record
}

// find returns the record for reading, or nil.
func (t *numberedTable[T, P]) find(number uint64) P {
	if record, isCached := t.cached[number]; isCached {
		if record.getHeader().deleted {
			return nil
		}
		return record
	}
	var key numberKey
	encoded, exists := t.table.Get(key.encode(number))
	if !exists {
		return nil
	}
	record := t.create(number)
	*record.getHeader() = recordHeader{Number: number, stored: true}
	decode(encoded, record)
	return record
}

// modify returns the record for writing, or nil.
func (t *numberedTable[T, P]) modify(number uint64) P {
	record := t.find(number)
	if record != nil {
		record.getHeader().modified = true
	}
	return record
}

// writeBack stores the changes of the current entry.
func (t *numberedTable[T, P]) writeBack(s *State) {
	var key numberKey
	for _, record := range t.records[:t.usedCount] {
		switch header := record.getHeader(); {
		case header.deleted && header.stored:
			t.table.Delete(key.encode(header.Number))
		case header.modified && !header.deleted:
			t.table.Put(key.encode(header.Number), s.encode(record))
		}
	}
}

// dropCache invalidates every decoded record.
func (t *numberedTable[T, P]) dropCache() {
	if t.usedCount > maxSpareRecords {
		t.records, t.cached, t.usedCount = nil, nil, 0
		return
	}
	var zero T
	for _, record := range t.records[:t.usedCount] {
		*record = zero
	}
	clear(t.cached)
	t.usedCount = 0
}
