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
)

// BenchmarkJSONCalls sends single calls to the nodes in turn, as callers without the Go client do. Most are forwarded.
func BenchmarkJSONCalls(b *testing.B) {
	c := startProgramCluster(b, "../../examples/freight", localcluster.Config{GroupCount: 2})
	addresses := c.nodes.GetClientAddresses()
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	defer httpClient.CloseIdleConnections()
	var callCount atomic.Int64
	call := func(method, bodyFormat string) error {
		number := int(callCount.Add(1))
		url := fmt.Sprintf("http://%s/reprise.v1.RepriseService/%s", addresses[number%len(addresses)], method)
		response, err := httpClient.Post(url, "application/json", strings.NewReader(fmt.Sprintf(bodyFormat, number)))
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
	for _, kind := range [][2]string{
		{"Start", `{"id":"d-%d","program":"deposit","input":{"account":"alice","amount":1}}`},
		{"Send", `{"id":"p","name":"proofs","key":"c-%d","sender":"bob"}`},
		{"Read", `{"keys":[{"counter":"accounts","key":"alice"},{"counter":"accounts","key":"a-%d"}]}`},
	} {
		for _, callerCount := range []int{1, 256} {
			b.Run(fmt.Sprint(kind[0], "/callers=", callerCount), func(b *testing.B) {
				latencies := make([]time.Duration, b.N)
				var callers sync.WaitGroup
				for caller := range callerCount {
					callers.Go(func() {
						for index := caller; index < b.N; index += callerCount {
							startTime := time.Now()
							if err := call(kind[0], kind[1]); err != nil {
								b.Error(err)
							}
							latencies[index] = time.Since(startTime)
						}
					})
				}
				callers.Wait()
				slices.Sort(latencies)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
			})
		}
	}
}
