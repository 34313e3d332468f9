package hashindex

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// The layout of a bucket and of an entry. Integers are little-endian.
//
//	bucket: Bloom filter (108) | first entry's index (8) | entry count (4) | entries' checksum (4) | checksum (4)
//	entry:  hash (8) | value (8)
const (
	firstEntryOffset    = 108
	entryCountOffset    = 116
	entryChecksumOffset = 120
	checksumOffset      = 124
	bucketBytes         = 128
	entryBytes          = 16

	// entriesPerBucket is the mean. With probeCount it gives a false-positive rate of about 0.7%.
	entriesPerBucket = 80
	probeCount       = 6
	filterBits       = 8 * firstEntryOffset
	probeMultiplier  = 0x9e3779b97f4a7c15
)

// bucket describes the entries of a run in one interval of hashes.
type bucket [bucketBytes]byte

func (b *bucket) addHash(hash uint64) {
	for range probeCount {
		hash *= probeMultiplier
		bit := scaleHash(hash, filterBits)
		b[bit/8] |= 1 << (bit % 8)
	}
}

func (b *bucket) mayContain(hash uint64) bool {
	result := byte(1) // A loop without an early exit avoids branch mispredictions.
	for range probeCount {
		hash *= probeMultiplier
		bit := scaleHash(hash, filterBits)
		result &= b[bit/8] >> (bit % 8)
	}
	return result != 0
}

// sealEntries completes the bucket. The seed binds it to its run and position, which exposes misdirected writes.
func (b *bucket) sealEntries(firstEntry uint64, encodedEntries []byte, seed uint64) {
	binary.LittleEndian.PutUint64(b[firstEntryOffset:], firstEntry)
	binary.LittleEndian.PutUint32(b[entryCountOffset:], uint32(len(encodedEntries)/entryBytes))
	binary.LittleEndian.PutUint32(b[entryChecksumOffset:], uint32(xxh3.Hash(encodedEntries)))
	binary.LittleEndian.PutUint32(b[checksumOffset:], uint32(xxh3.HashSeed(b[:checksumOffset], seed)))
}

func (b *bucket) isIntact(seed uint64) bool {
	return binary.LittleEndian.Uint32(b[checksumOffset:]) == uint32(xxh3.HashSeed(b[:checksumOffset], seed))
}

func (b *bucket) areEntriesIntact(encodedEntries []byte) bool {
	return binary.LittleEndian.Uint32(b[entryChecksumOffset:]) == uint32(xxh3.Hash(encodedEntries))
}

// getEntryOffsets returns the byte range of the bucket's entries in the entry file.
func (b *bucket) getEntryOffsets() (start, end int64) {
	start = int64(binary.LittleEndian.Uint64(b[firstEntryOffset:])) * entryBytes
	return start, start + int64(binary.LittleEndian.Uint32(b[entryCountOffset:]))*entryBytes
}

func appendEntry(encoded []byte, entry Entry) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, entry.hash), entry.value)
}

func decodeEntry(encoded []byte) Entry {
	return Entry{hash: binary.LittleEndian.Uint64(encoded), value: binary.LittleEndian.Uint64(encoded[8:])}
}

func sumEntryChecksums(encoded []byte) (sum uint32) {
	for ; len(encoded) > 0; encoded = encoded[entryBytes:] {
		sum += decodeEntry(encoded).getChecksum()
	}
	return sum
}
