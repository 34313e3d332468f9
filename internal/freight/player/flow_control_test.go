package player

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const stallDuration = 10 * time.Second

// stalledCluster delays the starts of group 0 until stallDuration.
type stalledCluster struct {
	*fakeCluster
	stalledCount atomic.Int64
}

func (c *stalledCluster) StartAsync(ctx context.Context, request client.StartRequest, callback client.Callback) error {
	if keyspace.GetHome(request.ID, c.GetGroupCount()) != 0 {
		return c.fakeCluster.StartAsync(ctx, request, callback)
	}
	c.stalledCount.Add(1)
	time.AfterFunc(time.Until(c.clock.Origin.Add(stallDuration)), func() { _ = c.fakeCluster.StartAsync(ctx, request, callback) })
	return nil
}

// playWithStalledGroup returns how many starts had been submitted to group 0, and acknowledged by group 1, during the stall.
func playWithStalledGroup(t *testing.T, countPerGroup, documentBytes, maxOutstanding int) (stalledCount, startedCount int) {
	document := strings.Repeat("x", documentBytes)
	source := func(consume func(*trace.Event) error) (err error) {
		for number, emittedCount := 0, 0; emittedCount < 2*countPerGroup && err == nil; number++ {
			if id := fmt.Sprint("c-", number); keyspace.GetHome(id, 2) == emittedCount%2 {
				emittedCount++
				err = consume(&trace.Event{
					Operation: trace.OperationContract, At: trace.Time(emittedCount) * trace.Millisecond, Contract: id,
					Shipper: "s", Carrier: "k", Deadline: trace.NewTime(time.Hour), Document: document,
				})
			}
		}
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := &stalledCluster{fakeCluster: newFakeCluster(time.Microsecond)}
		player := newTestPlayer(t, cluster.fakeCluster, source, trace.Shard{})
		player.Cluster, player.MaxOutstanding, cluster.clock = cluster, maxOutstanding, trace.Clock{Origin: time.Now()}
		played := make(chan error)
		go func() {
			played <- player.Play(t.Context(), func(context.Context) (trace.Clock, error) { return cluster.clock, nil })
		}()
		time.Sleep(stallDuration - time.Second)
		stalledCount, startedCount = int(cluster.stalledCount.Load()), player.TakeProgress().StartedCount
		testkit.RequireNoError(t, <-played)
		if count := player.TakeProgress().StartedCount; count != 2*countPerGroup {
			t.Errorf("%d contracts started, expected %d", count, 2*countPerGroup)
		}
	})
	return stalledCount, startedCount
}

func TestFullQueueDelaysNoOtherGroup(t *testing.T) {
	const queueLength, countPerGroup = 1024, 1500
	stalledCount, startedCount := playWithStalledGroup(t, countPerGroup, maxSubmittedBytes/queueLength-writeBytes, 0)
	if stalledCount != queueLength || startedCount != countPerGroup {
		t.Errorf("group 0 got %d starts and group 1 %d, expected %d and %d", stalledCount, startedCount, queueLength, countPerGroup)
	}
}

func TestClosedLoopLimitsOutstandingWrites(t *testing.T) {
	if stalledCount, startedCount := playWithStalledGroup(t, 100, 0, 10); stalledCount != 10 || startedCount != 9 {
		t.Errorf("group 0 got %d starts and group 1 %d, expected 10 and 9", stalledCount, startedCount)
	}
}
