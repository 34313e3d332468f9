package endtoend

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestNodeWithABlockedLogServesAndStops(t *testing.T) {
	t.Parallel()
	h := startCluster(t, startCountedFeed(t).newConfig(1))
	reader, writer, err := os.Pipe()
	h.requireNoError(err)
	defer reader.Close()
	defer writer.Close()
	for writtenBytes := 0; writtenBytes == 0; {
		h.requireNoError(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
		writtenBytes, _ = writer.Write(make([]byte, 4<<20))
	}
	id := platform.NodeID{Slot: 2}
	h.requireNoError(h.cluster.Kill(id))
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "reprise"), "node",
		"--topology", h.cluster.GetTopologyPath(), "--group=0", fmt.Sprint("--slot=", id.Slot),
		"--data-dir", h.cluster.GetPaths(id).DataDirectory, "--runtime-dir", h.cluster.GetPaths(id).RuntimeDirectory)
	command.Stderr = writer
	started, exited := make(chan *os.Process, 1), make(chan error, 1)
	go func() { exited <- childprocess.Run(command, func() { started <- command.Process }) }()
	process := testkit.Receive(t, started)

	// Every commit now needs that node.
	h.requireNoError(errors.Join(h.cluster.Kill(platform.NodeID{Slot: 0}), h.cluster.Kill(platform.NodeID{Slot: 1})))
	h.depositFunds("account", 7)
	h.requireNoError(process.Signal(syscall.SIGTERM))
	h.requireNoError(testkit.Receive(t, exited))
}
