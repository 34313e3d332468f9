package simulator

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxTaskBacklog exceeds every timeout of the attestations, and is far below the limit of the liveness check.
const maxTaskBacklog = 20 * time.Second

// workerCapacity gives a node's workers a finite throughput.
type workerCapacity struct {
	// TaskDuration, unless zero, makes the node execute its tasks one after the other, each for this long.
	TaskDuration time.Duration
	// ExecutedTaskCount counts the tasks of all of the node's processes.
	ExecutedTaskCount int
	busyUntil         time.Duration
	// maxBusyUntil, unless zero, is when a fault that has set TaskDuration stops delaying the queued tasks.
	maxBusyUntil time.Duration
}

// reserveWorker returns the time until a batch that starts now has been executed.
func (n *Node) reserveWorker(taskCount int) time.Duration {
	now := n.cluster.World.Now()
	n.busyUntil = max(n.busyUntil, now) + time.Duration(taskCount)*n.TaskDuration
	if n.maxBusyUntil != 0 {
		n.busyUntil = max(now, min(n.busyUntil, n.maxBusyUntil))
	}
	n.ExecutedTaskCount += taskCount
	return n.busyUntil - now
}

// applyCapacity gives a node's state stage a finite throughput.
type applyCapacity struct {
	// GetApplyDuration, unless nil, returns for how long the state stage stalls after it has applied entry.
	GetApplyDuration func(entry *enginepb.Entry) time.Duration
	applyEndTime     time.Duration
}

func (n *Node) chargeApplyDuration(data []byte) {
	if n.GetApplyDuration != nil && len(data) > 0 {
		now := n.cluster.World.Now()
		n.applyEndTime = max(n.applyEndTime, now) + n.GetApplyDuration(decodeEntry(data))
		n.StallStage(platform.StageState, n.applyEndTime-now)
	}
}

// slowDownTasks makes each task in the group of node cost time, by a factor of up to two more on some nodes.
func (f *faultInjector) slowDownTasks(node *Node) {
	duration, members := drawElement(f.random, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond), f.groups[node.ID.Group]
	for _, member := range members {
		member.TaskDuration = f.drawDuration(duration, 2*duration)
		member.maxBusyUntil = f.World.Now() + maxTaskBacklog
	}
	f.beginFault("slow tasks", node, func() {
		for _, member := range members {
			member.TaskDuration = 0
		}
	})
}
