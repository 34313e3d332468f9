package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"path"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	executablesDirectory = "executables"

	checkpointPollInterval = 100 * time.Millisecond
	// silenceTimeout is how long a node may take to apply the cut, to answer a request, or to continue a stream.
	silenceTimeout = 15 * time.Second
	// checkpointWriteTimeout is how long a node may take to write its checkpoint.
	checkpointWriteTimeout = 15 * time.Minute
)

// groupDownload copies the checkpoint of one node.
type groupDownload struct {
	*attempt
	node   platform.NodeID
	client reprisev1connect.BackupServiceClient
}

func (a *attempt) downloadGroup(ctx context.Context, group int, cut *reprisev1.BackupCut) error {
	d := groupDownload{a, platform.NodeID{Group: group, Slot: int(cut.Slot)}, getNodeClient(a.Router, group, cut)}
	if cut.Epoch != a.manifest.Epoch {
		return nodeError{fmt.Errorf("another backup has begun in group %d", group)}
	}
	defer d.releaseCheckpoint(ctx)
	checkpoint, err := d.waitForCheckpoint(ctx)
	if err != nil {
		return err
	}
	part, directory := &a.manifest.Groups[group], GetGroupDirectory(a.Directory, group)
	part.Cut, part.RetentionMicros = NewCut(checkpoint), checkpoint.RetentionMicros
	for _, source := range checkpoint.StateFiles {
		a.addProgress(0, source.Size)
	}
	for _, source := range checkpoint.Executables {
		part.Executables = append(part.Executables, source.Path)
		if a.claimExecutable(source.Path) {
			if err := d.downloadExecutable(ctx, source); err != nil {
				return err
			}
		}
	}
	for _, source := range checkpoint.StateFiles {
		file, err := writeFile(directory, source.Path, func(output io.Writer) error { return d.copyFile(ctx, source, output) })
		if err != nil {
			return err
		}
		part.StateFiles = append(part.StateFiles, file)
	}
	part.History, err = writeFile(directory, historyName, func(output io.Writer) error { return d.copyHistory(ctx, part.Cut, output) })
	return err
}

func (d groupDownload) newNodeError(format string, arguments ...any) error {
	return nodeError{fmt.Errorf("node %v: %s", d.node, fmt.Sprintf(format, arguments...))}
}

// convertCallError prefers the reason why ctx has ended to the error that this has caused.
func (d groupDownload) convertCallError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return d.newNodeError("%s", rpc.DecodeError(err).Message)
}

// releaseCheckpoint runs after a cancellation too. If it fails, the node's idle timeout deletes the checkpoint.
func (d groupDownload) releaseCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	_, _ = d.client.ReleaseCheckpoint(ctx, &reprisev1.ReleaseCheckpointRequest{Epoch: d.manifest.Epoch})
}

func (d groupDownload) waitForCheckpoint(ctx context.Context) (*reprisev1.Checkpoint, error) {
	for startTime := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, silenceTimeout)
		response, err := d.client.GetCheckpoint(callContext, &reprisev1.GetCheckpointRequest{Epoch: d.manifest.Epoch})
		cancel()
		if response.GetHasStarted() {
			if err := d.checkShardMap(response.ShardMap); err != nil {
				return nil, err
			}
		}
		switch elapsed := time.Since(startTime); {
		case connect.CodeOf(err) == connect.CodeDeadlineExceeded && ctx.Err() == nil:
			return nil, d.newNodeError("it has not answered for %v", silenceTimeout)
		case err != nil:
			return nil, d.convertCallError(ctx, err)
		case response.Checkpoint != nil:
			return response.Checkpoint, nil
		case !response.HasStarted && elapsed >= silenceTimeout:
			return nil, d.newNodeError("it has not applied the cut within %v", silenceTimeout)
		case elapsed >= checkpointWriteTimeout:
			return nil, d.newNodeError("it has not written its checkpoint within %v", checkpointWriteTimeout)
		}
		if !contexttime.Sleep(ctx, checkpointPollInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

func (d groupDownload) downloadExecutable(ctx context.Context, source *reprisev1.CheckpointFile) error {
	d.addProgress(0, source.Size)
	hasher := sha256.New()
	file, err := writeFile(d.Directory, source.Path, func(output io.Writer) error { return d.copyFile(ctx, source, io.MultiWriter(output, hasher)) })
	if err != nil {
		return err
	}
	if digest := hex.EncodeToString(hasher.Sum(nil)); source.Path != path.Join(executablesDirectory, digest) {
		return d.newNodeError("its file %s has the SHA-256 %s", source.Path, digest)
	}
	d.addExecutable(file)
	return nil
}

func (d groupDownload) copyFile(ctx context.Context, source *reprisev1.CheckpointFile, output io.Writer) error {
	return d.readStream(ctx, output, func(ctx context.Context) (*dataStream, error) {
		return d.client.DownloadFile(ctx, &reprisev1.DownloadFileRequest{Epoch: d.manifest.Epoch, Path: source.Path})
	}, func(reader io.Reader) error {
		byteCount, err := io.Copy(io.Discard, reader)
		if err == nil && byteCount != source.Size {
			err = fmt.Errorf("its file %s has %d bytes, expected %d", source.Path, byteCount, source.Size)
		}
		return err
	})
}

// copyHistory estimates the history's size from the blocks so far.
func (d groupDownload) copyHistory(ctx context.Context, cut Cut, output io.Writer) error {
	var blockCount, byteCount, estimatedBytes int64
	return d.readStream(ctx, output, func(ctx context.Context) (*dataStream, error) {
		return d.client.DownloadHistory(ctx, &reprisev1.DownloadHistoryRequest{Epoch: d.manifest.Epoch})
	}, func(reader io.Reader) error {
		return cut.ReadHistory(reader, func(encoded []byte) error {
			blockCount, byteCount = blockCount+1, byteCount+int64(len(encoded))
			estimate := byteCount / blockCount * int64(cut.HistorySequence)
			d.addProgress(0, estimate-estimatedBytes)
			estimatedBytes = estimate
			return nil
		})
	})
}

type dataStream = connect.ServerStreamForClient[reprisev1.BackupData]

// readStream copies a stream to output while check reads it to its end. Every error but output's is a nodeError.
func (d groupDownload) readStream(ctx context.Context, output io.Writer, open func(context.Context) (*dataStream, error), check func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(silenceTimeout, func() { cancel(d.newNodeError("it has sent nothing for %v", silenceTimeout)) })
	defer timer.Stop()
	stream, err := open(ctx)
	if err != nil {
		defer cancel(nil)
		return d.convertCallError(ctx, err)
	}
	// Close would read the rest of a stream that is not cancelled first.
	defer stream.Close()
	defer cancel(nil)

	reader := &chunkReader{receive: func() ([]byte, error) {
		timer.Reset(silenceTimeout)
		hasMessage := stream.Receive()
		timer.Stop()
		if !hasMessage && stream.Err() == nil {
			return nil, io.EOF
		} else if !hasMessage {
			return nil, d.convertCallError(ctx, stream.Err())
		}
		byteCount, err := output.Write(stream.Msg().Data)
		d.addProgress(int64(byteCount), 0)
		return stream.Msg().Data, err
	}}
	switch err := check(reader); {
	case reader.err != nil && reader.err != io.EOF:
		return reader.err
	case err != nil:
		return d.newNodeError("%v", err)
	}
	return nil
}

// chunkReader concatenates the results of receive, up to its first error.
type chunkReader struct {
	receive func() ([]byte, error)
	unread  []byte
	err     error
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.receive()
	}
	if r.err != nil {
		return 0, r.err
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
