package feed

import (
	"context"
	"fmt"
	"sync"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// heartbeatTimeout is far above the pauses of a loaded player.
const heartbeatTimeout = 30 * trace.Second

// Heartbeat tells that a player is running, or how it has ended.
type Heartbeat struct {
	// StartedAt identifies the run. It is a result of WaitForShards.
	StartedAt   trace.Time  `json:"started_ms"`
	Shard       trace.Shard `json:"shard"`
	HasFinished bool        `json:"finished"`
	// Failure is set if the player ends before the others can finish.
	Failure string `json:"failure"`
}

// heartbeats lets the players of a run stop when one of them has failed. It is safe for concurrent use.
type heartbeats struct {
	mutex sync.Mutex
	runs  map[trace.Time]*monitoredRun
}

type monitoredRun struct {
	// lastTimes has the latest heartbeat of each player that has sent one, or Never once it has finished.
	lastTimes map[int]trace.Time
	failure   string
}

// recordHeartbeat returns the first failure of the run, or "".
func (h *heartbeats) recordHeartbeat(heartbeat Heartbeat, now trace.Time) (failure string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.runs == nil {
		h.runs = map[trace.Time]*monitoredRun{}
	}
	run := h.runs[heartbeat.StartedAt]
	if run == nil {
		run = &monitoredRun{lastTimes: map[int]trace.Time{}}
		h.runs[heartbeat.StartedAt] = run
	}
	run.lastTimes[heartbeat.Shard.Index] = max(run.lastTimes[heartbeat.Shard.Index], now)
	if heartbeat.HasFinished {
		run.lastTimes[heartbeat.Shard.Index] = trace.Never
	}
	if run.failure == "" && heartbeat.Failure != "" {
		run.failure = fmt.Sprintf("player %v has failed: %s", heartbeat.Shard, heartbeat.Failure)
	}
	for index := 0; index < min(heartbeat.Shard.Count, trace.MaxShardCount) && run.failure == ""; index++ {
		if now-max(run.lastTimes[index], heartbeat.StartedAt) > heartbeatTimeout {
			run.failure = fmt.Sprintf("player %d/%d has sent no heartbeat for %v", index, heartbeat.Shard.Count, heartbeatTimeout.ToDuration())
		}
	}
	return run.failure
}

// SendHeartbeat returns the first failure of a player of the run, or "".
func (c *Client) SendHeartbeat(ctx context.Context, heartbeat Heartbeat) (failure string, err error) {
	err = c.postForValue(ctx, heartbeatPath, heartbeat, &failure)
	return failure, err
}
