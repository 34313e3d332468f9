package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/formatversion"
	"github.com/gendry-freight/reprise/internal/keyspace"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
)

func TestMarginNeedsFormatVersion(t *testing.T) {
	const entryTime, ttl, margin = 1_000_000, 500, 70_000
	for version, expectedExpiry := range map[uint32]int64{formatversion.Min: entryTime + ttl, formatversion.TimerMargins: entryTime + ttl + margin} {
		state := New(0, 1)
		state.AttachData(mapData{})
		content := &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Channel, "jobs", "key"), Id: "message"}
		result := state.Apply(&enginepb.Entry{
			FormatVersion: version, Time: entryTime, LatestTime: entryTime + margin, ElapsedTime: 1,
			Messages: []*enginepb.Message{{Content: content, Ttl: ttl}},
		})
		if expiry := result.Block.Messages[0].ExpiryTime; expiry != expectedExpiry {
			t.Errorf("under version %d the expiry time is %d, expected %d", version, expiry, expectedExpiry)
		}
		if version == formatversion.Min {
			if state.root.MonotonicTime != 0 || state.timers.GetCount() != 1 {
				t.Errorf("version 1 has the monotonic time %d and %d timers, expected 0 and 1", state.root.MonotonicTime, state.timers.GetCount())
			}
			continue
		}
		state.Apply(&enginepb.Entry{FormatVersion: version, Time: entryTime + ttl, ElapsedTime: ttl, TimerBudget: 1})
		if count := state.timers.GetCount(); count != 0 || state.root.MonotonicTimerCount != 0 {
			t.Errorf("%d timer items and %d monotonic timers remain after the TTL, expected none", count, state.root.MonotonicTimerCount)
		}
	}
}
