package replica

import (
	"path/filepath"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// overdueTimersPerEvent bounds the time for which GetRestoreStatus occupies the loop.
const overdueTimersPerEvent = 1024

// LoadedCheckpoint is the state of a backup's checkpoint outside a running replica. Its methods block.
type LoadedCheckpoint struct {
	replica   *Replica
	directory string
}

// LoadCheckpoint loads the state files in directory and verifies the state hash. It uses the fields Self,
// GroupCount, FileSystem and Engine of config, and keeps a working copy under config.Directory until Close.
func LoadCheckpoint(config Config, directory string) (_ *LoadedCheckpoint, err error) {
	r := &Replica{config: config, openData: &dataRegistry{}}
	r.state, r.data, err = r.loadState(directory)
	if err != nil {
		return nil, err
	}
	return &LoadedCheckpoint{r, directory}, nil
}

// Describe returns what the replica that wrote the checkpoint reported, without the files.
func (c *LoadedCheckpoint) Describe() *reprisev1.Checkpoint { return c.replica.describeState() }

// MarkRestored rewrites the state files as the first snapshot of a restored group.
func (c *LoadedCheckpoint) MarkRestored(backupID string) error {
	c.replica.state.RaiseVersionForRestore()
	c.replica.state.MarkRestored(backupID)
	frozen := c.replica.state.Freeze()
	defer frozen.Release()
	return c.replica.dumpMemory(frozen, filepath.Join(c.directory, memoryFileName))
}

// Close deletes the working copy.
func (c *LoadedCheckpoint) Close() error { return c.replica.openData.shutDown() }

// GetRestoreStatus returns the pause of this group, without the endpoints.
func (r *Replica) GetRestoreStatus(done func(*reprisev1.RestoreStatus, *reprisev1.Error)) {
	runAfterReadIndex(r, done, func() {
		restoration := r.state.GetRestoration()
		status := &reprisev1.RestoreStatus{
			Group: uint32(r.config.Self.Group), BackupId: restoration.GetBackupId(), BackupTimeMicros: restoration.GetBackupTime(),
			IsPaused: restoration.GetIsPaused(), HoldsTimers: restoration.GetHoldsTimers(), OpenTransactionCount: uint64(r.state.GetUsage().OpenTransactionCount),
			FormatVersion: r.state.GetFormatVersion(),
		}
		if !status.HoldsTimers {
			done(status, nil)
			return
		}
		r.countOverdueTimers(r.state.BeginOverdueScan(r.clock.GetTime()), status, done)
	})
}

func (r *Replica) countOverdueTimers(
	scan *engine.OverdueScan, status *reprisev1.RestoreStatus, done func(*reprisev1.RestoreStatus, *reprisev1.Error),
) {
	isComplete := r.state.ContinueOverdueScan(scan, overdueTimersPerEvent)
	if !isComplete {
		r.config.Loop.After(0, func() { r.countOverdueTimers(scan, status, done) })
		return
	}
	status.OverdueTransactionCount, status.OverdueTransactionIds = scan.PastDeadline.Count, scan.PastDeadline.IDs
	status.OverdueTimeoutCount, status.OverdueTimeoutIds = scan.PastTimeout.Count, scan.PastTimeout.IDs
	status.OverdueMessageCount = scan.MessageCount
	done(status, nil)
}

// ResumeRestore ends the pause of a restored group. It has no effect once the timers are running.
func (r *Replica) ResumeRestore(request *reprisev1.ResumeRestoreRequest, done func(*reprisev1.ResumeRestoreResponse, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	if r.state.GetRestoration() == nil {
		done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "group %d was not restored from a backup", r.config.Self.Group))
		return
	}
	r.leader.ResumeRestore(&enginepb.Resumption{HoldsTimers: request.HoldTimers, RepeatsRequests: request.RepeatRequests}, func(isApplied bool) {
		if !isApplied {
			done(nil, r.newLostLeaderError("ended its pause"))
			return
		}
		r.config.Logger.Info("resumed after a restore", "hold_timers", request.HoldTimers, "repeat_requests", request.RepeatRequests)
		done(&reprisev1.ResumeRestoreResponse{}, nil)
	})
}
