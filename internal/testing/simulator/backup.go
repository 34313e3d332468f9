package simulator

import (
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

const (
	checkpointPollInterval = 100 * time.Millisecond
	maxCheckpointPollCount = 10
)

// Backup is the progress of BeginBackup.
type Backup struct {
	// Epoch is zero until it is selected.
	Epoch uint64
	// Cuts and Checkpoints are indexed by group. An element is nil until the group has reported it.
	Cuts        []*reprisev1.BackupCut
	Checkpoints []*reprisev1.Checkpoint
}

// BeginBackup follows the protocol of a backup's client up to the download, and has the cut checked. Its request
// to each group is delayed by getDelay. It abandons the checkpoints, and does not retry after a node's failure.
func (c *Cluster) BeginBackup(getDelay func(group int) time.Duration) *Backup {
	groupCount := c.Checker.GetShardMap().GetGroupCount()
	backup := &Backup{Cuts: make([]*reprisev1.BackupCut, groupCount), Checkpoints: make([]*reprisev1.Checkpoint, groupCount)}
	checkBackup, unreadCount, uncutCount := c.Checker.BeginBackup(), groupCount, groupCount
	requestCut := func(group int) {
		callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, requestTimeout, func(r *replica.Replica, reply func(*reprisev1.BackupCut, *reprisev1.Error)) {
			replicaapi.BeginBackup(r, backup.Epoch, reply)
		}, func(cut *reprisev1.BackupCut) {
			backup.Cuts[group] = cut
			c.pollCheckpoint(backup, group, maxCheckpointPollCount)
			uncutCount--
			if uncutCount == 0 {
				checkBackup(backup.Epoch)
			}
		})
	}
	var highestEpoch uint64
	for group := range groupCount {
		drawNode := func() *Node { return c.drawTarget(group) }
		callUntilSuccess(c, drawNode, requestTimeout, replicaapi.GetBackupCut, func(cut *reprisev1.BackupCut) {
			highestEpoch = max(highestEpoch, cut.Epoch)
			unreadCount--
			if unreadCount > 0 {
				return
			}
			backup.Epoch = highestEpoch + 1
			for group := range groupCount {
				c.Schedule(getDelay(group), func() { requestCut(group) })
			}
		})
	}
	return backup
}

func (c *Cluster) pollCheckpoint(backup *Backup, group, remainingCount int) {
	callNode(c, c.groups[group][backup.Cuts[group].Slot], requestTimeout, func(r *replica.Replica, reply func(*reprisev1.GetCheckpointResponse, *reprisev1.Error)) {
		replicaapi.GetCheckpoint(r, &reprisev1.GetCheckpointRequest{Epoch: backup.Epoch}, reply)
	}, func(response *reprisev1.GetCheckpointResponse, err *reprisev1.Error) {
		if checkpoint := response.GetCheckpoint(); checkpoint != nil {
			backup.Checkpoints[group] = checkpoint
			c.Checker.ObserveCheckpoint(group, backup.Epoch, checkpoint.StateHash)
		} else if err == nil && remainingCount > 0 {
			c.Schedule(checkpointPollInterval, func() { c.pollCheckpoint(backup, group, remainingCount-1) })
		}
	})
}

// createBackup spreads the requests, so that messages between the groups cross the cut.
func (w *workload) createBackup() {
	w.BeginBackup(func(int) time.Duration { return w.drawDelay() })
}
