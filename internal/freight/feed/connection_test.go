package feed

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestEachPipelinedRequestHasTheFullLatencyOnce(t *testing.T) {
	const latency, requestCount = 300 * time.Millisecond, 64
	feed := startTestFeed(t, Behavior{Latency: trace.NewTime(latency)})
	socket, err := net.Dial("tcp", feed.quotes.Addr)
	testkit.RequireNoError(t, err)
	defer socket.Close()
	reader := bufio.NewReader(socket)
	// A stalled host can delay any round, but a latency that is applied twice delays them all.
	const maxRoundCount = 20
	for round, withinLimitCount := 0, 0; withinLimitCount < 2; round++ {
		if round == maxRoundCount {
			t.Fatalf("%d of %d rounds took less than %v; expected 2", withinLimitCount, round, 2*latency)
		}
		var requests strings.Builder
		for index := range requestCount {
			fmt.Fprintf(&requests, "POST /quote HTTP/1.1\r\nHost: feed\r\nIdempotency-Key: %d-%d\r\n", round, index)
			requests.WriteString("Content-Length: 16\r\n\r\n" + `{"contract":"c"}`)
		}
		startTime := time.Now()
		_, err := socket.Write([]byte(requests.String()))
		testkit.RequireNoError(t, err)
		for index := range requestCount {
			var response fasthttp.Response
			testkit.RequireNoError(t, response.Read(reader))
			elapsed, status := time.Since(startTime), response.StatusCode()
			if elapsed < latency || status != fasthttp.StatusOK {
				t.Fatalf("reply %d has status %d after %v; expected 200 after %v", index, status, elapsed, latency)
			}
		}
		if time.Since(startTime) < 2*latency {
			withinLimitCount++
		}
	}
}
