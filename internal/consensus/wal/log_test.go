package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const testDirectory = "/node/log"

func openLog(t testing.TB, fileSystem platform.FileSystem, segmentBytes int64) *Log {
	t.Helper()
	log, err := Open(Config{FileSystem: fileSystem, Directory: testDirectory, SegmentBytes: segmentBytes})
	testkit.RequireNoError(t, err)
	return log
}

// makeEntries returns entries whose data is determined by their index and term.
func makeEntries(firstIndex, term uint64, count, dataBytes int) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, count)
	for i := range entries {
		index := firstIndex + uint64(i)
		entries[i] = &raftpb.Entry{Index: &index, Term: &term}
		if dataBytes > 0 {
			pattern := fmt.Appendf(nil, "%d/%d;", index, term)
			entries[i].Data = bytes.Repeat(pattern, dataBytes/len(pattern)+1)[:dataBytes]
		}
		if index%7 == 0 {
			entries[i].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return entries
}

func makeHardState(term, vote, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
}

func isSameEntry(a, b *raftpb.Entry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
}

func readAllEntries(t testing.TB, log *Log) []*raftpb.Entry {
	t.Helper()
	entries, err := log.GetEntries(log.GetFirstIndex(), log.GetLastIndex()+1, math.MaxUint64)
	testkit.RequireNoError(t, err)
	return entries
}

func requireEntries(t testing.TB, log *Log, expected []*raftpb.Entry) {
	t.Helper()
	actual := readAllEntries(t, log)
	if len(actual) != len(expected) {
		t.Fatalf("log has %d entries, expected %d", len(actual), len(expected))
	}
	for i := range actual {
		if !isSameEntry(actual[i], expected[i]) {
			t.Fatalf("entry is %.200v, expected %.200v", actual[i], expected[i])
		}
	}
}

func TestBoundsFollowRaftStorage(t *testing.T) {
	log := openLog(t, simulation.NewDisk(1).Mount(), 0)
	if term, err := log.GetTerm(0); log.GetFirstIndex() != 1 || log.GetLastIndex() != 0 || term != 0 || err != nil || !raft.IsEmptyHardState(log.GetHardState()) {
		t.Fatalf("new log has range [%d, %d], term %d, error %v", log.GetFirstIndex(), log.GetLastIndex(), term, err)
	}
	testkit.RequireNoError(t, log.Append(makeHardState(3, 2, 1), makeEntries(1, 3, 10, 100), true))
	testkit.RequireNoError(t, log.Append(&raftpb.HardState{}, nil, true))
	testkit.RequireNoError(t, log.Compact(4))
	testkit.RequireNoError(t, log.Compact(2))
	if !proto.Equal(log.GetHardState(), makeHardState(3, 2, 1)) {
		t.Errorf("hard state is %v", log.GetHardState())
	}
	// Raft compares these errors with ==.
	for index, expected := range map[uint64]error{3: raft.ErrCompacted, 4: nil, 10: nil, 11: raft.ErrUnavailable} {
		if _, err := log.GetTerm(index); err != expected {
			t.Errorf("GetTerm(%d) returned %v, expected %v", index, err, expected)
		}
	}
	for bounds, expected := range map[[2]uint64]error{{4, 6}: raft.ErrCompacted, {5, 11}: nil, {11, 11}: nil, {5, 12}: raft.ErrUnavailable} {
		if _, err := log.GetEntries(bounds[0], bounds[1], 0); err != expected {
			t.Errorf("GetEntries(%v) returned %v, expected %v", bounds, err, expected)
		}
	}
	for maxBytes, expected := range map[uint64]int{0: 1, 200: 1, 400: 3, math.MaxUint64: 6} {
		if entries, _ := log.GetEntries(5, 11, maxBytes); len(entries) != expected {
			t.Errorf("maxBytes %d gave %d entries, expected %d", maxBytes, len(entries), expected)
		}
	}
	if err := log.Compact(11); !errors.Is(err, raft.ErrUnavailable) {
		t.Errorf("Compact beyond the last index returned %v", err)
	}
	for _, entries := range [][]*raftpb.Entry{makeEntries(4, 4, 1, 0), makeEntries(12, 4, 1, 0), append(makeEntries(11, 4, 1, 0), makeEntries(13, 4, 1, 0)...)} {
		if log.Append(nil, entries, true) == nil {
			t.Errorf("Append accepted %v", entries)
		}
	}
	requireEntries(t, log, makeEntries(5, 3, 6, 100))
	testkit.RequireNoError(t, log.Close())
	if err := log.Append(nil, makeEntries(11, 4, 1, 0), true); err != ErrClosed {
		t.Errorf("Append after Close returned %v", err)
	}
}

func TestProtobufOverheadIsAnUpperBound(t *testing.T) {
	entry := makeEntries(math.MaxUint64-1, math.MaxUint64, 1, 4<<20)[0]
	entry.Type = raftpb.EntryConfChangeV2.Enum()
	if overhead := proto.Size(entry) - len(entry.Data); overhead > protobufOverheadBytes {
		t.Fatalf("overhead is %d bytes, the limit is %d", overhead, protobufOverheadBytes)
	}
}

func TestAppendUsesOneWriteAndOneSync(t *testing.T) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), 0)
	testkit.RequireNoError(t, log.Append(nil, makeEntries(1, 1, 1, 10), true))
	before := device.GetOperationCount()
	for i := range uint64(100) {
		testkit.RequireNoError(t, log.Append(makeHardState(1, 1, i), makeEntries(2+5*i, 1, 5, 1000), true))
	}
	if count := device.GetOperationCount() - before; count != 200 {
		t.Fatalf("100 appends used %d operations, expected 200", count)
	}
}

func TestDiskUsageIsBounded(t *testing.T) {
	const segmentBytes = 64 << 10
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), segmentBytes)
	measureUsage := func() (total int64) {
		for _, file := range device.ListFiles() {
			total += file.Size
		}
		return total
	}
	testkit.RequireNoError(t, log.Append(nil, makeEntries(1, 1, 1, 10), true))
	if usage := measureUsage(); usage > 8<<10 {
		t.Fatalf("a log with one entry uses %d bytes", usage)
	}
	for index := uint64(2); index <= 1000; index++ {
		testkit.RequireNoError(t, log.Append(nil, makeEntries(index, 1, 1, 3900), true))
	}
	if total, tail, none := log.GetBytesAfter(0), log.GetBytesAfter(990), log.GetBytesAfter(1000); total < 999*3900 || total > 1000*4096 || tail < 39000 || tail > 40960 || none != 0 {
		t.Fatalf("GetBytesAfter is %d for all entries, %d for 10 and %d for none", total, tail, none)
	}
	testkit.RequireNoError(t, log.Compact(1000))
	usage := measureUsage()
	if limit := int64(maxSpareFiles+2) * segmentBytes; usage > limit {
		t.Fatalf("compacted log uses %d bytes, the limit is %d", usage, limit)
	}
	for index := uint64(1001); index <= 1050; index++ {
		testkit.RequireNoError(t, log.Append(nil, makeEntries(index, 1, 1, 3900), true))
	}
	if growth := measureUsage() - usage; growth > segmentBytes {
		t.Fatalf("the log grew by %d bytes although it has spare files", growth)
	}
}

func TestEntriesBeyondTheCacheAreVerified(t *testing.T) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), 4<<20)
	entries := makeEntries(1, 1, 20, 1<<20)
	for i := range entries {
		testkit.RequireNoError(t, log.Append(nil, entries[i:i+1], false))
	}
	requireEntries(t, log, entries)
	for _, file := range device.ListFiles() {
		if strings.HasSuffix(file.Path, segmentSuffix) {
			testkit.RequireNoError(t, device.FlipByte(file.Path, 1000))
		}
	}
	if _, err := log.GetEntries(1, 2, 0); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("reading a damaged entry returned %v", err)
	}
	if _, err := log.GetEntries(7, 21, math.MaxUint64); err != nil {
		t.Errorf("reading cached entries returned %v", err)
	}
}

// observedFileSystem calls beforeSync ahead of each file sync.
type observedFileSystem struct {
	platform.FileSystem
	beforeSync func()
}

type observedFile struct {
	platform.File
	owner *observedFileSystem
}

func (b *observedFileSystem) Open(path string) (platform.File, error) {
	file, err := b.FileSystem.Open(path)
	return observedFile{file, b}, err
}

func (b *observedFileSystem) Create(path string) (platform.File, error) {
	file, err := b.FileSystem.Create(path)
	return observedFile{file, b}, err
}

func (f observedFile) Sync() error {
	f.owner.beforeSync()
	return f.File.Sync()
}

// The reads run inside the sync, so a mutex that readers share with writers would deadlock.
func TestReadersDoNotWaitForSyncs(t *testing.T) {
	fileSystem := &observedFileSystem{FileSystem: simulation.NewDisk(1).Mount(), beforeSync: func() {}}
	log := openLog(t, fileSystem, 1024)
	readCount := 0
	fileSystem.beforeSync = func() {
		readAllEntries(t, log)
		log.GetHardState()
		log.GetBytesAfter(0)
		readCount++
	}
	for index := uint64(1); index <= 5; index++ {
		testkit.RequireNoError(t, log.Append(nil, makeEntries(index, 1, 1, 1000), true))
	}
	testkit.RequireNoError(t, log.Compact(3))
	testkit.RequireNoError(t, log.Reset(10, 2))
	if readCount != 12 {
		t.Fatalf("%d reads ran, expected 12", readCount)
	}
}

func TestConcurrentUseOnRealFiles(t *testing.T) {
	const recoveredCount, lastIndex, dataBytes = 300, 600, 2000
	config := Config{FileSystem: disk.OS{}, Directory: t.TempDir(), SegmentBytes: 32 << 10}
	log, err := Open(config)
	testkit.RequireNoError(t, err)
	for index := uint64(1); index <= recoveredCount; index += 10 {
		testkit.RequireNoError(t, log.Append(nil, makeEntries(index, 1, 10, dataBytes), false))
	}
	testkit.RequireNoError(t, log.Close())
	log, err = Open(config) // The cache is now empty, so readers use the segments that Compact recycles.
	testkit.RequireNoError(t, err)

	var group sync.WaitGroup
	group.Go(func() {
		for index := uint64(recoveredCount + 1); index <= lastIndex; index++ {
			if err := log.Append(nil, makeEntries(index, 1, 1, dataBytes), index%50 == 0); err != nil {
				t.Error(err)
				return
			}
		}
	})
	group.Go(func() {
		for index := uint64(10); index <= recoveredCount; index += 10 {
			if err := log.Compact(index); err != nil {
				t.Error(err)
			}
		}
	})
	for range 2 {
		group.Go(func() {
			for first := uint64(1); first <= recoveredCount && !t.Failed(); first = log.GetFirstIndex() {
				entries, err := log.GetEntries(first, recoveredCount+1, math.MaxUint64)
				if err != nil && err != raft.ErrCompacted {
					t.Error(err)
				}
				for i, expected := range makeEntries(first, 1, len(entries), dataBytes) {
					if !isSameEntry(entries[i], expected) {
						t.Errorf("entry %d differs", expected.GetIndex())
					}
				}
			}
		})
	}
	group.Wait()
	testkit.RequireNoError(t, log.Close())
	log, err = Open(config)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, log.Compact(recoveredCount))
	requireEntries(t, log, makeEntries(recoveredCount+1, 1, lastIndex-recoveredCount, dataBytes))
	testkit.RequireNoError(t, log.Close())
}
