package hashindex

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func appendUnpackedEntry(encoded []byte, entry Entry) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, entry.hash), entry.value)
}

func newUnpackedBucket(start uint64, entries []byte, seed uint64) []byte {
	var b bucket
	for entry := range slices.Chunk(entries, unpackedEntryBytes) {
		b.addHash(binary.LittleEndian.Uint64(entry))
	}
	b.sealEntries(start, entries, seed)
	binary.LittleEndian.PutUint32(b[entryLengthOffset:], uint32(len(entries)/unpackedEntryBytes))
	binary.LittleEndian.PutUint32(b[checksumOffset:], uint32(xxh3.HashSeed(b[:checksumOffset], seed)))
	return b[:]
}

func TestUnpackedRunIsSearchedAndMerged(t *testing.T) {
	const entryCount = 60
	f := newFixture(t, 1)
	var entries []Entry
	for sequence := range uint64(entryCount) {
		f.hashes = append(f.hashes, f.random.Uint64())
		entries = append(entries, Entry{hash: f.hashes[sequence], value: sequence<<expiryDayBits | maxExpiryDay})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.hash, b.hash) })
	var encoded []byte
	for _, entry := range entries {
		encoded = appendUnpackedEntry(encoded, entry)
	}
	run, prefix := sortedRun{RunInfo: RunInfo{Number: 1, EntryCount: entryCount, BucketCount: 1}}, getPathPrefix(testDirectory, 1)
	encodedBucket := newUnpackedBucket(0, encoded, run.getChecksumSeed(0))
	f.checkError(disk.WriteFileAtomically(f.disk.Mount(), prefix+bucketSuffix, encodedBucket))
	f.checkError(disk.WriteFileAtomically(f.disk.Mount(), prefix+entrySuffix, encoded))
	f.committedRuns = []RunInfo{run.RunInfo}
	f.openIndex()
	for range 15 { // The first merge packs with full bounds, and the second with exact ones.
		f.checkMatches()
		f.addHashes(entryCount, f.random.Uint64)
		f.checkError(f.commitRuns())
		f.finishMerges(0)
	}
	f.checkError(f.commitRuns())
	f.checkMatches()
	if merged := f.committedRuns[0]; len(f.committedRuns) != 1 || merged.EntryBytes > 6*int64(merged.EntryCount) {
		t.Fatalf("the runs are %+v, expected one with at most 6 bytes per entry", f.committedRuns)
	}
}

func TestPackingKeepsExtremeEntries(t *testing.T) {
	entries := []Entry{
		{hash: 0, value: 1}, {hash: 1 << 63, value: 7<<expiryDayBits | (maxExpiryDay - 1)},
		{hash: hashMask, value: MaxSequence<<expiryDayBits | maxExpiryDay},
	}
	for _, bucketCount := range []uint64{1, 3, 1 << 20, 1<<34 + 1} {
		for _, entry := range entries {
			for _, packing := range []Bounds{fullBounds, emptyBounds.includeEntries([]Entry{entry})} {
				info := RunInfo{BucketCount: bucketCount, IsPacked: true, Packing: packing}
				bucketIndex, expected := scaleHash(entry.hash, bucketCount), []Entry{entry, entry, entry}
				actual := info.decodeEntries(nil, bucketIndex, info.encodeEntries(nil, bucketIndex, expected))
				if !slices.Equal(actual, expected) {
					t.Errorf("with %+v the entries are %v, expected %v", info, actual, expected)
				}
			}
		}
	}
}
