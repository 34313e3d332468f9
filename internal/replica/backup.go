package replica

import (
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// maxEpochStep keeps a wrong request from using up the epochs, which never decrease.
const maxEpochStep = 1 << 24

// runAfterReadIndex calls action once this leader has applied everything that was committed before the call.
func runAfterReadIndex[T any](r *Replica, done func(T, *reprisev1.Error), action func()) {
	var zero T
	if err := r.CheckServing(); err != nil {
		done(zero, err)
		return
	}
	r.consensus.ReadIndex(func(err error) {
		if err != nil {
			done(zero, r.newUnavailableError(err))
		} else {
			action()
		}
	})
}

func (r *Replica) describeBackupCut() *reprisev1.BackupCut {
	cut := r.state.GetBackupCut()
	return &reprisev1.BackupCut{Epoch: cut.GetEpoch(), Slot: cut.GetSlot(), FormatVersion: r.state.GetFormatVersion()}
}

// GetBackupCut returns the group's latest cut, as of some moment after the call. A cut for a higher epoch
// therefore follows every write that was acknowledged before the call.
func (r *Replica) GetBackupCut(done func(*reprisev1.BackupCut, *reprisev1.Error)) {
	runAfterReadIndex(r, done, func() { done(r.describeBackupCut(), nil) })
}

// BeginBackup returns the group's latest cut once that has at least the given epoch.
func (r *Replica) BeginBackup(epoch uint64, done func(*reprisev1.BackupCut, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	switch cut := r.describeBackupCut(); {
	case epoch > cut.Epoch+maxEpochStep:
		done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "epoch: %d exceeds the limit of %d", epoch, cut.Epoch+maxEpochStep))
	case epoch <= cut.Epoch:
		done(cut, nil)
	default:
		r.leader.BeginBackup(epoch, func(isApplied bool) {
			if isApplied {
				done(r.describeBackupCut(), nil)
			} else {
				done(nil, r.newLostLeaderError("began a backup"))
			}
		})
	}
}

// findCheckpoint returns the checkpoint of an epoch, and records a use unless isProbe is set.
func (r *Replica) findCheckpoint(epoch uint64, isProbe bool) (*checkpoint, *reprisev1.Error) {
	current := r.backups.current
	if current == nil || current.epoch != epoch {
		reason := r.backups.lastFailure
		if current != nil {
			reason = "it has the checkpoint of another backup"
		}
		return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND, "node %v has no checkpoint of epoch %d: %s", r.config.Self, epoch, reason)
	}
	if now := r.config.Loop.Now(); !isProbe {
		current.idleDeadline, current.inUseUntil = now+checkpointIdleTimeout, now+checkpointUseInterval
	}
	return current, nil
}

func (r *Replica) useReadyCheckpoint(epoch uint64) (*checkpoint, *reprisev1.Error) {
	current, err := r.findCheckpoint(epoch, false)
	if err == nil && !current.isReady() {
		err = reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "the checkpoint of epoch %d on node %v is not ready", epoch, r.config.Self)
	}
	return current, err
}

// GetCheckpoint returns the state of this replica's checkpoint. The caller must not modify it.
func (r *Replica) GetCheckpoint(request *reprisev1.GetCheckpointRequest) (*reprisev1.GetCheckpointResponse, *reprisev1.Error) {
	if r.state == nil || r.state.GetBackupCut().GetEpoch() < request.Epoch {
		return &reprisev1.GetCheckpointResponse{}, nil
	}
	current, err := r.findCheckpoint(request.Epoch, request.IsProbe)
	if err != nil {
		return nil, err
	}
	response := &reprisev1.GetCheckpointResponse{HasStarted: true, IsInUse: r.config.Loop.Now() < current.inUseUntil}
	if current.isReady() {
		response.Checkpoint = current.description
	}
	return response, nil
}

// LocateCheckpointFile returns the location of a file that a ready checkpoint lists. A download repeats the call
// to keep the checkpoint.
func (r *Replica) LocateCheckpointFile(epoch uint64, path string) (string, *reprisev1.Error) {
	current, err := r.useReadyCheckpoint(epoch)
	if err != nil {
		return "", err
	}
	hasPath := func(file *reprisev1.CheckpointFile) bool { return file.Path == path }
	if !slices.ContainsFunc(current.description.StateFiles, hasPath) && !slices.ContainsFunc(current.description.Executables, hasPath) {
		return "", reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "path: the checkpoint has no file %.100q", path)
	}
	return filepath.Join(current.directory, path), nil
}

// HistoryPart is a result of history.Store.ExportBlocks. Data is empty at the end of the checkpoint's history.
type HistoryPart struct {
	Data         []byte
	NextSequence uint64
}

// ReadCheckpointHistory returns some blocks of a ready checkpoint's history, from firstSequence on.
func (r *Replica) ReadCheckpointHistory(epoch, firstSequence uint64, done func(*HistoryPart, *reprisev1.Error)) {
	current, err := r.useReadyCheckpoint(epoch)
	if err != nil {
		done(nil, err)
		return
	}
	r.history.ExportBlocks(firstSequence, current.description.HistorySequence, func(data []byte, nextSequence uint64, err error) {
		if err != nil {
			done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %v cannot read its history: %v", r.config.Self, err))
		} else {
			done(&HistoryPart{data, nextSequence}, nil)
		}
	})
}

// ReleaseCheckpoint deletes the checkpoint of an epoch, if this replica has it.
func (r *Replica) ReleaseCheckpoint(epoch uint64) {
	if _, err := r.findCheckpoint(epoch, true); err == nil {
		r.backups.discardCheckpoint("its backup has ended")
	}
}
