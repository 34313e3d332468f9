package version2

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// encodeMessage returns the encoding of message in a buffer that the next call overwrites.
func (s *State) encodeMessage(message wire.Message) []byte {
	s.encodeBuffer = wire.Append(s.encodeBuffer[:0], message)
	return s.encodeBuffer
}

// decodeMessage fills message from bytes that Apply wrote. The message shares memory with encoded.
func decodeMessage(encoded []byte, message wire.Message) {
	requireDecoded(message.UnmarshalVTUnsafe(encoded))
}

func requireDecoded(err error) {
	if err != nil {
		panic(fmt.Sprintf("version2: a stored record does not decode: %v", err))
	}
}

func requireWellFormed(isWellFormed bool) {
	if !isWellFormed {
		requireDecoded(errors.New("a field is malformed"))
	}
}

// loadRecord decodes the value of key into message and reports whether it exists.
func loadRecord(table *memory.Table, key []byte, message wire.Message) bool {
	encoded, exists := table.Get(key)
	decodeMessage(encoded, message)
	return exists
}

// storeRecord writes message under key. A message with only zero fields is deleted instead.
func (s *State) storeRecord(table *memory.Table, key []byte, message wire.Message) {
	if encoded := s.encodeMessage(message); len(encoded) > 0 {
		table.Put(key, encoded)
	} else {
		table.Delete(key)
	}
}

type numberKey [binary.MaxVarintLen64]byte

func (k *numberKey) encodeKey(number uint64) []byte { return k[:binary.PutUvarint(k[:], number)] }

func decodeNumberKey(key []byte) uint64 {
	number, _ := binary.Uvarint(key)
	return number
}
