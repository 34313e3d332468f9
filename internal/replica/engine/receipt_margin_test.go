package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestMessageIDOutlastsItsTTLByAnHourWhileTimersLag(t *testing.T) {
	const ttl = time.Minute
	c := newCluster(t, 1)
	c.runUntilIdle()
	c.states[0].MarkRestored(RestoreOptions{BackupID: "backup", BackupTime: c.time})
	c.advanceTime(24 * time.Hour)
	c.next[0].RestoreUpdates = []*enginepb.RestoreUpdate{{ResumesTimers: true}}
	c.advanceTime(time.Minute)
	var expiryTime int64
	c.observeResult = func(result *Result) {
		for _, receipt := range result.Block.Messages {
			expiryTime = receipt.ExpiryTime
		}
	}
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", "key"), "sender", ttl.Microseconds())
	for _, step := range []struct {
		duration  time.Duration
		isExpired bool
	}{{ttl + limits.DeduplicationMargin - time.Second, false}, {2 * time.Second, true}} {
		c.advanceTime(step.duration)
		if isExpired := c.states[0].GetReceiptTimeLimit() >= expiryTime+limits.DeduplicationMargin.Microseconds(); isExpired != step.isExpired {
			t.Errorf("after another %v, isExpired is %t, expected %t", step.duration, isExpired, step.isExpired)
		}
	}
}
