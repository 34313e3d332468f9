package hashindex

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// The layout of a bucket. Integers are little-endian. Start and length are in the unit of RunInfo.getUnitBytes.
//
//	bucket: Bloom filter (108) | start of its entries (8) | their length (4) | their checksum (4) | checksum (4)
const (
	entryStartOffset    = 108
	entryLengthOffset   = 116
	entryChecksumOffset = 120
	checksumOffset      = 124
	bucketBytes         = 128

	// entriesPerBucket is the mean. With probeCount it gives a false-positive rate of about 0.7%.
	entriesPerBucket = 80
	probeCount       = 6
	filterBits       = 8 * entryStartOffset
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
func (b *bucket) sealEntries(start uint64, encodedEntries []byte, seed uint64) {
	binary.LittleEndian.PutUint64(b[entryStartOffset:], start)
	binary.LittleEndian.PutUint32(b[entryLengthOffset:], uint32(len(encodedEntries)))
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
func (b *bucket) getEntryOffsets(unitBytes int64) (start, end int64) {
	start = int64(binary.LittleEndian.Uint64(b[entryStartOffset:])) * unitBytes
	return start, start + int64(binary.LittleEndian.Uint32(b[entryLengthOffset:]))*unitBytes
}

func sumEntryChecksums(entries []Entry) (sum uint32) {
	for _, entry := range entries {
		sum += entry.getChecksum()
	}
	return sum
}
