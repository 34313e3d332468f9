package endtoend

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

func TestDamagedExecutableIsReplacedAndAbortsNothing(t *testing.T) {
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	h.depositFunds("alice", 1000)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	paths, err := filepath.Glob(filepath.Join(h.cluster.GetPaths(leader).DataDirectory, executables.Subdirectory, "*"))
	h.requireNoError(err)
	path := paths[0]
	original, err := os.ReadFile(path)
	h.requireNoError(err)
	damaged := bytes.Clone(original)
	damaged[len(damaged)-1] ^= 1
	h.requireNoError(os.WriteFile(path+".damaged", damaged, 0o700))
	h.requireNoError(os.Rename(path+".damaged", path))

	// The exit ends the worker that was started from the intact file.
	h.startTransaction("exit", "misbehave", payment{From: "alice", Amount: 100, Fault: "exit"})
	h.startTransaction("payment", "pay", payment{From: "alice", To: "bob", Amount: 100})
	h.requireOutcome("payment", "")
	h.requireOutcome("exit", "worker_crash")
	h.waitUntil("the executable is replaced", func() bool {
		content, _ := os.ReadFile(path)
		return bytes.Equal(content, original)
	})
}

// The leader has a registered deployment without its file, as after a failover during the first attempt to stage it.
func TestRepeatedStagingSucceedsBesideADownloadOfItsExecutable(t *testing.T) {
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	directory := t.TempDir()
	blockPath, startedPath := filepath.Join(directory, "block"), filepath.Join(directory, "started")
	executable := fmt.Appendf(nil, "#!/bin/sh\nwhile [ -e '%s' ]; do : >'%s'; /bin/sleep 0.02; done\nexec '%s' \"$@\"\n",
		blockPath, startedPath, filepath.Join(binaryDirectory, "program"))
	_, err := h.client.Stage(h.ctx, executable)
	h.requireNoError(err)
	getPath := func(id platform.NodeID) string {
		return filepath.Join(h.cluster.GetPaths(id).DataDirectory, executables.GetRelativePath(sha256.Sum256(executable)))
	}
	fileExists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	nodes := h.cluster.GetTopology().ListNodeIDs()
	for _, id := range nodes {
		h.waitUntil("the node stores the executable", func() bool { return fileExists(getPath(id)) })
	}
	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	source, others := nodes[0], nodes[1:]
	for _, id := range others {
		h.requireNoError(os.Remove(getPath(id)))
		h.requireNoError(h.cluster.Restart(id))
	}

	h.requireNoError(os.WriteFile(blockPath, nil, 0o600))
	stageResult := make(chan error, 1)
	go func() {
		_, err := h.client.Stage(h.ctx, executable)
		stageResult <- err
	}()
	h.waitUntil("the leader starts the executable", func() bool { return fileExists(startedPath) })
	h.requireNoError(h.cluster.Restart(source))
	for _, id := range others {
		h.waitUntil("the node downloads the executable", func() bool { return fileExists(getPath(id)) })
	}
	h.requireNoError(os.Remove(blockPath))
	h.requireNoError(<-stageResult)
}
