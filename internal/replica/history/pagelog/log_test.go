package pagelog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	testDirectory    = "/pages"
	sequencesPerPage = 3
)

type fixture struct {
	*testing.T
	disk   *simulation.Disk
	log    *Log
	reader *Reader
	synced []SegmentInfo
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t, disk: simulation.NewDisk(seed)}
	testkit.RequireNoError(t, disk.MakeDirectoriesDurably(f.disk.Mount(), testDirectory))
	f.openLog()
	return f
}

func (f *fixture) openLog() {
	f.Helper()
	var err error
	f.log, err = Open(f.disk.Mount(), testDirectory, "test", f.synced)
	testkit.RequireNoError(f, err)
	f.reader = NewReader(f.log)
}

func (f *fixture) syncLog() error {
	infos, err := f.log.Sync()
	if err == nil {
		f.synced = infos
	}
	return err
}

func newPage(number int) Page {
	first := uint64(1 + sequencesPerPage*number)
	return Page{
		First: first, Last: first + sequencesPerPage - 1, Data: fmt.Appendf(nil, "page %d", number), Time: int64(number),
	}
}

func (f *fixture) appendPages(start, end int) {
	for number := start; number < end; number++ {
		f.log.AppendPage(newPage(number), math.MaxInt64)
	}
}

func (f *fixture) requirePages(start, end int) {
	f.Helper()
	for number := start; number < end; number++ {
		expected := newPage(number)
		actual, err := f.reader.ReadPage(expected.First + uint64(number%sequencesPerPage))
		if err != nil || actual.First != expected.First || actual.Last != expected.Last ||
			!bytes.Equal(actual.Data, expected.Data) {
			f.Fatalf("ReadPage returned %+v and %v, expected %+v", actual, err, expected)
		}
	}
	for _, sequence := range []uint64{newPage(start).First - 1, newPage(end).First} {
		if _, err := f.reader.ReadPage(sequence); err != ErrNotFound {
			f.Fatalf("ReadPage(%d) returned %v, expected ErrNotFound", sequence, err)
		}
	}
}

func TestSegmentsGrowInBothDirectionsAcrossRestarts(t *testing.T) {
	const middle = 3 * locatorsPerChunk
	f := newFixture(t, 1)
	for distance := range middle {
		f.appendPages(middle+distance, middle+distance+1)
		f.appendPages(middle-distance-1, middle-distance)
		if distance%70 == 0 {
			testkit.RequireNoError(t, f.syncLog())
			f.disk.LosePower()
			f.openLog()
		}
		f.requirePages(middle-distance-1, middle+distance+1)
	}
	if len(f.log.segments) != 2 {
		t.Fatalf("the log has %d segments, expected 2", len(f.log.segments))
	}
}

func TestPowerLossAndFailedSyncsKeepSyncedPages(t *testing.T) {
	for seed := range uint64(200) {
		f := newFixture(t, seed)
		syncedCount := 0
		for range 3 {
			f.log.minSegmentBytes = 30
			f.disk.LosePowerAfter(int(seed % 40))
			for count := syncedCount; count < syncedCount+6; count += 2 {
				f.appendPages(count, count+2)
				f.disk.FailSyncs(count / 2 % 2)
				if f.syncLog() == nil {
					syncedCount = count + 2
				}
			}
			f.disk.FailSyncs(0)
			f.openLog()
			f.requirePages(0, syncedCount)
			if fileCount := len(f.disk.ListFiles()); fileCount != 2*len(f.synced) {
				t.Fatalf("seed %d: %d files remain for %d segments", seed, fileCount, len(f.synced))
			}
		}
	}
}

func TestSegmentCountIsLogarithmic(t *testing.T) {
	f := newFixture(t, 1)
	f.log.minSegmentBytes = 1
	f.appendPages(0, 1000)
	smallCount := len(f.log.segments)
	f.appendPages(1000, 100_000)
	if largeCount := len(f.log.segments); largeCount <= smallCount || largeCount > 2*smallCount {
		t.Fatalf("100 times the pages need %d segments instead of %d", largeCount, smallCount)
	}
}

func TestRetiredSegmentsAreRemoved(t *testing.T) {
	f := newFixture(t, 1)
	for number := range 30 {
		f.log.AppendPage(newPage(number), 9)
	}
	testkit.RequireNoError(t, f.syncLog())
	f.log.RetireSegments(func(info SegmentInfo) bool { return info.Last < newPage(25).First })
	f.requirePages(20, 30)
	testkit.RequireNoError(t, f.syncLog())
	f.log.RemoveRetired()
	if files := f.disk.ListFiles(); len(files) != 2 {
		t.Fatalf("the files are %v, expected those of one segment", files)
	}
	f.openLog()
	f.requirePages(20, 30)
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	const pageCount = 5
	f := newFixture(t, 1)
	f.appendPages(0, pageCount)
	testkit.RequireNoError(t, f.syncLog())
	for _, file := range f.disk.ListFiles() {
		for offset := range file.Size {
			testkit.RequireNoError(t, f.disk.FlipByte(file.Path, offset))
			var readErrors error
			for number := range pageCount {
				page, err := NewReader(f.log).ReadPage(newPage(number).First)
				if err == nil && !bytes.Equal(page.Data, newPage(number).Data) {
					t.Fatalf("%s at offset %d: page %d is %q", file.Path, offset, number, page.Data)
				}
				readErrors = errors.Join(readErrors, err)
			}
			if !errors.Is(readErrors, platform.ErrCorrupt) || errors.Is(readErrors, ErrNotFound) {
				t.Fatalf("%s at offset %d: the errors are %v, expected ErrCorrupt", file.Path, offset, readErrors)
			}
			testkit.RequireNoError(t, f.disk.FlipByte(file.Path, offset))
		}
	}
}

func TestDamagedCacheIsReadAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.appendPages(0, 1)
	testkit.RequireNoError(t, f.syncLog())
	for offset := range locatorBytes {
		f.requirePages(0, 1)
		f.reader.chunks[chunkKey{segmentNumber: 1}][offset] ^= 1
	}
}
