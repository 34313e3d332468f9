package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"

	"github.com/gendry-freight/reprise/internal/engine"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testkit"
)

// recordedEntry is a committed entry of a simulated schedule, with the state hash after it and sometimes the
// memory dump, as an earlier release computed them.
type recordedEntry struct {
	Group, GroupCount int
	Entry, Dump       []byte
	StateHash         uint64
}

// An executable with a limit on its format version shares this tree's Apply, so upgrade tests cannot see a change
// that lacks its guard. The file was recorded with the release that has only format version 1, and never changes.
func TestFormatVersion1IsAppliedAsByItsRelease(t *testing.T) {
	file, err := os.Open("testdata/format-1.json.gz")
	testkit.RequireNoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	var schedules [][]recordedEntry
	testkit.RequireNoError(t, json.NewDecoder(content).Decode(&schedules))

	dumpCount := 0
	for scheduleIndex, schedule := range schedules {
		groups := map[int]*groupLog{}
		for position, recorded := range schedule {
			if groups[recorded.Group] == nil {
				groups[recorded.Group] = newGroupLog(recorded.Group, recorded.GroupCount)
			}
			g, entry := groups[recorded.Group], &enginepb.Entry{}
			testkit.RequireNoError(t, entry.UnmarshalVT(recorded.Entry))
			if g.state.Apply(entry); g.state.GetHash() != recorded.StateHash {
				t.Fatalf("entry %d of schedule %d gives the state hash %016x, expected %016x; guard the change with a format version",
					position, scheduleIndex, g.state.GetHash(), recorded.StateHash)
			}
			if recorded.Dump == nil {
				continue
			}
			dumpCount++
			// The order of a table's records may differ, but the header and the size may not.
			const headerBytes = 20
			if g.recordCut(0); len(g.cuts[0].dump) != len(recorded.Dump) || !bytes.HasPrefix(g.cuts[0].dump, recorded.Dump[:headerBytes]) {
				t.Fatalf("the dump after entry %d of schedule %d has another header or size than the recorded one", position, scheduleIndex)
			}
			g.state, g.cuts = engine.New(recorded.Group, recorded.GroupCount), nil
			g.state.AttachData(g.data)
			testkit.RequireNoError(t, g.state.Load(bytes.NewReader(recorded.Dump)))
		}
	}
	if dumpCount == 0 {
		t.Fatal("the file has no dump")
	}
}
