package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// recordedEntry is a committed entry, with the state hash after it and sometimes the memory dump, as an earlier
// release computed them.
type recordedEntry struct {
	Group, GroupCount int
	Entry, Dump       []byte
	StateHash         uint64
	// AttestedHash and the hash of the encoded history block are zero unless they were recorded.
	AttestedHash, BlockHash uint64
	// FollowsRestore is set if the state was marked as restored before the entry.
	FollowsRestore bool
}

// The test fails for a change to Apply that lacks its guard. The file was recorded with the last release of format
// version 2, and never changes.
func TestFormatVersion2IsAppliedAsByItsRelease(t *testing.T) {
	replayRecordedLogs(t, "testdata/format-2.json.gz")
}

func replayRecordedLogs(t *testing.T, path string) {
	file, err := os.Open(path)
	testkit.RequireNoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	var schedules [][]recordedEntry
	testkit.RequireNoError(t, json.NewDecoder(content).Decode(&schedules))

	dumpCount := 0
	for scheduleIndex, schedule := range schedules {
		groups := map[int]*groupLog{}
		for entryIndex, recorded := range schedule {
			if groups[recorded.Group] == nil {
				groups[recorded.Group] = newGroupLog(recorded.Group, engine.New(recorded.Group, recorded.GroupCount))
			}
			err := recorded.replayEntry(groups[recorded.Group])
			if err != nil {
				t.Fatalf("entry %d of schedule %d: %v; guard the change with a format version", entryIndex, scheduleIndex, err)
			}
			if recorded.Dump != nil {
				dumpCount++
			}
		}
	}
	if dumpCount == 0 {
		t.Fatalf("%s has no dump", path)
	}
}

func (r recordedEntry) replayEntry(g *groupLog) error {
	entry := &enginepb.Entry{}
	decodeMessage(r.Entry, entry)
	if r.FollowsRestore {
		g.state.MarkRestored("recorded")
	}
	blockHash := xxh3.Hash(g.state.Apply(entry).EncodedBlock)
	stateHash, attestedHash := g.state.GetHash(), g.state.GetAttestedHash()
	switch {
	case stateHash != r.StateHash:
		return fmt.Errorf("the state hash is %016x, expected %016x, after {%.2000s}", stateHash, r.StateHash, entry)
	case r.AttestedHash != 0 && attestedHash != r.AttestedHash:
		return fmt.Errorf("the attested hash is %016x, expected %016x", attestedHash, r.AttestedHash)
	case r.BlockHash != 0 && blockHash != r.BlockHash:
		return fmt.Errorf("the history block has the hash %016x, expected %016x", blockHash, r.BlockHash)
	case r.Dump != nil:
		return r.loadDump(g)
	}
	return nil
}

// loadDump compares the dump of the state with the recorded one, and continues from the latter.
func (r recordedEntry) loadDump(g *groupLog) error {
	// The order of a table's records may differ, but the header and the size may not.
	const headerBytes = 20
	g.recordCut(0)
	if len(g.cuts[0].dump) != len(r.Dump) || !bytes.HasPrefix(g.cuts[0].dump, r.Dump[:headerBytes]) {
		return errors.New("the dump has another header or size than the recorded one")
	}
	g.cuts = nil
	// Some schedules come from unit tests whose entries have no version. Their dumps have the unsupported version 1.
	if binary.LittleEndian.Uint32(r.Dump) < formatversion.Min {
		return nil
	}
	g.state = engine.New(r.Group, r.GroupCount)
	g.state.AttachData(g.data)
	return g.state.Load(bytes.NewReader(r.Dump))
}
