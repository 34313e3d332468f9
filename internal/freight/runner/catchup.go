package runner

import (
	"context"
	"sync"

	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// catchUpRecorder is a cluster that measures how long the nodes that Recover starts take to catch up.
type catchUpRecorder struct {
	*localcluster.Cluster
	// ctx ends the measurements, which run in goroutines.
	ctx        context.Context
	goroutines *sync.WaitGroup
	clock      trace.Clock
	run        *Run
}

func (c catchUpRecorder) Recover() error {
	downNodes, restartedAt := c.ListDownNodes(), c.clock.GetTime()
	if err := c.Cluster.Recover(); err != nil {
		return err
	}
	for _, id := range downNodes {
		restart := &summary.Restart{Node: id.String(), At: restartedAt, CatchUp: trace.Never, HistoryCatchUp: trace.Never}
		c.run.restarts = append(c.run.restarts, restart)
		c.goroutines.Go(func() {
			if c.WaitUntilCaughtUp(c.ctx, id, false) == nil {
				restart.CatchUp = c.clock.GetTime() - restartedAt
			}
			if c.WaitUntilCaughtUp(c.ctx, id, true) == nil {
				restart.HistoryCatchUp = c.clock.GetTime() - restartedAt
			}
		})
	}
	return nil
}
