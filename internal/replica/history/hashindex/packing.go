package hashindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/replica/history/bitpack"
)

// A bucket's entries are bit-packed, and padded to a whole byte:
//
//	entry: hash - the bucket's lowest hash | day code | sequence - RunInfo.Packing.MinSequence
//
// The day code is 0 for an entry that never expires, and otherwise 1 + day - RunInfo.Packing.MinDay. When a run
// doubles, the hash needs one bit less and the sequence one more, so an entry has about 5 bytes in a run of any size.
//
// A run without RunInfo.IsPacked comes from an earlier release, and is only read. Its entries have the whole hash and
// Entry.value as little-endian integers.
const (
	unpackedEntryBytes = 16
	// minHashOffsetBits makes an entry longer than the padding, so that the length of a bucket implies its entry count.
	minHashOffsetBits = 8
)

// Bounds contains the sequences and the expiry days of some entries.
type Bounds struct {
	MinSequence uint64 `json:"min_sequence"`
	MaxSequence uint64 `json:"max_sequence"`
	// MinDay exceeds MaxDay if no entry expires.
	MinDay uint64 `json:"min_day"`
	MaxDay uint64 `json:"max_day"`
}

var (
	emptyBounds = Bounds{MinSequence: MaxSequence, MinDay: maxExpiryDay}
	fullBounds  = Bounds{MaxSequence: MaxSequence, MaxDay: maxExpiryDay - 1}
)

func (b Bounds) includeBounds(other Bounds) Bounds {
	return Bounds{
		MinSequence: min(b.MinSequence, other.MinSequence), MaxSequence: max(b.MaxSequence, other.MaxSequence),
		MinDay: min(b.MinDay, other.MinDay), MaxDay: max(b.MaxDay, other.MaxDay),
	}
}

func (b Bounds) includeEntries(entries []Entry) Bounds {
	endDay := b.MaxDay + 1
	for _, entry := range entries {
		b.MinSequence, b.MaxSequence = min(b.MinSequence, entry.getSequence()), max(b.MaxSequence, entry.getSequence())
		// The day after maxExpiryDay wraps to 0, so an entry that never expires changes neither bound.
		b.MinDay, endDay = min(b.MinDay, entry.value&maxExpiryDay), max(endDay, (entry.value+1)&maxExpiryDay)
	}
	b.MaxDay = endDay - 1
	return b
}

// bucketPacking has the parameters for the entries of one bucket.
type bucketPacking struct {
	isPacked bool
	// lowestHash has only the hashBits that are stored.
	lowestHash, minSequence, dayBase uint64
	hashBits, dayBits, valueBits     uint
}

func (i *RunInfo) getBucketPacking(bucketIndex uint64) bucketPacking {
	high, low := bits.Mul64(bucketIndex, 1<<hashBits)
	lowestHash, _ := bits.Div64(high%i.BucketCount, low, i.BucketCount)
	b := i.Packing
	dayBits := bits.Len64(max(b.MaxDay+1, b.MinDay) - b.MinDay)
	return bucketPacking{
		isPacked: i.IsPacked, lowestHash: lowestHash, minSequence: b.MinSequence, dayBase: b.MinDay - 1,
		hashBits:  uint(max(bits.Len64(1<<hashBits/i.BucketCount+1), minHashOffsetBits)),
		dayBits:   uint(dayBits),
		valueBits: uint(dayBits + bits.Len64(max(b.MaxSequence, b.MinSequence)-b.MinSequence)),
	}
}

func (i *RunInfo) encodeEntries(target []byte, bucketIndex uint64, entries []Entry) []byte {
	p, packed := i.getBucketPacking(bucketIndex), bitpack.NewWriter(target)
	for _, entry := range entries {
		day := entry.value & maxExpiryDay
		dayCode := day - p.dayBase
		if day == maxExpiryDay {
			dayCode = 0
		}
		packed.WriteBits(entry.hash>>(64-hashBits)-p.lowestHash, p.hashBits)
		packed.WriteBits((entry.getSequence()-p.minSequence)<<(p.dayBits%64)|dayCode, p.valueBits)
	}
	return packed.FinishBytes()
}

func (i *RunInfo) decodeEntries(target []Entry, bucketIndex uint64, encoded []byte) []Entry {
	p := i.getBucketPacking(bucketIndex)
	for index := range p.countEntries(encoded) {
		target = append(target, p.decodeEntry(encoded, index))
	}
	return target
}

func (p *bucketPacking) countEntries(encoded []byte) int {
	if !p.isPacked {
		return len(encoded) / unpackedEntryBytes
	}
	return 8 * len(encoded) / int(p.hashBits+p.valueBits)
}

func (p *bucketPacking) decodeEntry(encoded []byte, index int) Entry {
	if !p.isPacked {
		encoded = encoded[index*unpackedEntryBytes:]
		hash, value := binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])
		return Entry{hash: hash & hashMask, value: value}
	}
	offset := uint(index) * (p.hashBits + p.valueBits)
	hash := p.lowestHash + bitpack.ReadBits(encoded, offset, p.hashBits)
	value := bitpack.ReadBits(encoded, offset+p.hashBits, p.valueBits)
	dayCode := value & (1<<(p.dayBits%64) - 1)
	day := p.dayBase + dayCode
	if dayCode == 0 {
		day = maxExpiryDay
	}
	sequence := p.minSequence + value>>(p.dayBits%64)
	return Entry{hash: hash << (64 - hashBits), value: sequence<<expiryDayBits | day}
}
