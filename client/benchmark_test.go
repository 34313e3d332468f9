package client_test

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
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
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
	ballastBytes   = 64 << 20
)

// ballast gives each process a live heap of 64 MiB. With an empty one, the garbage collector runs far
// more often than in a node.
var ballast []byte

func TestMain(m *testing.M) {
	if groupCount, err := strconv.Atoi(os.Getenv(groupCountVariable)); err == nil {
		runBenchmarkServers(groupCount)
		return
	}
	m.Run()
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

func (b benchmarkBackend) StreamOutcomes(_ context.Context, _ *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	for batch := new(reprisev1.OutcomeBatch); ; batch = (&reprisev1.OutcomeBatch{Transactions: <-b.outcomes}) {
		if err := send(batch); err != nil {
			return err
		}
	}
}

func (benchmarkBackend) GetNodeStatus(context.Context) (*reprisev1.NodeStatus, error) {
	return &reprisev1.NodeStatus{Serving: true}, nil
}

// runBenchmarkServers serves one node per group. It prints an address, and when its input ends, the
// number of Submit calls and its CPU time.
func runBenchmarkServers(groupCount int) {
	ballast = make([]byte, ballastBytes)
	var cluster topology.Topology
	var listeners []net.Listener
	for range groupCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			log.Fatal(err)
		}
		listeners = append(listeners, listener)
		cluster.Groups = append(cluster.Groups, topology.Group{Nodes: []topology.Node{{Client: listener.Addr().String()}}})
	}
	var callCount atomic.Int64
	for group, listener := range listeners {
		backend := benchmarkBackend{outcomes: make(chan []*reprisev1.Transaction, 1024), callCount: &callCount}
		go server.New(server.Config{Self: platform.NodeID{Group: group}, Topology: &cluster, Backend: backend}).ServeAndDrain(context.Background(), listener)
	}
	startCPU := getCPUTime()
	fmt.Println(listeners[0].Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
	fmt.Println(callCount.Load(), int64(getCPUTime()-startCPU))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type contract struct {
	ID         string `json:"id"`
	Shipper    string `json:"shipper"`
	Carrier    string `json:"carrier"`
	Lane       string `json:"lane"`
	Base       int64  `json:"base"`
	FuelLitres int64  `json:"fuel_litres"`
	Escrow     int64  `json:"escrow"`
}

// BenchmarkContract offers contracts (a start, a message and an outcome) at a fixed rate per second.
// Rate 0 is unlimited. The latencies are those of the start's acknowledgment.
func BenchmarkContract(b *testing.B) {
	ballast = make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	for _, test := range []struct{ groupCount, rate int }{{1, 100}, {1, 30_000}, {4, 100_000}, {48, 30_000}, {4, 0}} {
		b.Run(fmt.Sprintf("groups=%d/rate=%d", test.groupCount, test.rate), func(b *testing.B) {
			servers := exec.Command(os.Args[0])
			servers.Env, servers.Stderr = append(os.Environ(), fmt.Sprint(groupCountVariable, "=", test.groupCount)), os.Stderr
			input, _ := servers.StdinPipe()
			pipe, _ := servers.StdoutPipe()
			testkit.RequireNoError(b, servers.Start())
			defer servers.Wait()
			defer input.Close()
			output := bufio.NewReader(pipe)
			address, _ := output.ReadString('\n')
			connection, err := client.New(b.Context(), []string{strings.TrimSpace(address)})
			testkit.RequireNoError(b, err)
			defer connection.Close()

			b.ReportAllocs()
			b.ResetTimer()
			startCPU := getCPUTime()
			latencies := offerContracts(b, connection, test.rate)
			b.StopTimer()
			clientCPU := getCPUTime() - startCPU
			input.Close()
			var callCount, serverCPU int64
			_, err = fmt.Fscan(output, &callCount, &serverCPU)
			testkit.RequireNoError(b, err)
			slices.Sort(latencies)
			b.ReportMetric(float64(clientCPU)/1e3/float64(b.N), "client-us/op")
			b.ReportMetric(float64(serverCPU)/1e3/float64(b.N), "server-us/op")
			b.ReportMetric(float64(2*b.N)/float64(callCount), "writes/call")
			b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}

func offerContracts(b *testing.B, connection *client.Client, rate int) []time.Duration {
	var pending sync.WaitGroup
	pending.Add(3 * b.N)
	ctx := b.Context()
	go connection.WatchOutcomes(ctx, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
		for range batch.Transactions {
			pending.Done()
		}
		return nil
	})
	finishWrite := func(_ client.WriteResult, err error) {
		if err != nil {
			b.Error(err)
		}
		pending.Done()
	}
	latencies, startTime := make([]time.Duration, b.N), time.Now()
	for index := range b.N {
		if rate > 0 {
			time.Sleep(time.Duration(index)*time.Second/time.Duration(rate) - time.Since(startTime))
		}
		id, sendTime := "c-"+strconv.Itoa(index), time.Now()
		input := &contract{id, "shipper-12", "carrier-7", "CNSHA-NLRTM", 90000, 300, 160000}
		startErr := connection.StartAsync(ctx, client.StartRequest{ID: id, Program: "settle", Input: input, Deadline: time.Hour},
			func(result client.WriteResult, err error) {
				latencies[index] = time.Since(sendTime)
				finishWrite(result, err)
			})
		sendErr := connection.SendAsync(ctx, client.Message{ID: id, Name: "proofs", Key: []string{id}, Sender: "carrier-7"}, finishWrite)
		if startErr != nil || sendErr != nil {
			b.Fatal(startErr, sendErr)
		}
	}
	pending.Wait()
	return latencies
}

// BenchmarkPausedLeader reports how long a write stays unanswered after a paused leader's successor serves.
func BenchmarkPausedLeader(b *testing.B) {
	cluster := servertest.NewCluster(b, servertest.Config{GroupCount: 1})
	group := cluster.Groups[0]
	connection, err := client.New(b.Context(), []string{group.Nodes[0].Address})
	testkit.RequireNoError(b, err)
	defer connection.Close()
	var delays []time.Duration
	for index := 0; b.Loop(); index++ {
		leader, electionTime := group.Nodes[index%platform.GroupSize], time.Duration(300+index*170%1700)*time.Millisecond
		leader.IsPaused.Store(true)
		startTime := time.Now()
		time.AfterFunc(electionTime, func() { group.SetLeader((index + 1) % platform.GroupSize) })
		_, err := connection.Start(b.Context(), newStart(fmt.Sprint("c-", index)))
		testkit.RequireNoError(b, err)
		delays = append(delays, time.Since(startTime)-electionTime)
		leader.IsPaused.Store(false)
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(delays[len(delays)-1].Seconds()*1e3, "max-ms")
}
