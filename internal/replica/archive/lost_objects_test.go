package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// storeIdleGroups gives each group two segments, the second of which ends at its element of endTimes.
func storeIdleGroups(t *testing.T, endTimes ...time.Duration) Timeline {
	timeline, streams := Timeline{&simulation.ObjectStore{}, "cluster"}, slices.Repeat([]*archivepb.Stream{{}}, len(endTimes))
	for number, endTime := range endTimes {
		storePoints(t, timeline.GetGroup(number), []*Point{{Index: 1, Streams: streams}, {Index: 2, Time: endTime.Microseconds(), Streams: streams}})
	}
	return timeline
}

func TestExactRestoreNeedsARecentEndOfEachLog(t *testing.T) {
	const stopTime = time.Hour
	for _, test := range []struct {
		gaps               [2]time.Duration
		expectedCause      string
		expectsAllRequests bool
	}{
		{[2]time.Duration{MaxLag, maxGroupSilence}, "", true},
		{[2]time.Duration{0, maxGroupSilence + time.Second}, "cluster-cluster/group-1/log ends at", true},
		{[2]time.Duration{0, detachTimeout - maxGroupSilence + time.Second}, "cluster-cluster/group-1/log ends at", false},
		{[2]time.Duration{MaxLag + time.Second, MaxLag + time.Second}, "the archive ends at", false},
	} {
		timeline := storeIdleGroups(t, stopTime-test.gaps[0], stopTime-test.gaps[1])
		selection, err := SelectCut(timeline.Store, Target{ClusterID: "cluster.restored-plan", SourceID: "cluster", StopTime: stopTime.Microseconds()})
		testkit.RequireNoError(t, err)
		if cause := selection.LossCause; !strings.Contains(cause, test.expectedCause) || (cause == "") != (test.expectedCause == "") ||
			selection.HasAllRequests != test.expectsAllRequests {
			t.Errorf("the gaps %v select %+v, expected %+v", test.gaps, selection, test)
		}
	}
}

func TestAddedGroupWithoutALogMakesARestoreLossy(t *testing.T) {
	timeline, before, after := Timeline{&simulation.ObjectStore{}, "cluster"}, &Point{Index: 1, Time: 1}, &Point{Index: 2, Time: 2}
	setShardMap(before, 0)
	setShardMap(after, 1)
	for number := range 2 {
		storePoints(t, timeline.GetGroup(number), []*Point{before, after})
	}
	selection, err := SelectCut(timeline.Store, Target{ClusterID: "cluster.restored-plan", SourceID: "cluster"})
	if err != nil || selection.HasAllRequests || !strings.Contains(selection.LossCause, "group-2/log is empty") {
		t.Errorf("a restore selects %+v with the error %v, expected a LossCause that names group 2", selection, err)
	}
}

func TestReplicaThatFindsARollbackLeavesEvidence(t *testing.T) {
	for name, hasCachedTail := range map[string]bool{"running": true, "restarted": false} {
		group := storeIdleGroups(t, time.Second).GetGroup(0)
		writer := logWriter{Group: group, readLog: func(firstIndex, _, _ uint64) ([][]byte, error) {
			if firstIndex <= 2 {
				return nil, consensus.ErrCompacted
			}
			return [][]byte{nil}, nil
		}}
		newRequest := func(index uint64, tail *Header) appendRequest {
			return appendRequest{tail: tail, archivedIndex: index - 1, points: []*Point{{Index: index, Time: int64(index) << 30, Streams: []*archivepb.Stream{{}}}}}
		}
		tail, _, err := writer.appendSegment(newRequest(3, &Header{Sequence: 2, LastIndex: 2, FormatVersion: formatversion.Latest}))
		testkit.RequireNoError(t, errors.Join(err, group.Store.Delete(group.getSegmentName(3))))
		if !hasCachedTail {
			tail = nil
		}
		for _, tail := range []*Header{tail, nil} {
			created, _, err := writer.appendSegment(newRequest(4, tail))
			if err == nil {
				err = group.confirmSegment(created, false)
			}
			if !errors.Is(err, errLostLog) {
				t.Errorf("%s: the upload returns %v, expected %v", name, err, errLostLog)
			}
		}
		selection, err := SelectCut(group.Store, Target{ClusterID: "cluster.restored-plan", SourceID: "cluster"})
		if !strings.Contains(fmt.Sprint(err), "cluster-cluster/group-0/log") {
			t.Errorf("%s: a restore selects %+v with the error %v, expected one that names the log", name, selection, err)
		}
	}
}

func TestSegmentInAnotherStoreGetsNoReceiptAfterTheMountHasReturned(t *testing.T) {
	group := storeIdleGroups(t, time.Second).GetGroup(0)
	other, header := Timeline{&simulation.ObjectStore{}, group.ClusterID}.GetGroup(0), &Header{Sequence: 3, FirstIndex: 3, LastIndex: 3}
	testkit.RequireNoError(t, other.createSegment(header, nil))
	if err := group.confirmSegment(header, false); err == nil {
		t.Error("a segment that the store lacks is confirmed, expected an error")
	}
	if tail, _, err := group.readConfirmedTail(); err != nil || tail.Sequence != 2 {
		t.Errorf("the tail is %v with the error %v, expected the sequence 2", tail, err)
	}
}

func TestGroupInAnotherStoreIsReported(t *testing.T) {
	timeline := storeIdleGroups(t, time.Second)
	testkit.RequireNoError(t, timeline.GetGroup(0).checkSharedStore(2))
	if err := timeline.GetGroup(1).checkSharedStore(2); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("the check of a missing log returns %v, expected %v", err, platform.ErrCorrupt)
	}
}

// hookedStore calls onOpen before each Open.
type hookedStore struct {
	simulation.ObjectStore
	onOpen func(name string)
}

func (s *hookedStore) Open(name string) (io.ReadCloser, error) {
	s.onOpen(name)
	return s.ObjectStore.Open(name)
}

func encodeBlocks(part historyPart) (blocks []byte) {
	for sequence := part.firstSequence; sequence <= part.lastSequence; sequence++ {
		blocks = protowire.AppendBytes(blocks, []byte{byte(sequence)})
	}
	return blocks
}

func TestHistoryIsCopiedWhileTheRetentionReplacesItsParts(t *testing.T) {
	store := &hookedStore{}
	group, parts := Timeline{store, "cluster"}.GetGroup(0), []historyPart{{1, 2, 1}, {3, 4, 1}, {7, 8, 1}}
	for _, part := range parts {
		testkit.RequireNoError(t, group.createHistoryPart(part, encodeBlocks(part)))
	}
	gaps, err := group.listHistoryGaps(historyPart{1, 9, 2})
	if expected := []historyPart{{5, 6, 2}, {9, 9, 2}}; err != nil || !slices.Equal(gaps, expected) {
		t.Errorf("the gaps are %v with the error %v, expected %v", gaps, err, expected)
	}
	replacement := historyPart{1, 4, 0}
	store.onOpen = func(name string) {
		if name == group.getHistoryName(parts[1]) {
			err := group.createHistoryPart(replacement, encodeBlocks(replacement))
			testkit.RequireNoError(t, errors.Join(err, store.Delete(group.getHistoryName(parts[0])), store.Delete(name)))
		}
	}
	var copied bytes.Buffer
	if err := group.CopyHistory(4, &copied); err != nil || !bytes.Equal(copied.Bytes(), encodeBlocks(replacement)) {
		t.Errorf("the copy is %v with the error %v, expected %v", copied.Bytes(), err, encodeBlocks(replacement))
	}
}

// failingStore refuses every fifth creation.
type failingStore struct {
	simulation.ObjectStore
	creationCount int
}

func (s *failingStore) Create(name string, content *io.SectionReader) error {
	s.creationCount++
	if s.creationCount%5 == 0 {
		return errors.New("the test refuses the creation")
	}
	return s.ObjectStore.Create(name, content)
}

func TestFailedSnapshotUploadContinuesAndLeavesNoUnusedFile(t *testing.T) {
	const fileCount, expectedAttemptCount = 12, 4
	store, fileSystem, local := &failingStore{}, simulation.NewDisk(0).Mount(), LocalSnapshot{Point: &Point{Index: 1}, Directory: "/"}
	writeFile := func(path, content string) *consensuspb.SnapshotFile {
		testkit.RequireNoError(t, disk.WriteFileAtomically(fileSystem, "/"+path, []byte(content)))
		return &consensuspb.SnapshotFile{Path: path, Size: int64(len(content)), Checksum: xxh3.HashString(content)}
	}
	for number := range fileCount {
		local.Files = append(local.Files, writeFile(fmt.Sprint("file-", number), "first"))
	}
	group, uploader := Timeline{store, "cluster"}.GetGroup(0), fileUploader{}
	var next *Snapshot
	var err error
	for attempt := range uint64(expectedAttemptCount) {
		_, next, err = uploader.uploadFiles(group, fileSystem, uploadRequest{local: local, nonce: attempt, isRetry: attempt > 0})
		if attempt == 0 {
			local.Files[0] = writeFile("file-0", "of a later snapshot")
		}
	}
	testkit.RequireNoError(t, err)
	for _, file := range next.Files {
		testkit.RequireNoError(t, group.CopyFile(file, io.Discard))
	}
	if names := store.ListRecursively(""); len(names) != fileCount {
		t.Errorf("the store has the objects %q, expected %d", names, fileCount)
	}
}
