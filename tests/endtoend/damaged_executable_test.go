package endtoend

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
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
