package audit

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/program/workerpool"
)

// VerifyWithExecutable is Verify with a worker process. It runs executable only if it is the file's deployment.
func VerifyWithExecutable(ctx context.Context, file *File, executable []byte, trust Trust) ([]Check, error) {
	digest := fmt.Sprintf("%x", sha256.Sum256(executable))
	if digest != file.Deployment {
		return []Check{{Name: "executable", Failed: true, Detail: fmt.Sprintf("its SHA-256 is %s, but the transaction ran on %s", digest, file.Deployment)}}, nil
	}
	// A private copy cannot change after it was hashed.
	directory, err := os.MkdirTemp("", "reprise-verify-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "program")
	if err := os.WriteFile(path, executable, 0o700); err != nil {
		return nil, err
	}
	pool := workerpool.New(workerpool.Config{Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler)})
	defer pool.Close()
	checks, err := Verify(file, func(task *programpb.Task) (*programpb.TaskResult, error) { return executeTask(ctx, pool, path, task) }, trust)
	if err != nil {
		return nil, fmt.Errorf("run the executable: %w", err)
	}
	return append([]Check{{Name: "executable", Detail: "SHA-256 " + digest}}, checks...), nil
}

func executeTask(ctx context.Context, pool *workerpool.Pool, path string, task *programpb.Task) (*programpb.TaskResult, error) {
	type response struct {
		result *programpb.TaskResult
		err    error
	}
	responses := make(chan response, 1)
	pool.Execute(path, protocol.AppendElement(nil, task), func(results []*programpb.TaskResult, err error) {
		if err != nil {
			responses <- response{err: err}
		} else if results[0] != nil {
			responses <- response{result: proto.CloneOf(results[0])}
		}
	})
	select {
	case received := <-responses:
		return received.result, received.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
