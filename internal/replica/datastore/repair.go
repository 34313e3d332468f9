package datastore

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// hashOffsetAddress is that of an item whose hash is its value, 8 bytes in little-endian order. Only data in which the
// release of format version 3 has lost a map value has it. No keyspace address begins with its first byte.
const hashOffsetAddress = "\xff\xffhash_offset"

var hashOffsetAddressHash = xxh3.HashString(hashOffsetAddress)

// SetHash changes the result of GetHash, also for a store that is loaded from a later checkpoint. It changes no value.
func (s *Store) SetHash(hash uint64) {
	address := []byte(hashOffsetAddress)
	var encoded []byte
	if offset := HashItem(address, s.View(address)) + hash - s.hash; offset != 0 {
		encoded = binary.LittleEndian.AppendUint64(nil, offset)
	}
	s.Put(address, encoded)
	s.hasHashOffset = encoded != nil
}

// ResetHash undoes all calls of SetHash. Without any, it does not read the database.
func (s *Store) ResetHash() {
	if s.hasHashOffset {
		s.Put([]byte(hashOffsetAddress), nil)
		s.hasHashOffset = false
	}
}

// HashItem returns the amount that an item adds to GetHash.
func HashItem(address, value []byte) uint64 { return hashItem(xxh3.Hash(address), value) }

// ListLoadedItems returns copies of the checkpoint's items for which isSelected is true. It blocks while it reads all
// data, and must precede the first write.
func (s *Store) ListLoadedItems(isSelected func(address, value []byte) bool) (items []Item, err error) {
	err = s.database.Scan(nil, nil, func(key, value []byte) bool {
		if address := key[keyPrefixBytes:]; isSelected(address, value) {
			items = append(items, Item{bytes.Clone(address), bytes.Clone(value)})
		}
		return true
	})
	return items, err
}

// RunWithoutLoop lets change use Put off the loop, before the store is used on it. It blocks while it writes the
// batches that change has filled.
func (s *Store) RunWithoutLoop(change func() error) error {
	loop := s.config.Loop
	s.config.Loop = nil
	defer func() { s.config.Loop = loop }()
	if err := change(); err != nil {
		return err
	}
	return s.writeSealedBatches()
}
