package fetch

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/eventloop"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	feedVariable  = "REPRISE_BENCHMARK_FEED"
	burstInterval = time.Millisecond
)

var quoteRequest = []byte(`{"contract":"c-1234567","lane":"CNSHA-NLRTM"}`)

// TestMain runs the feed if feedVariable is set. It is a separate process so that its CPU time is not
// counted as the client's.
func TestMain(m *testing.M) {
	if os.Getenv(feedVariable) == "" {
		os.Exit(m.Run())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	server, err := feed.NewServer(privateKey.Seed(), feed.Behavior{Latency: trace.DefaultFeedLatency})
	if err != nil {
		panic(err)
	}
	httpsListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	serveHTTPS, err := server.EnableHTTPS(httpsListener)
	if err != nil {
		panic(err)
	}
	go func() { panic(serveHTTPS(context.Background())) }()
	fmt.Println("http://" + listener.Addr().String() + feed.QuotePath)
	panic(server.Serve(context.Background(), listener))
}

// BenchmarkFetch issues b.N signed requests at a fixed rate from an event loop, in bursts like a leader.
// Run it with -benchtime=100000x. Latency counts from the scheduled time and includes the feed's.
func BenchmarkFetch(b *testing.B) {
	_, url := testkit.StartHelperProcess(b, feedVariable+"=1")
	control := feed.NewClient(url)
	getStatus := func() feed.Status {
		status, err := control.GetStatus(b.Context())
		testkit.RequireNoError(b, err)
		return status
	}
	https := getStatus().HTTPS
	for _, rate := range []int{10_000, 30_000, 60_000, 100_000} {
		run := func(name string, settings topology.Endpoint) {
			b.Run(fmt.Sprintf("rate=%d/%s", rate, name), func(b *testing.B) {
				loop := eventloop.New()
				settings.PublicKeys, settings.ReadOnly = publicKeys, new(true)
				client := newClient(b, Config{Post: loop.Post}, settings)
				startCPUTime := getStatus().CPUTime
				requestCount := runLoad(b, loop, client, int(float64(rate)*burstInterval.Seconds()))
				feedCPUTime := (getStatus().CPUTime - startCPUTime).ToDuration()
				b.ReportMetric(float64(feedCPUTime.Microseconds())/float64(requestCount), "feed-µs/item")
			})
		}
		run("http", topology.Endpoint{URL: url})
		run("https", topology.Endpoint{URL: https.QuoteURL, CAFile: writeSecretFile(b, []byte(https.Certificate))})
	}
}

// runLoad returns the number of requests, including those that are not measured.
func runLoad(b *testing.B, loop *eventloop.Loop, fetcher platform.Fetcher, burstSize int) int {
	// The first 500 ms after the feed's first reply open the connections and are not measured.
	warmUpCount := 500 * burstSize
	var (
		sentCount, inFlightCount int
		startTime, startCPUTime  time.Duration
		latencies                []time.Duration
		sendDue                  func()
	)
	send := func(index int, done func()) {
		request := platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: strconv.Itoa(index), Body: quoteRequest}
		fetcher.Fetch(request, func(result platform.FetchResult) {
			if result.Status != platform.FetchReplied {
				loop.Restart(fmt.Errorf("status %d: %s", result.Status, result.Detail))
			}
			done()
		})
	}
	endpoint, _ := fetcher.GetEndpoint(endpointName)
	sendDue = func() {
		for ; sentCount < warmUpCount+b.N && inFlightCount < endpoint.MaxConcurrency; sentCount++ {
			index, scheduledTime := sentCount, startTime+time.Duration(sentCount/burstSize)*burstInterval
			if scheduledTime > loop.Now() {
				break
			}
			if index == warmUpCount {
				startCPUTime = testkit.GetCPUTime()
			}
			inFlightCount++
			send(index, func() {
				inFlightCount--
				if index >= warmUpCount {
					latencies = append(latencies, loop.Now()-scheduledTime)
				}
				if len(latencies) == b.N {
					loop.Restart(nil)
				}
			})
		}
		loop.After(burstInterval-(loop.Now()-startTime)%burstInterval, sendDue)
	}
	send(0, func() {
		startTime = loop.Now()
		sendDue()
	})
	testkit.RequireNoError(b, loop.Run(context.Background(), nil))
	testkit.ReportCPUTime(b, startCPUTime, b.N)
	testkit.ReportPercentiles(b, latencies)
	return sentCount
}
