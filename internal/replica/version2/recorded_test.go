package version2

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// recordedEntry is a committed entry, with the state hash after it and sometimes the memory dump, as the first
// release computed them.
type recordedEntry struct {
	Group, GroupCount int
	Entry, Dump       []byte
	StateHash         uint64
	// BlockHash is the hash of the encoded history block, or zero if it was not recorded.
	BlockHash uint64
	// FollowsRestore is set if the state was marked as restored before the entry.
	FollowsRestore bool
}

// mapData is Data with the hash of package datastore.
type mapData struct {
	values map[string][]byte
	hash   uint64
}

func newMapData() *mapData { return &mapData{values: map[string][]byte{}} }

func (d *mapData) Get(address []byte) []byte { return d.values[string(address)] }

func (d *mapData) GetHash() uint64 { return d.hash }

func (*mapData) Prefetch([]memory.HashedKey) {}

func (d *mapData) Put(address, value []byte) {
	if previous := d.Get(address); previous != nil {
		d.hash -= xxh3.HashSeed(previous, xxh3.Hash(address))
		delete(d.values, string(address))
	}
	if len(value) > 0 {
		d.hash += xxh3.HashSeed(value, xxh3.Hash(address))
		d.values[string(address)] = slices.Clone(value)
	}
}

// readRecordedSchedules reads a file that was recorded with the first release, and never changes.
func readRecordedSchedules(t testing.TB) (schedules [][]recordedEntry) {
	file, err := os.Open("testdata/format-2.json.gz")
	testkit.RequireNoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, json.NewDecoder(content).Decode(&schedules))
	return schedules
}

func TestEntriesAreAppliedAsByTheFirstRelease(t *testing.T) {
	t.Parallel()
	dumpCount := 0
	for scheduleIndex, schedule := range readRecordedSchedules(t) {
		states := map[int]*State{}
		for entryIndex, recorded := range schedule {
			if states[recorded.Group] == nil {
				states[recorded.Group] = New(recorded.Group, recorded.GroupCount, newMapData())
			}
			if err := recorded.replayEntry(states[recorded.Group]); err != nil {
				t.Fatalf("entry %d of schedule %d: %v", entryIndex, scheduleIndex, err)
			}
			if recorded.Dump != nil {
				dumpCount++
			}
		}
	}
	if dumpCount == 0 {
		t.Fatal("the recorded schedules have no dump")
	}
}

// markRestored does what `reprise restore` of the first release did to a backup's state.
func (s *State) markRestored(backupID string) {
	s.root.BackupCut, s.root.Exclusion = nil, nil
	s.root.Restoration = &version2pb.Restoration{
		BackupId: backupID, BackupTime: s.getExpiryTime(), IsPaused: true, HoldsTimers: true,
	}
}

func (r recordedEntry) replayEntry(state *State) error {
	if r.FollowsRestore {
		state.markRestored("recorded")
	}
	// Schedules from unit tests start transactions outside their home groups.
	state.isGroupCountVerified = true
	_, block, err := state.Apply(r.Entry)
	dump, stateHash := state.encodeDump()
	// The order of a table's records may differ, but the header and the size of a dump may not.
	headerBytes := binary.Size(dumpHeader{})
	switch {
	case err != nil:
		return err
	case stateHash != r.StateHash:
		return fmt.Errorf("the state hash is %016x, expected %016x", stateHash, r.StateHash)
	case r.BlockHash != 0 && xxh3.Hash(block) != r.BlockHash:
		return fmt.Errorf("the history block has the hash %016x, expected %016x", xxh3.Hash(block), r.BlockHash)
	case r.Dump == nil:
		return nil
	case len(dump) != len(r.Dump) || !bytes.HasPrefix(dump, r.Dump[:headerBytes]):
		return errors.New("the dump has another header or size than the recorded one")
	case state.root.FormatVersion != FormatVersion:
		// Some schedules come from unit tests whose entries have no version. Load refuses their dumps.
		return nil
	}
	// The replay continues from the recorded dump.
	*state = *New(r.Group, r.GroupCount, state.data)
	_, err = state.Load(bytes.NewReader(r.Dump))
	return err
}

func TestDamagedDumpIsRefused(t *testing.T) {
	t.Parallel()
	var dump []byte
	var loaded *State
	for _, schedule := range readRecordedSchedules(t) {
		state := New(0, schedule[0].GroupCount, newMapData())
		for _, recorded := range schedule[:len(schedule)/2] {
			if recorded.Group == 0 {
				testkit.RequireNoError(t, recorded.replayEntry(state))
			}
		}
		if state.root.FormatVersion == FormatVersion && state.transactionNumbers.GetCount() > 0 {
			dump, _ = state.encodeDump()
			loaded = state
			break
		}
	}
	loadDump := func(dump []byte) error {
		_, err := New(0, loaded.shardMap.GetGroupCount(), loaded.data).Load(bytes.NewReader(dump))
		return err
	}
	testkit.RequireNoError(t, loadDump(dump))
	for offset := DumpPrefixBytes; offset < len(dump); offset++ {
		damaged := slices.Clone(dump)
		damaged[offset] ^= 1 << (offset % 8)
		for _, err := range []error{loadDump(damaged), loadDump(dump[:offset])} {
			if !errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("damage at offset %d gives %v, expected %v", offset, err, platform.ErrCorrupt)
			}
		}
	}
}

// A dump of a state without entries and a dump of format version 1 have the same version in their headers.
func TestDumpOfVersion1IsAcceptedOnlyForInitialState(t *testing.T) {
	t.Parallel()
	dumpAndLoad := func(logTime int64) error {
		source := New(0, 1, newMapData())
		source.root.Time = logTime
		dump, _ := source.encodeDump()
		_, err := New(0, 1, newMapData()).Load(bytes.NewReader(dump))
		return err
	}
	testkit.RequireNoError(t, dumpAndLoad(0))
	err := dumpAndLoad(initialTime)
	if !errors.Is(err, platform.ErrUnsupportedFormat) || !strings.Contains(err.Error(), "has format version 1") {
		t.Errorf("Load returned %v, expected ErrUnsupportedFormat for format version 1", err)
	}
}
