package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// slowContext makes the first sweep take a second, and records the time of each.
type slowContext struct {
	context.Context
	sweepTimes chan time.Time
}

func (c slowContext) Err() error {
	if len(c.sweepTimes) == 0 {
		time.Sleep(time.Second)
	}
	c.sweepTimes <- time.Now()
	return nil
}

func TestLongSweepDoesNotDelayTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lifetime, cancel := context.WithCancel(t.Context())
		defer cancel()
		ctx := slowContext{t.Context(), make(chan time.Time, 10_000)}
		b := &batcher{client: &Client{lifetime: lifetime}, idleSenders: make(chan *batch)}
		b.queues = []*scopeQueue{{writes: writeHeap{{ctx: ctx, batcher: b, callback: func(WriteResult, error) {}}}}}
		b.classWindow.resumeTime = time.Now().Add(time.Hour)
		go b.runScheduler()
		time.Sleep(time.Minute)
		first, second := <-ctx.sweepTimes, <-ctx.sweepTimes
		if interval := second.Sub(first); interval != sweepInterval {
			t.Errorf("the next sweep follows after %v, expected %v", interval, sweepInterval)
		}
	})
}
