package read

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The sample has the write "c" at 10. The engine repeats the present value before each write.
func TestReadsAndExportsOrderUnlockedWritesByTimestampAndWriter(t *testing.T) {
	address := keyspace.NewAddress(keyspace.Map, "name", "key")
	newWrite := func(timestamp int64, writerID string) engine.Change {
		return engine.Change{Address: address, Timestamp: timestamp, WriterID: []byte(writerID), Value: []byte(writerID), PreviousValue: []byte("c")}
	}
	entries := [][]engine.Change{
		{newWrite(10, "c"), newWrite(30, "h")},
		{newWrite(30, "h"), newWrite(5, "a")},
		{newWrite(30, "h"), newWrite(10, "b")},
		{newWrite(30, "h"), newWrite(20, "f")},
		{newWrite(30, "h"), newWrite(20, "e"), newWrite(30, "h"), newWrite(30, "g")},
	}
	for timestamp, expected := range map[int64]string{10: "c", 19: "c", 20: "f", 29: "f", 30: "h"} {
		logs := newChangeLogs()
		opened := logs.openSample(address, []byte("c"))
		export := &valueExport{scan: &datastore.Scan{}, session: &readSession{closesAtReply: true}}
		for _, changes := range entries {
			logs.recordChanges(changes, 10)
			export.recordChanges(changes)
		}
		export.handleReply(&peerpb.ReadReply{Timestamp: timestamp})
		readValue, exportedValue := opened.getValue(opened.getChangeAt(timestamp)), export.changed[keyspace.GetShard(address)][string(address)]
		if string(readValue) != expected || string(exportedValue) != expected {
			t.Errorf("at %d, the read returns %q and the export %q, expected %q", timestamp, readValue, exportedValue, expected)
		}
	}
}
