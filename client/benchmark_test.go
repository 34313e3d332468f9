package client_test

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestMain(m *testing.M) { servertest.RunTestsOrBenchmarkServers(m) }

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
	defer runtime.KeepAlive(make([]byte, servertest.BallastBytes))
	for _, test := range []struct{ groupCount, rate int }{{1, 100}, {1, 30_000}, {4, 100_000}, {48, 30_000}, {4, 0}} {
		b.Run(fmt.Sprintf("groups=%d/rate=%d", test.groupCount, test.rate), func(b *testing.B) {
			address, stopServers := servertest.StartBenchmarkServers(b, test.groupCount)
			connection, err := client.New(b.Context(), []string{address})
			testkit.RequireNoError(b, err)
			defer connection.Close()

			b.ReportAllocs()
			b.ResetTimer()
			startCPU := servertest.GetCPUTime()
			latencies := offerContracts(b, connection, test.rate)
			b.StopTimer()
			clientCPU := servertest.GetCPUTime() - startCPU
			callCount, serverCPU := stopServers()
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
