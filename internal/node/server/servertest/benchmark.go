package servertest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// groupCountVariable makes the test binary run benchmark servers, so that their CPU time is separate.
	groupCountVariable = "REPRISE_BENCHMARK_GROUP_COUNT"
	// commitInterval is the period of the backend's log entries. A write commits with the entry after next.
	commitInterval = 2 * time.Millisecond
	// BallastBytes is the live heap of a benchmark's process. With an empty one, the garbage collector runs far more
	// often than in a node.
	BallastBytes = 64 << 20
)

// RunTestsOrBenchmarkServers is the TestMain of a package that calls StartBenchmarkServers.
func RunTestsOrBenchmarkServers(m *testing.M) {
	if groupCount, err := strconv.Atoi(os.Getenv(groupCountVariable)); err == nil {
		runBenchmarkServers(groupCount)
		return
	}
	m.Run()
}

// StartBenchmarkServers runs one server per group in a child process, over backends that store nothing. stopServers
// returns their number of Submit calls and their CPU time.
func StartBenchmarkServers(b *testing.B, groupCount int) (address string, stopServers func() (int, time.Duration)) {
	servers := exec.CommandContext(b.Context(), os.Args[0])
	servers.Env, servers.Stderr = append(os.Environ(), fmt.Sprint(groupCountVariable, "=", groupCount)), os.Stderr
	input, _ := servers.StdinPipe()
	pipe, _ := servers.StdoutPipe()
	testkit.RequireNoError(b, servers.Start())
	b.Cleanup(func() { _ = servers.Wait() })
	output := bufio.NewReader(pipe)
	_, err := fmt.Fscan(output, &address)
	testkit.RequireNoError(b, err)
	return address, func() (callCount int, cpuTime time.Duration) {
		input.Close()
		_, err := fmt.Fscan(output, &callCount, &cpuTime)
		testkit.RequireNoError(b, err)
		return callCount, cpuTime
	}
}

// benchmarkBackend stores nothing, and reports one outcome for each message.
type benchmarkBackend struct {
	routing.Node
	outcomes  chan []*reprisev1.Transaction
	callCount *atomic.Int64
}

func (b benchmarkBackend) SubmitWrites(_ context.Context, writes []request.Write) ([]request.WriteResult, error) {
	b.callCount.Add(1)
	time.Sleep(time.Until(time.Now().Truncate(commitInterval).Add(2 * commitInterval)))
	outcomes := make([]*reprisev1.Transaction, 0, len(writes)/2)
	result := &reprisev1.Payload{Cbor: []byte("\xa1\x66payout\x1a\x00\x02\x00\x00")}
	for index := range writes {
		if write := &writes[index]; write.Kind == request.Send {
			outcomes = append(outcomes, &reprisev1.Transaction{
				Id: write.Key[0], Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED,
				Result: result, Timestamp: 1 << 60,
			})
		}
	}
	if len(outcomes) > 0 {
		b.outcomes <- outcomes
	}
	return make([]request.WriteResult, len(writes)), nil
}

func (b benchmarkBackend) StreamOutcomes(
	_ context.Context, _ *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error,
) error {
	for batch := new(reprisev1.OutcomeBatch); ; batch = (&reprisev1.OutcomeBatch{Transactions: <-b.outcomes}) {
		if err := send(batch); err != nil {
			return err
		}
	}
}

func (benchmarkBackend) Read(_ context.Context, query *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return &reprisev1.ReadResponse{Values: slices.Repeat([]*reprisev1.ReadValue{{Amount: 1}}, len(query.Keys))}, nil
}

func (benchmarkBackend) GetNodeStatus(context.Context) (*reprisev1.NodeStatus, error) {
	return &reprisev1.NodeStatus{Serving: true}, nil
}

// runBenchmarkServers serves one node per group. It prints an address, and when its input ends, the
// number of Submit calls and its CPU time.
func runBenchmarkServers(groupCount int) {
	defer runtime.KeepAlive(make([]byte, BallastBytes))
	var cluster topology.Topology
	var listeners []net.Listener
	for range groupCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			log.Fatal(err)
		}
		listeners = append(listeners, listener)
		nodes := []topology.Node{{Client: listener.Addr().String()}}
		cluster.Groups = append(cluster.Groups, topology.Group{Nodes: nodes})
	}
	var callCount atomic.Int64
	for group, listener := range listeners {
		backend := benchmarkBackend{outcomes: make(chan []*reprisev1.Transaction, 1024), callCount: &callCount}
		config := server.Config{Self: platform.NodeID{Group: group}, Topology: &cluster, Backend: backend}
		go server.New(config).ServeAndDrain(context.Background(), listener)
	}
	startCPU := GetCPUTime()
	fmt.Println(listeners[0].Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
	fmt.Println(callCount.Load(), int64(GetCPUTime()-startCPU))
}

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
