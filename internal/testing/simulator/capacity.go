package simulator

import "time"

// workerCapacity gives a node's workers a finite throughput.
type workerCapacity struct {
	// TaskDuration, unless zero, makes the node execute its tasks one after the other, each for this long.
	TaskDuration time.Duration
	// ExecutedTaskCount counts the tasks of all of the node's processes.
	ExecutedTaskCount int
	busyUntil         time.Duration
}

// reserveWorker returns the time until a batch that starts now has been executed.
func (n *Node) reserveWorker(taskCount int) time.Duration {
	now := n.cluster.World.Now()
	n.busyUntil = max(n.busyUntil, now) + time.Duration(taskCount)*n.TaskDuration
	n.ExecutedTaskCount += taskCount
	return n.busyUntil - now
}
