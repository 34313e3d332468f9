package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// GetBackupCut returns the latest cut of the group.
func GetBackupCut(r *replica.Replica, done Callback[*reprisev1.BackupCut]) {
	r.Backups.GetBackupCut(convertAnswer(done, convertBackupCut))
}

// BeginBackup is the Handler of BeginBackup.
func BeginBackup(r *replica.Replica, epoch uint64, done Callback[*reprisev1.BackupCut]) {
	r.Backups.BeginBackup(epoch, convertAnswer(done, convertBackupCut))
}

func convertBackupCut(cut *replica.BackupCut) *reprisev1.BackupCut {
	return &reprisev1.BackupCut{Epoch: cut.Epoch, Slot: cut.Slot, FormatVersion: cut.FormatVersion}
}

// GetCheckpoint is the Handler of GetCheckpoint.
func GetCheckpoint(
	r *replica.Replica, query *reprisev1.GetCheckpointRequest, done Callback[*reprisev1.GetCheckpointResponse],
) {
	status, err := r.Backups.GetCheckpoint(query.Epoch, query.IsProbe)
	if err != nil {
		done(nil, rpc.ToAPIError(err))
		return
	}
	response := &reprisev1.GetCheckpointResponse{HasStarted: status.HasStarted, IsInUse: status.IsInUse}
	if status.HasStarted && !status.ShardMap.IsInitial() {
		response.ShardMap = rpc.EncodeShardMap(status.ShardMap)
	}
	if status.Checkpoint != nil {
		response.Checkpoint = convertCheckpoint(status.Checkpoint)
	}
	done(response, nil)
}

func convertCheckpoint(checkpoint *replica.Checkpoint) *reprisev1.Checkpoint {
	converted := &reprisev1.Checkpoint{
		FormatVersion: checkpoint.FormatVersion, TimeMicros: checkpoint.Time, StateHash: checkpoint.StateHash,
		OpenTransactionCount: checkpoint.OpenTransactionCount, RetentionMicros: checkpoint.Retention,
		HistorySequence: checkpoint.HistorySequence, HistoryHash: checkpoint.HistoryHash,
		StateFiles: convertFiles(checkpoint.StateFiles), Executables: convertFiles(checkpoint.Executables),
	}
	for _, stream := range checkpoint.Streams {
		converted.Streams = append(converted.Streams, &reprisev1.StreamPosition{
			LastSent: stream.LastSent, LastAcknowledged: stream.LastAcknowledged, LastReceived: stream.LastReceived,
		})
	}
	return converted
}

func convertFiles(files []replica.CheckpointFile) (converted []*reprisev1.CheckpointFile) {
	for _, file := range files {
		converted = append(converted, &reprisev1.CheckpointFile{Path: file.Path, Size: file.Size})
	}
	return converted
}
