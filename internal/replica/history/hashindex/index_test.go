package hashindex

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	testDirectory  = "/index"
	mergedRunCount = 4
)

type fixture struct {
	*testing.T
	disk   *simulation.Disk
	random *rand.Rand
	index  *Index
	// hashes[i] was added with sequence i.
	hashes        []uint64
	committedRuns []RunInfo
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t, disk: simulation.NewDisk(seed), random: rand.New(rand.NewPCG(seed, 0))}
	f.openIndex()
	return f
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) openIndex() {
	f.Helper()
	var err error
	f.index, err = Open(f.disk.Mount(), testDirectory, f.committedRuns)
	f.checkError(err)
}

func (f *fixture) addHashes(count int, getHash func() uint64) {
	for range count {
		hash := getHash()
		f.index.Add([]Entry{NewEntry(hash, uint64(len(f.hashes)), math.MaxInt64)})
		f.hashes = append(f.hashes, hash)
	}
}

func (f *fixture) commitRuns() error {
	return f.index.Commit(func(runs []RunInfo) error {
		f.committedRuns = runs
		return nil
	})
}

func (f *fixture) finishMerges(now int64) {
	f.Helper()
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = f.index.Merge(now, 1000)
		f.checkError(err)
	}
}

func (f *fixture) checkMatches() {
	f.Helper()
	sequencesByHash := map[uint64][]uint64{}
	query := []uint64{f.random.Uint64(), f.random.Uint64()}
	for sequence, hash := range f.hashes {
		if sequencesByHash[hash] == nil {
			query = append(query, hash)
		}
		sequencesByHash[hash] = append(sequencesByHash[hash], uint64(sequence))
	}
	var expected []Match
	for queryIndex, hash := range query {
		for _, sequence := range sequencesByHash[hash] {
			expected = append(expected, Match{queryIndex, sequence})
		}
	}
	actual, err := f.index.Find(query, nil)
	f.checkError(err)
	slices.SortFunc(actual, func(a, b Match) int { return cmp.Or(a.QueryIndex-b.QueryIndex, cmp.Compare(a.Sequence, b.Sequence)) })
	if !slices.Equal(actual, expected) {
		f.Fatalf("the %d matches differ from the %d expected ones", len(actual), len(expected))
	}
}

func TestFindReturnsEveryEntryDuringMerges(t *testing.T) {
	for name, transformHash := range map[string]func(uint64) uint64{
		"uniform":    func(hash uint64) uint64 { return hash },
		"duplicated": func(hash uint64) uint64 { return hash % 300 * (math.MaxUint64 / 299) },
		"one bucket": func(hash uint64) uint64 { return math.MaxUint64 - hash%50<<(64-hashBits) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.index.maxCachedBytes = 2 * pageBytes // Only some runs are cached.
			maxMergeCount := 0
			for round := range 100 {
				f.addHashes(f.random.IntN(300), func() uint64 { return transformHash(f.random.Uint64()) })
				if round%20 == 19 {
					f.checkMatches()
				}
				f.checkError(f.commitRuns())
				_, err := f.index.Merge(0, 600)
				f.checkError(err)
				maxMergeCount = max(maxMergeCount, len(f.index.merges))
			}
			f.finishMerges(0)
			f.checkError(f.commitRuns())
			runCount, fileCount := len(f.committedRuns), len(f.disk.ListFiles())
			if maxMergeCount < 2 || runCount > 12 || fileCount != 2*runCount {
				t.Fatalf("%d nested merges left %d runs in %d files", maxMergeCount, runCount, fileCount)
			}
			f.disk.LosePower()
			f.openIndex()
			f.checkMatches()
		})
	}
}

func TestPowerLossKeepsCommittedEntries(t *testing.T) {
	for seed := range uint64(150) {
		f := newFixture(t, seed)
		f.disk.LosePowerAfter(int(seed))
		committedCount := 0
		for err := error(nil); err == nil; {
			f.addHashes(20, f.random.Uint64)
			err = f.commitRuns()
			if err == nil {
				committedCount = len(f.hashes)
				_, err = f.index.Merge(0, 50)
			}
		}
		f.hashes = f.hashes[:committedCount]
		f.openIndex()
		f.checkMatches()
		if fileCount := len(f.disk.ListFiles()); fileCount != 2*len(f.committedRuns) {
			t.Fatalf("seed %d: %d files remain for %d runs", seed, fileCount, len(f.committedRuns))
		}
	}
}

func TestFailedWritesAreRetried(t *testing.T) {
	f := newFixture(t, 1)
	failureCount := 0
	for round := range 60 {
		f.addHashes(20, f.random.Uint64)
		for _, operation := range []func() error{f.commitRuns, func() error { _, err := f.index.Merge(0, 100); return err }} {
			f.disk.SetFull(round%5 == 1)
			f.disk.FailSyncs(round % 3 % 2)
			if operation() != nil {
				failureCount++
			}
		}
	}
	f.disk.FailSyncs(0)
	f.finishMerges(0)
	f.checkError(f.commitRuns())
	if fileCount := len(f.disk.ListFiles()); failureCount < 20 || fileCount != 2*len(f.committedRuns) {
		t.Fatalf("%d failures left %d files for %d runs", failureCount, fileCount, len(f.committedRuns))
	}
	f.disk.LosePower()
	f.openIndex()
	f.checkMatches()
}

func TestMergeDropsOnlyExpiredEntries(t *testing.T) {
	const now = 1000 * microsecondsPerDay
	f := newFixture(t, 1)
	for sequence, expiryTime := range []int64{now - 1, now + 1, math.MaxInt64, -5} {
		f.index.Add([]Entry{NewEntry(7, uint64(sequence), expiryTime)})
		f.checkError(f.commitRuns())
	}
	f.finishMerges(now)
	matches, err := f.index.Find([]uint64{7}, nil)
	if expected := []Match{{0, 1}, {0, 2}}; err != nil || !slices.Equal(matches, expected) {
		t.Fatalf("matches are %v with error %v, expected %v", matches, err, expected)
	}
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	f := newFixture(t, 1)
	f.addHashes(entriesPerBucket+10, f.random.Uint64)
	f.checkError(f.commitRuns())
	checkDetection := func(path string, offset int64) {
		_, findError := f.index.Find(f.hashes, nil)
		_, scrubError := f.index.Scrub(1 << 20)
		if !errors.Is(findError, platform.ErrCorrupt) || !errors.Is(scrubError, platform.ErrCorrupt) {
			t.Fatalf("%s at offset %d: Find returned %v and Scrub %v", path, offset, findError, scrubError)
		}
	}
	files := f.disk.ListFiles()
	for _, file := range files {
		for offset := range file.Size {
			f.checkError(f.disk.FlipByte(file.Path, offset))
			f.openIndex()
			checkDetection(file.Path, offset)
			f.checkError(f.disk.FlipByte(file.Path, offset))
		}
	}
	truncated, err := f.disk.Mount().Open(files[1].Path)
	f.checkError(err)
	f.openIndex()
	f.checkError(truncated.Truncate(files[1].Size - 1))
	checkDetection(files[1].Path, files[1].Size)
	if _, err := Open(f.disk.Mount(), testDirectory, f.committedRuns); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("Open with a truncated file returned %v", err)
	}
	f.checkError(f.disk.Mount().RemoveAll(files[0].Path))
	if _, err := Open(f.disk.Mount(), testDirectory, f.committedRuns); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("Open with a missing file returned %v", err)
	}
}

func TestScrubReachesLastPageInSteps(t *testing.T) {
	f := newFixture(t, 1)
	for range 2 {
		f.addHashes(2*bucketsPerPage*entriesPerBucket, f.random.Uint64)
		f.checkError(f.commitRuns())
	}
	scrubAll := func() (stepCount int, err error) {
		for isFinished := false; !isFinished && err == nil; stepCount++ {
			isFinished, err = f.index.Scrub(1)
		}
		return stepCount, err
	}
	if stepCount, err := scrubAll(); stepCount != 6 || err != nil {
		t.Fatalf("the scrub took %d steps with error %v, expected 6", stepCount, err)
	}
	last := f.disk.ListFiles()[3]
	f.checkError(f.disk.FlipByte(last.Path, last.Size-1))
	if _, err := scrubAll(); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("the scrub returned %v, expected ErrCorrupt", err)
	}
}

func TestFilterHasFewFalsePositives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const bucketCount, queryCount = 1000, 100_000
	buckets := make([]bucket, bucketCount)
	for range bucketCount * entriesPerBucket {
		hash := random.Uint64()
		buckets[scaleHash(hash, bucketCount)].addHash(hash)
	}
	positiveCount := 0
	for range queryCount {
		if hash := random.Uint64(); buckets[scaleHash(hash, bucketCount)].mayContain(hash) {
			positiveCount++
		}
	}
	if positiveCount > queryCount/100 {
		t.Fatalf("%d of %d absent hashes passed the filter, expected at most 1%%", positiveCount, queryCount)
	}
}

// BenchmarkFindAbsent looks up batches of 200 absent hashes among 120 million, which are those of 60 million contracts.
// It also reports what adding, flushing and merging those has cost.
func BenchmarkFindAbsent(b *testing.B) {
	const entryCount, entriesPerBlock, entriesPerCommit = 120_000_000, 256, 512 << 10
	index, err := Open(disk.OS{}, b.TempDir(), nil)
	testkit.RequireNoError(b, err)
	defer index.Close()
	random, entries, start := rand.New(rand.NewPCG(1, 2)), make([]Entry, entriesPerBlock), time.Now()
	for sequence := range uint64(entryCount / entriesPerBlock) {
		for position := range entries {
			entries[position] = NewEntry(random.Uint64(), sequence, math.MaxInt64>>(position%2*12))
		}
		index.Add(entries)
		if index.GetUnflushedCount() < entriesPerCommit {
			continue
		}
		testkit.RequireNoError(b, index.Commit(func([]RunInfo) error { return nil }))
		_, err := index.Merge(0, math.MaxInt)
		testkit.RequireNoError(b, err)
	}
	writeTime, hashes := time.Since(start), make([]uint64, 200)
	for b.Loop() {
		for position := range hashes {
			hashes[position] = random.Uint64()
		}
		_, err := index.Find(hashes, nil)
		testkit.RequireNoError(b, err)
	}
	var storedBytes int64
	for _, r := range index.runs {
		storedBytes += r.EntryBytes + int64(r.BucketCount)*bucketBytes
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "find-ns/hash")
	b.ReportMetric(float64(writeTime)/entryCount, "write-ns/entry")
	b.ReportMetric(float64(storedBytes)/entryCount, "stored-B/entry")
	b.ReportMetric(float64(len(index.runs)), "runs")
}

func TestCacheIsCompleteAfterWritesAndIsRefilledAfterOpen(t *testing.T) {
	f := newFixture(t, 1)
	requireStepCount := func(expected int) {
		t.Helper()
		for step := 1; step <= expected; step++ {
			if isComplete, err := f.index.FillCache(1); err != nil || isComplete != (step == expected) {
				t.Fatalf("step %d of %d returned %v and %v", step, expected, isComplete, err)
			}
		}
	}
	for range 2 {
		f.addHashes(bucketsPerPage*entriesPerBucket, f.random.Uint64)
		f.checkError(f.commitRuns())
		f.finishMerges(0)
		requireStepCount(1)
	}
	f.checkError(f.commitRuns())
	f.openIndex()
	requireStepCount(3)
	f.checkMatches()
}
