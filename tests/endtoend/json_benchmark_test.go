package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const maxCallerCount = 256

// BenchmarkJSONCalls sends single calls to the nodes in turn, as callers without the Go client do. Most are forwarded.
func BenchmarkJSONCalls(b *testing.B) {
	for _, isSecure := range []bool{false, true} {
		b.Run(fmt.Sprint("secure=", isSecure), func(b *testing.B) {
			c := startProgramCluster(b, "../../examples/freight", localcluster.Config{GroupCount: 2, Secure: isSecure})
			caller := newJSONCaller(b, c.nodes)
			for _, kind := range [][2]string{
				{"Start", `{"id":"d-%d","program":"deposit","input":{"account":"alice","amount":1}}`},
				{"Send", `{"id":"p","name":"proofs","key":"c-%d","sender":"bob"}`},
				{"Read", `{"keys":[{"counter":"accounts","key":"alice"},{"counter":"accounts","key":"a-%d"}]}`},
			} {
				for _, callerCount := range []int{1, maxCallerCount} {
					b.Run(fmt.Sprint(kind[0], "/callers=", callerCount), func(b *testing.B) {
						measureCalls(b, c.nodes, callerCount, func() error { return caller.sendCall(kind[0], kind[1]) })
					})
				}
			}
		})
	}
}

// jsonCaller calls the nodes of a cluster in turn, over HTTP/1.1.
type jsonCaller struct {
	transport *http.Transport
	baseURLs  []string
	token     string
	callCount atomic.Int64
}

func newJSONCaller(b *testing.B, nodes *localcluster.Cluster) *jsonCaller {
	tlsConfig, err := nodes.GetCredentials().LoadTLSConfig()
	testkit.RequireNoError(b, err)
	caller := &jsonCaller{transport: &http.Transport{MaxIdleConnsPerHost: maxCallerCount, TLSClientConfig: tlsConfig}}
	b.Cleanup(caller.transport.CloseIdleConnections)
	caller.token, err = nodes.GetCredentials().LoadToken()
	testkit.RequireNoError(b, err)
	for _, id := range nodes.GetTopology().ListNodeIDs() {
		caller.baseURLs = append(caller.baseURLs, nodes.GetBaseURL(id))
	}
	return caller
}

// sendCall formats the body with the number of the call.
func (c *jsonCaller) sendCall(method, bodyFormat string) error {
	number := int(c.callCount.Add(1))
	url := c.baseURLs[number%len(c.baseURLs)] + servicePath + method
	request, err := http.NewRequest(http.MethodPost, url, strings.NewReader(fmt.Sprintf(bodyFormat, number)))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s returned status %d: %s", method, response.StatusCode, body)
	}
	return err
}

// measureCalls divides b.N calls among callerCount goroutines. It reports their rate and latency, and the CPU time of
// nodes and workers.
func measureCalls(b *testing.B, nodes *localcluster.Cluster, callerCount int, call func() error) {
	latencies, startCPUTime := make([]time.Duration, b.N), nodes.GetUsage().CPUTime
	b.ResetTimer()
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller; index < b.N; index += callerCount {
				startTime := time.Now()
				if err := call(); err != nil {
					b.Error(err)
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((nodes.GetUsage().CPUTime-startCPUTime).Seconds()*1e6/float64(b.N), "cpu-µs/call")
}
