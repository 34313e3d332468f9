package hashindex

import (
	"errors"
	"math"
	"slices"
	"testing"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/platform"
)

// getMemory returns the bytes of count values, starting at first. T must contain no pointers.
func getMemory[T any](first *T, count int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(first)), count*int(unsafe.Sizeof(*first)))
}

func getSliceMemory[T any](values []T) []byte { return getMemory(&values[0], len(values)) }

// newMergingFixture returns an index with cached buckets, an unfinished merge and unflushed entries.
func newMergingFixture(t *testing.T, seed uint64) *fixture {
	f := newFixture(t, seed)
	for range mergedRunCount {
		f.addHashes(2*entriesPerBucket, f.random.Uint64)
		f.checkError(f.commitRuns())
	}
	_, err := f.index.Merge(0, entriesPerBucket)
	f.checkError(err)
	f.addHashes(minChainCount, f.random.Uint64)
	f.checkMatches()
	return f
}

// hasMissingEntry reports whether Find omits an entry without an error.
func (f *fixture) hasMissingEntry() bool {
	for sequence, hash := range f.hashes {
		matches, err := f.index.Find([]uint64{hash}, nil)
		f.requireDamagedMemoryOrNil(err)
		if err == nil && !slices.Contains(matches, Match{Sequence: uint64(sequence)}) {
			return true
		}
	}
	return false
}

func (f *fixture) requireDamagedMemoryOrNil(err error) {
	if err != nil && !errors.Is(err, platform.ErrDamagedMemory) {
		f.Fatalf("the error is %v, expected ErrDamagedMemory or nil", err)
	}
}

func TestBitFlipInMemoryHidesNoEntry(t *testing.T) {
	const seedCount = 48
	structures := map[string]func(*Index) []byte{
		"table entries": func(x *Index) []byte { return getSliceMemory(x.table.entries) },
		"table heads":   func(x *Index) []byte { return getSliceMemory(x.table.heads) },
		"table links":   func(x *Index) []byte { return getSliceMemory(x.table.links) },
		"bucket cache":  func(x *Index) []byte { return x.runs[0].cache[0].Load()[:x.runs[0].BucketCount*bucketBytes] },
		"bucket count":  func(x *Index) []byte { return getMemory(&x.runs[0].BucketCount, 1)[:1] },
		"packing":       func(x *Index) []byte { return getMemory(&x.runs[0].Packing, 1) },
		"merge packing": func(x *Index) []byte { return getMemory(&x.merges[0].output.run.Packing, 1) },
		"merge input":   func(x *Index) []byte { return getSliceMemory(x.merges[0].cursors[0].remaining) },
		"merge output":  func(x *Index) []byte { return getSliceMemory(x.merges[0].output.bucketEntries) },
		"merge filter":  func(x *Index) []byte { return x.merges[0].output.bucket[:] },
		"merge bucket count": func(x *Index) []byte {
			return getMemory(&x.merges[0].output.run.BucketCount, 1)[:1]
		},
	}
	operations := map[string]func(*fixture) error{
		"find":  func(*fixture) error { return nil },
		"flush": (*fixture).commitRuns,
		"rehash": func(f *fixture) error {
			f.addHashes(minChainCount+1, f.random.Uint64)
			return nil
		},
		"merge": func(f *fixture) error {
			_, err := f.index.Merge(0, math.MaxInt)
			return err
		},
	}
	for structure, getBytes := range structures {
		for operation, runOperation := range operations {
			t.Run(structure+"/"+operation, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(seedCount) {
					f := newMergingFixture(t, seed)
					memory := getBytes(f.index)
					memory[f.random.IntN(len(memory))] ^= 1 << (seed % 8)
					f.requireDamagedMemoryOrNil(runOperation(f))
					if f.hasMissingEntry() {
						t.Fatalf("seed %d: Find omitted an entry without an error", seed)
					}
					// No commit may store the damage, so a restart repairs it.
					f.requireDamagedMemoryOrNil(f.commitRuns())
					var committedCount uint64
					for _, info := range f.committedRuns {
						committedCount += info.EntryCount
					}
					f.hashes = f.hashes[:committedCount]
					f.openIndex()
					f.checkMatches()
				}
			})
		}
	}
}
