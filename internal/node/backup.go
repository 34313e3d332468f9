package node

import (
	"context"
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
)

// backupDataBytes is the size of the messages of a file.
const backupDataBytes = 512 << 10

func (n *node) addBackupRoutes(routes *server.Routes) {
	routes.Handle(reprisev1connect.NewBackupServiceHandler(backupService{n}, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewArchiveServiceHandler(archiveService{n}, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewRestoreServiceHandler(restoreService{n}, routes.HandlerOptions))
}

// backupService implements reprisev1connect.BackupServiceHandler.
type backupService struct{ *node }

func (s backupService) GetBackupCut(
	ctx context.Context, _ *reprisev1.GetBackupCutRequest,
) (*reprisev1.BackupCut, error) {
	return server.EncodeResult(callReplica(ctx, s.node, notLeader, replicaapi.GetBackupCut))
}

func (s backupService) BeginBackup(
	ctx context.Context, request *reprisev1.BeginBackupRequest,
) (*reprisev1.BackupCut, error) {
	return server.EncodeResult(callHandler(ctx, s.node, outcomeUnknown, replicaapi.BeginBackup, request.Epoch))
}

func (s backupService) GetCheckpoint(
	ctx context.Context, request *reprisev1.GetCheckpointRequest,
) (*reprisev1.GetCheckpointResponse, error) {
	return server.EncodeResult(callHandler(ctx, s.node, notLeader, replicaapi.GetCheckpoint, request))
}

func (s backupService) ReleaseCheckpoint(
	ctx context.Context, request *reprisev1.ReleaseCheckpointRequest,
) (*reprisev1.ReleaseCheckpointResponse, error) {
	return server.EncodeResult(queryReplica(ctx, s.node, func(r *replica.Replica) *reprisev1.ReleaseCheckpointResponse {
		r.Backups.DeleteCheckpoint(request.Epoch)
		return &reprisev1.ReleaseCheckpointResponse{}
	}))
}

func (s backupService) DownloadFile(
	ctx context.Context, request *reprisev1.DownloadFileRequest, stream *connect.ServerStream[reprisev1.BackupData],
) error {
	return server.EncodeError(s.sendFile(ctx, request, stream))
}

func (s backupService) sendFile(
	ctx context.Context, request *reprisev1.DownloadFileRequest, stream *connect.ServerStream[reprisev1.BackupData],
) error {
	locateFile := func() (*replica.CheckpointFile, error) {
		return callReplica(ctx, s.node, notLeader, func(r *replica.Replica, done func(*replica.CheckpointFile, *reprisev1.Error)) {
			replicaapi.ConvertError(done)(r.Backups.LocateCheckpointFile(request.Epoch, request.Path))
		})
	}
	located, err := locateFile()
	if err != nil {
		return err
	}
	file, err := os.Open(located.Path)
	if err != nil {
		return s.newReadError(err)
	}
	defer file.Close()
	// The backup computes its checksums from what it receives, possibly hours after the checkpoint was verified.
	content := disk.NewVerifyingReader(file, located.Checksum)
	for buffer := make([]byte, backupDataBytes); err == nil; {
		byteCount, readErr := content.Read(buffer)
		if readErr == io.EOF {
			return nil
		} else if readErr != nil {
			return s.newReadError(fmt.Errorf("%s: %w", request.Path, readErr))
		}
		err = stream.Send(&reprisev1.BackupData{Data: buffer[:byteCount]})
		if err == nil {
			_, err = locateFile()
		}
	}
	return err
}

func (s backupService) newReadError(cause error) error {
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %v cannot read its checkpoint: %v", s.config.Self, cause)
}

func (s backupService) DownloadHistory(
	ctx context.Context, request *reprisev1.DownloadHistoryRequest, stream *connect.ServerStream[reprisev1.BackupData],
) error {
	for sequence := uint64(1); ; {
		part, err := server.EncodeResult(callReplica(ctx, s.node, notLeader, func(r *replica.Replica, done func(*replica.HistoryPart, *reprisev1.Error)) {
			r.Backups.ReadCheckpointHistory(request.Epoch, sequence, replicaapi.ConvertError(done))
		}))
		if err != nil || len(part.Data) == 0 {
			return err
		}
		if err := stream.Send(&reprisev1.BackupData{Data: part.Data}); err != nil {
			return err
		}
		sequence = part.NextSequence
	}
}
