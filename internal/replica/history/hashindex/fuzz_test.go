package hashindex

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzRun finds, scrubs and merges arbitrary runs whose buckets have valid checksums.
func FuzzRun(f *testing.F) {
	// The entries are valid in an unpacked run, and arbitrary in a packed one.
	var entries []byte
	for _, entry := range []Entry{NewEntry(1, 1, math.MaxInt64), NewEntry(math.MaxUint64, 2, 0)} {
		entries = appendUnpackedEntry(entries, entry)
	}
	encodeBuckets := func(starts ...uint64) (encoded []byte) {
		for index, start := range starts {
			encoded = append(encoded, newUnpackedBucket(start, entries[index*unpackedEntryBytes:][:unpackedEntryBytes], 0)...)
		}
		return encoded
	}
	for _, starts := range [][]uint64{{0, 1}, {1, 0}, {0, 1 << 26}, {1 << 59, 1}} {
		f.Add(uint64(2), uint64(2), encodeBuckets(starts...), entries, uint64(0))
	}
	for _, count := range []uint64{0, 3, 1 << 32, 1 << 57, math.MaxUint64} {
		f.Add(count, uint64(2), encodeBuckets(0, 1), entries, uint64(0))
		f.Add(uint64(2), count, encodeBuckets(0, 1), entries, uint64(0))
		var packed bucket
		packed.sealEntries(0, entries, 0)
		f.Add(uint64(2), uint64(1), packed[:], entries, count)
	}
	f.Fuzz(func(t *testing.T, entryCount, bucketCount uint64, buckets, entries []byte, packingBound uint64) {
		fileSystem := simulation.NewDisk(1).Mount()
		testkit.RequireNoError(t, fileSystem.MakeDirectories(testDirectory))
		var infos []RunInfo
		for number := range uint64(mergedRunCount) {
			info := RunInfo{
				Number: number, EntryCount: entryCount, BucketCount: bucketCount, IsPacked: packingBound > 0,
				EntryBytes: int64(len(entries)), Packing: Bounds{MaxSequence: packingBound, MaxDay: packingBound},
			}
			r := sortedRun{RunInfo: info, pathPrefix: getPathPrefix(testDirectory, number)}
			sealed := slices.Clone(buckets)
			for index := range len(sealed) / bucketBytes {
				b := sealed[index*bucketBytes:]
				binary.LittleEndian.PutUint32(b[checksumOffset:], uint32(xxh3.HashSeed(b[:checksumOffset], r.getChecksumSeed(uint64(index)))))
			}
			testkit.RequireNoError(t, disk.WriteFileAtomically(fileSystem, r.pathPrefix+bucketSuffix, sealed))
			testkit.RequireNoError(t, disk.WriteFileAtomically(fileSystem, r.pathPrefix+entrySuffix, entries))
			infos = append(infos, r.RunInfo)
		}
		requireCorruptOrNil := func(_ any, err error) {
			if !errors.Is(err, platform.ErrCorrupt) {
				testkit.RequireNoError(t, err)
			}
		}
		testkit.RequireAllocationLimit(t, 4<<20+100*(len(buckets)+len(entries)), func() {
			index, err := Open(fileSystem, testDirectory, infos)
			requireCorruptOrNil(nil, err)
			if err == nil {
				requireCorruptOrNil(index.Find([]uint64{1, math.MaxUint64}, nil))
				requireCorruptOrNil(index.Scrub(math.MaxInt))
				requireCorruptOrNil(index.Merge(0, math.MaxInt))
			}
		})
	})
}
