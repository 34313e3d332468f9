package simulator

import "time"

// workerCapacity gives a node's workers a finite throughput.
type workerCapacity struct {
	// TaskDuration, unless zero, makes the node execute its tasks one after the other, each for this long.
	TaskDuration time.Duration
	busyUntil    time.Duration
}

// reserveWorker returns the time until a batch that starts now has been executed.
func (n *Node) reserveWorker(taskCount int) time.Duration {
	now := n.cluster.World.Now()
	n.busyUntil = max(n.busyUntil, now) + time.Duration(taskCount)*n.TaskDuration
	return n.busyUntil - now
}
