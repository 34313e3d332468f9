package inspection

import (
	"encoding/base64"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzListCursor passes each accepted cursor through the coordinator and a group's scan.
func FuzzListCursor(f *testing.F) {
	newListing := func() *listing {
		return &listing{shardMap: keyspace.NewInitialShardMap(2), filter: &reprisev1.TransactionFilter{}, pageSize: 2, buffers: make([]*reprisev1.ScanTransactionsResponse, 2)}
	}
	seed := newListing()
	_ = seed.loadCursor("")
	seed.cursor.Positions[0].Coordinates = []uint64{1, 2, 3, 4, 5}
	f.Add(wire.Encode(&seed.cursor))
	seed.cursor.Finished, seed.cursor.Positions[0].Coordinates = true, []uint64{1, 1}
	f.Add(wire.Encode(&seed.cursor))
	blocks := []*historypb.Block{{Sequence: 1, Time: 1, Outcomes: []*historypb.Outcome{{Id: "a"}, {Id: "b"}, {Id: "c"}}}}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		l := newListing()
		if l.loadCursor(base64.RawURLEncoding.EncodeToString(encoded)) != nil || l.advancePhase() {
			return
		}
		for group, position := range l.cursor.Positions {
			scan, err := groupview.NewScan(group, l.shardMap, &reprisev1.ScanTransactionsRequest{Finished: l.cursor.Finished, Position: position, MaxCount: 2})
			if err != nil {
				return
			}
			if l.cursor.Finished {
				err := scan.AddFinished(func(uint64, func(*historypb.Block) bool) ([]*historypb.Block, error) { return blocks, nil })
				if err != nil && len(position.Coordinates) > 2 { // The position names a run of copies that blocks lacks.
					return
				}
				testkit.RequireNoError(t, err)
			} else if !scan.IsBeginning() {
				testkit.RequireNoError(t, scan.AddOpen(replica.OpenSlice{Cursor: *scan.GetOpenCursor()}))
			}
			l.buffers[group] = scan.Finish()
		}
		l.mergeBuffers()
		if len(l.response.Transactions) > l.pageSize {
			t.Fatalf("the page has %d transactions, the limit is %d", len(l.response.Transactions), l.pageSize)
		}
	})
}
