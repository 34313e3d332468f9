package replica

import (
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/history"
)

// maxEpochStep keeps a wrong request from using up the epochs, which never decrease.
const maxEpochStep = 1 << 24

// BackupService cuts the group's log for a backup, and serves this replica's checkpoint.
type BackupService struct {
	environment
	leadership  *leadership
	machine     *stateMachine
	history     *history.Store
	checkpoints *checkpointer
}

func newBackupService(
	env environment, leadership *leadership, machine *stateMachine, store *history.Store, checkpoints *checkpointer,
) *BackupService {
	return &BackupService{env, leadership, machine, store, checkpoints}
}

// BackupCut is a group's latest cut. The replica in Slot has its checkpoint.
type BackupCut struct {
	Epoch               uint64
	Slot, FormatVersion uint32
}

func (s *BackupService) describeCut() *BackupCut {
	cut := s.machine.state.GetBackupCut()
	return &BackupCut{cut.GetEpoch(), cut.GetSlot(), formatversion.Latest}
}

// GetBackupCut returns the group's latest cut, as of some moment after the call. A cut for a higher epoch
// therefore follows every write that was acknowledged before the call.
func (s *BackupService) GetBackupCut(done func(*BackupCut, *request.Error)) {
	runAfterReadIndex(s.leadership, done, func() { done(s.describeCut(), nil) })
}

// BeginBackup returns the group's latest cut once that has at least the given epoch.
func (s *BackupService) BeginBackup(epoch uint64, done func(*BackupCut, *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	switch cut := s.describeCut(); {
	case epoch > cut.Epoch+maxEpochStep:
		done(nil, request.NewError(request.InvalidArgument,
			"epoch: %d exceeds the limit of %d", epoch, cut.Epoch+maxEpochStep))
	case epoch <= cut.Epoch:
		done(cut, nil)
	default:
		s.leadership.leader.BeginBackup(epoch, func(isApplied bool) {
			if isApplied {
				done(s.describeCut(), nil)
			} else {
				done(nil, s.leadership.newLostLeaderError("began a backup"))
			}
		})
	}
}

// CheckpointStatus is the progress of a replica's checkpoint.
type CheckpointStatus struct {
	HasStarted, IsInUse bool
	// Checkpoint is nil until it is ready. The caller must not modify it.
	Checkpoint *Checkpoint
	// ShardMap is that of the cut, or nil unless HasStarted is set.
	ShardMap *keyspace.ShardMap
}

// GetCheckpoint returns the status of this replica's checkpoint of epoch, and records a use unless isProbe is set.
func (s *BackupService) GetCheckpoint(epoch uint64, isProbe bool) (*CheckpointStatus, *request.Error) {
	if state := s.machine.state; state == nil || state.GetBackupCut().GetEpoch() < epoch {
		return &CheckpointStatus{}, nil
	}
	current, err := s.checkpoints.findCheckpoint(epoch, isProbe)
	if err != nil {
		return nil, err
	}
	status := &CheckpointStatus{HasStarted: true, IsInUse: s.loop.Now() < current.inUseUntil, ShardMap: current.description.ShardMap}
	if current.isReady() {
		status.Checkpoint = current.description
	}
	return status, nil
}

func (s *BackupService) useReadyCheckpoint(epoch uint64) (*storedCheckpoint, *request.Error) {
	current, err := s.checkpoints.findCheckpoint(epoch, false)
	if err == nil && !current.isReady() {
		err = request.NewError(request.FailedPrecondition,
			"the checkpoint of epoch %d on node %v is not ready", epoch, s.self)
	}
	return current, err
}

// LocateCheckpointFile returns a file that a ready checkpoint lists, with its location as Path. A download repeats the call
// to keep the checkpoint.
func (s *BackupService) LocateCheckpointFile(epoch uint64, path string) (*CheckpointFile, *request.Error) {
	current, err := s.useReadyCheckpoint(epoch)
	if err != nil {
		return nil, err
	}
	for _, files := range [...][]CheckpointFile{current.description.StateFiles, current.description.Executables} {
		if index := slices.IndexFunc(files, func(file CheckpointFile) bool { return file.Path == path }); index >= 0 {
			located := files[index]
			located.Path = filepath.Join(current.directory, path)
			return &located, nil
		}
	}
	return nil, request.NewError(request.InvalidArgument, "path: the checkpoint has no file %.100q", path)
}

// HistoryPart is a result of history.Store.ExportBlocks. Data is empty at the end of the checkpoint's history.
type HistoryPart struct {
	Data         []byte
	NextSequence uint64
}

// ReadCheckpointHistory returns some blocks of a ready checkpoint's history, from firstSequence on.
func (s *BackupService) ReadCheckpointHistory(epoch, firstSequence uint64, done func(*HistoryPart, *request.Error)) {
	current, err := s.useReadyCheckpoint(epoch)
	if err != nil {
		done(nil, err)
		return
	}
	lastSequence := current.description.HistorySequence
	s.history.ExportBlocks(firstSequence, lastSequence, func(data []byte, nextSequence uint64, err error) {
		if err != nil {
			done(nil, request.NewError(request.Unavailable, "node %v cannot read its history: %v", s.self, err))
		} else {
			done(&HistoryPart{data, nextSequence}, nil)
		}
	})
}

// DeleteCheckpoint deletes the checkpoint of an epoch, if this replica has it.
func (s *BackupService) DeleteCheckpoint(epoch uint64) {
	if _, err := s.checkpoints.findCheckpoint(epoch, true); err == nil {
		s.checkpoints.discardCheckpoint("its backup has ended")
	}
}
