package stateview

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueQueryLoadsEveryLargeRowThatItNames(t *testing.T) {
	const rowCount, rowBytes = 64, 600_000
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	store := memory.NewCellStore(memory.CellStoreConfig{Files: rowstore.New(disk.OS{}, t.TempDir()), CacheBytes: 1})
	t.Cleanup(func() { testkit.RequireNoError(t, store.GetFiles().Close()) })
	state.AttachCellStore(store)
	for index := range 2 * rowCount {
		entry := &enginepb.Entry{FormatVersion: formatversion.Latest, Time: int64(1+index) * time.Second.Microseconds()}
		if index < rowCount { // The later entries evict the rows.
			entry.Starts = []*enginepb.Start{{Id: fmt.Sprint(index), Input: make([]byte, rowBytes), DefersStep: true, Step: &enginepb.Step{}}}
		}
		state.Apply(entry)
		testkit.RequireNoError(t, store.RunJobs())
	}
	numbers, _ := state.ListLeaderWork()
	copier, earlierCount := NewCopier(state), store.GetStatistics().BlockingReadCount
	if count := len(copier.CopyRunnable(numbers)); count != rowCount {
		t.Fatalf("%d transactions are runnable, expected %d", count, rowCount)
	}
	var violation error
	if byteCount := (store.GetStatistics().BlockingReadCount - earlierCount) * rowBytes; byteCount > 4*maxCopiedBytes {
		violation = fmt.Errorf("the query has loaded %d bytes, and copies at most %d", byteCount, maxCopiedBytes)
	}
	testkit.ExpectFailure(t, violation)
}
