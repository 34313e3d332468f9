package localcluster

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// ownerVariable names a directory in which the test executable starts a cluster and waits.
	ownerVariable = "REPRISE_TEST_OWNER"
	// failureVariable is "init" or "run", the phase in which the node in slot 3 exits.
	failureVariable = "REPRISE_TEST_FAILURE"

	fakeLeaderSlot      = 2
	fakeWorkerCPUTime   = 50 * time.Millisecond
	fakeWorkerHeapBytes = 16 << 20
)

// TestMain lets the test executable stand in for reprise and for a worker. The tests of cmd/reprise
// cover real nodes.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) > 1 && os.Args[1] == "node":
		err = runFakeNode(os.Args[2:])
	case len(os.Args) > 1 && os.Args[1] == "worker":
		runFakeWorker()
	case os.Getenv(ownerVariable) != "":
		_, err = Start(context.Background(), Config{Binary: os.Args[0], Directory: os.Getenv(ownerVariable)})
		if err == nil {
			fmt.Println("started")
			time.Sleep(time.Hour)
		}
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	syscall.Exit(0) // Unlike os.Exit, it skips the race detector's one-second delay.
}

// runFakeWorker uses CPU and memory, closes its output, and ends with its input.
func runFakeWorker() {
	heap := strings.Repeat("x", fakeWorkerHeapBytes)
	for testkit.GetCPUTime() < fakeWorkerCPUTime {
	}
	os.Stdout.Close()
	_, _ = io.Copy(io.Discard, os.Stdin)
	runtime.KeepAlive(heap)
}

// fakeNode reports its blocked slots as the reason in its status.
type fakeNode struct {
	reprisev1connect.UnimplementedAdminServiceHandler
	id           platform.NodeID
	blockedSlots atomic.Value
}

func (n *fakeNode) GetNodeStatus(context.Context, *reprisev1.GetNodeStatusRequest) (*reprisev1.NodeStatus, error) {
	status := &reprisev1.NodeStatus{Role: "follower", Term: 2, Reason: n.blockedSlots.Load().(string)}
	if n.id.Slot == fakeLeaderSlot {
		status.Role, status.Serving = "leader", true
	}
	return status, nil
}

func runFakeNode(arguments []string) error {
	phase := "run"
	if arguments[0] == "init" {
		phase, arguments = "init", arguments[1:]
	}
	node := &fakeNode{}
	node.blockedSlots.Store("[]")
	flag.IntVar(&node.id.Group, "group", 0, "")
	flag.IntVar(&node.id.Slot, "slot", 0, "")
	topologyPath, dataDirectory := flag.String("topology", "", ""), flag.String("data-dir", "", "")
	flag.String("runtime-dir", "", "")
	flag.Bool("enable-fault-injection", false, "")
	if err := flag.CommandLine.Parse(arguments); err != nil {
		return err
	}
	cluster, err := topology.Load(*topologyPath)
	if err != nil {
		return err
	}
	if os.Getenv(failureVariable) == phase && node.id.Slot == 3 {
		return fmt.Errorf("injected failure in phase %s", phase)
	}
	if phase == "init" {
		return os.Mkdir(filepath.Join(*dataDirectory, "identity"), 0o700)
	}

	if node.id.Slot == fakeLeaderSlot {
		worker := exec.Command(os.Args[0], "worker")
		input, _ := worker.StdinPipe()
		defer input.Close()
		output, _ := worker.StdoutPipe()
		if err := worker.Start(); err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, output)
	}
	http.Handle(reprisev1connect.NewAdminServiceHandler(node))
	http.HandleFunc("POST /debug/partition", func(writer http.ResponseWriter, request *http.Request) {
		var body map[string]json.RawMessage
		_ = json.NewDecoder(request.Body).Decode(&body)
		node.blockedSlots.Store(string(body["blocked_slots"]))
	})
	return http.ListenAndServe(cluster.GetNode(node.id).Client, nil)
}
