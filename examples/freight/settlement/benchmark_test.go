package settlement_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/workerpool"
)

// tasksPerContract counts the leader's four steps, the validation of the proof, one follower's replay up to the fetch,
// and four final replays.
const tasksPerContract = 10

// listTasks returns all tasks that a group executes for contractCount different contracts.
func listTasks(b *testing.B, contractCount, documentBytes int) (tasks []*programpb.Task) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range contractCount {
		contract := newContract()
		contract.Shipper, contract.Base = fmt.Sprint("shipper-", random.Uint32()>>random.IntN(32)), random.Int64N(80_000)
		contract.Document = strings.Repeat("x", documentBytes)
		x := runContract(b, fmt.Sprint("contract-", 1_000_000+index), contract, newQuote(int64(100+index%100)))
		x.RequireCommit(settlement.Receipt{Payout: contract.Base + 300*int64(100+index%100)})
		replay := x.Tasks[3]
		tasks = append(append(tasks, x.Tasks...), x.Tasks[2], replay, replay, replay, replay,
			&programpb.Task{Kind: programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, Name: settlement.ProofsChannel})
	}
	return tasks
}

// BenchmarkInProcess reports the time of each task, and of all tasks of a contract without and with a document.
func BenchmarkInProcess(b *testing.B) {
	tasks := listTasks(b, 256, 0)
	names := []string{"start", "reserved", "proof", "replay", "contract", "document"}
	selections := [][]*programpb.Task{tasks[:1], tasks[1:2], tasks[2:3], tasks[3:4], tasks, listTasks(b, 16, 4000)}
	for index, selected := range selections {
		b.Run(names[index], func(b *testing.B) {
			b.ReportAllocs()
			taskIndex := -1
			programRuntime.ExecuteAll(func() *programpb.Task {
				taskIndex++
				if taskIndex == b.N*min(len(selected), tasksPerContract) {
					return nil
				}
				return selected[taskIndex%len(selected)]
			}, func(result *programpb.TaskResult) {
				if result.Rejection != "" {
					b.Error(result.Rejection)
				}
			})
		})
	}
}

// BenchmarkThroughPool reports the CPU time of node and worker per contract. With an interval, both
// fall asleep between exchanges, as they do in a cluster; the exchange itself then costs the most.
func BenchmarkThroughPool(b *testing.B) {
	path := filepath.Join(b.TempDir(), "freight")
	if output, err := exec.Command("go", "build", "-o", path, "..").CombinedOutput(); err != nil {
		b.Fatalf("go build: %v\n%s", err, output)
	}
	for _, interval := range []time.Duration{0, time.Millisecond} {
		for _, contractCount := range []int{1, 14, 56} {
			b.Run(fmt.Sprintf("interval=%v/tasks=%d", interval, contractCount*tasksPerContract), func(b *testing.B) {
				measureExchanges(b, path, contractCount, 0, interval)
			})
		}
		b.Run(fmt.Sprintf("interval=%v/document", interval), func(b *testing.B) {
			measureExchanges(b, path, 14, 4000, interval)
		})
	}
}

func measureExchanges(b *testing.B, path string, contractCount, documentBytes int, interval time.Duration) {
	batch := wire.Encode(&programpb.TaskBatch{Tasks: listTasks(b, contractCount, documentBytes)})
	callbacks := make(chan func(), 1)
	pool := workerpool.New(workerpool.Config{Post: func(callback func()) { callbacks <- callback }})
	nodeStart, workerStart := getCPUTime(syscall.RUSAGE_SELF), getCPUTime(syscall.RUSAGE_CHILDREN)
	for b.Loop() {
		pool.Execute(path, batch, func(results []*programpb.TaskResult, err error) {
			if err != nil || len(results[3].Step) == 0 {
				b.Fatal(results, err)
			}
		})
		(<-callbacks)()
		time.Sleep(interval)
	}
	pool.Close() // A child's CPU time is counted once it has been reaped.
	totalContracts := float64(b.N * contractCount)
	b.ReportMetric(float64((getCPUTime(syscall.RUSAGE_SELF)-nodeStart).Microseconds())/totalContracts, "node-µs/contract")
	b.ReportMetric(float64((getCPUTime(syscall.RUSAGE_CHILDREN)-workerStart).Microseconds())/totalContracts, "worker-µs/contract")
}

func getCPUTime(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
