package memory

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// checksumBytes of a record's hash follow it in its slot. They are in no dump and in no table's hash, which is
// incremental and therefore does not see a record change in place.
const checksumBytes = 4

// parseRecord splits the record at the start of slot. It panics with platform.ErrDamagedMemory unless the record
// matches its checksum.
func parseRecord(slot []byte) (record, key, value []byte, hash uint64) {
	record, key, value, hash = tryParseRecord(slot)
	if record == nil {
		panic(newDamageError(slot))
	}
	return record, key, value, hash
}

// tryParseRecord returns a nil record if it is damaged.
func tryParseRecord(slot []byte) (record, key, value []byte, hash uint64) {
	keyLength, first := binary.Uvarint(slot)
	valueLength, second := binary.Uvarint(slot[max(first, 0):])
	keyStart := first + second
	valueStart := keyStart + int(keyLength)
	end := valueStart + int(valueLength)
	if min(first, second) <= 0 || max(keyLength, valueLength) > uint64(len(slot)) || end+checksumBytes > len(slot) {
		return nil, nil, nil, 0
	}
	hash = xxh3.Hash(slot[:end])
	if uint32(hash) != binary.LittleEndian.Uint32(slot[end:]) {
		return nil, nil, nil, 0
	}
	return slot[:end], slot[keyStart:valueStart], slot[valueStart:end:end], hash
}

func newDamageError(slot []byte) error {
	return fmt.Errorf("%w: the record in a slot of %d bytes does not match its checksum",
		platform.ErrDamagedMemory, len(slot))
}
