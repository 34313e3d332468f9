package feed

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestEachPipelinedRequestHasTheFullLatencyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 5 * time.Millisecond
		feed, err := NewServer(make([]byte, SeedBytes), Behavior{Latency: trace.NewTime(latency)})
		testkit.RequireNoError(t, err)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		server := fasthttp.Server{Handler: feed.handleRequest, ReadBufferSize: connectionBufferBytes, WriteBufferSize: connectionBufferBytes, NoDefaultDate: true}
		go server.ServeConn(&delayingConnection{Conn: serverEnd})
		reader := bufio.NewReader(clientEnd)
		for round := range 2 {
			var requests strings.Builder
			for index := range PipelineDepth {
				fmt.Fprintf(&requests, "POST /quote HTTP/1.1\r\nHost: feed\r\nIdempotency-Key: %d-%d\r\nContent-Length: 16\r\n\r\n{\"contract\":\"c\"}", round, index)
			}
			startTime := time.Now()
			_, err := clientEnd.Write([]byte(requests.String()))
			testkit.RequireNoError(t, err)
			for index := range PipelineDepth {
				var response fasthttp.Response
				testkit.RequireNoError(t, response.Read(reader))
				if elapsed := time.Since(startTime); elapsed != latency || response.StatusCode() != fasthttp.StatusOK {
					t.Fatalf("reply %d has status %d after %v; expected 200 after %v", index, response.StatusCode(), elapsed, latency)
				}
			}
		}
	})
}
