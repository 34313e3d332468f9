package player

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// stalledReadCluster answers no read of the account "stalled" before stallDuration, and none of "slow" before 2.5 s.
type stalledReadCluster struct{ *fakeCluster }

func (c stalledReadCluster) Read(ctx context.Context, keys ...client.ReadKey) (client.Snapshot, error) {
	endTimes := map[string]time.Duration{"stalled": stallDuration, "slow": 2500 * time.Millisecond}
	if !c.clock.SleepUntil(ctx, trace.NewTime(endTimes[keys[0].Key])) {
		return client.Snapshot{}, client.ErrUnavailable
	}
	return c.fakeCluster.Read(ctx, keys...)
}

func TestStalledReadsDelayNoOtherRead(t *testing.T) {
	const stalledCount = 5000
	formatRead := func(at int, account string) string {
		return fmt.Sprintf(`{"at_ms":%d,"op":"read","accounts":[%q]}`+"\n", at, account)
	}
	text := strings.Repeat(formatRead(1, "stalled"), stalledCount) + formatRead(2, "available") + formatRead(3, "slow")
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(time.Millisecond)
		player := newTestPlayer(t, cluster, newTextSource(text), trace.Shard{})
		player.Cluster, cluster.clock = stalledReadCluster{cluster}, trace.Clock{Origin: time.Now()}
		testkit.RequireNoError(t, player.Play(t.Context(), func(context.Context) (trace.Clock, error) { return cluster.clock, nil }))
		for readIndex, latestAt := range map[int]trace.Time{0: 10_010, stalledCount: 10, stalledCount + 1: 2510} {
			if line := player.reads.newLine(readIndex); line.Error != "" || line.ReceivedAt > latestAt*trace.Millisecond {
				t.Errorf("the read is %+v, expected an answer by %d ms", line, latestAt)
			}
		}
	})
}
