package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/nginxtest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// continuedKeyBytes needs a CONTINUATION frame.
const continuedKeyBytes = 30_000

// checkEchoService sends bodies above the flow-control windows, and keys of up to maxKeyBytes. The service
// must answer a repeated key with 409. It returns the number of refused streams.
func checkEchoService(t *testing.T, address string, maxKeyBytes int, isReadOnly bool) (refusalCount int32) {
	const workerCount, roundCount = 50, 10
	client := newClient(t, Config{}, topology.Endpoint{
		URL: "http://" + address, HTTP2: true, ReadOnly: &isReadOnly, Timeout: topology.Duration(time.Minute),
	})
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for round := range roundCount {
				id := fmt.Sprintf("%03d%03d", worker, round)
				request := platform.FetchRequest{IdempotencyKey: id + strings.Repeat("~", worker%10*maxKeyBytes/10), Body: bytes.Repeat([]byte(id), round*1200)}
				result := <-startRequest(client, request)
				for result.Status == platform.FetchNotSent && atomic.AddInt32(&refusalCount, 1) < workerCount*roundCount {
					result = <-startRequest(client, request)
				}
				if result.HTTPStatus != http.StatusOK || !bytes.Equal(result.Body, request.Body) {
					t.Errorf("request %s has the status %d (%s) and the body %.12q", id, result.HTTPStatus, result.Detail, result.Body)
				}
			}
		})
	}
	workers.Wait()
	return refusalCount
}

// newEchoHandler closes the connection after every 50th request, which with HTTP/2 sends GOAWAY.
func newEchoHandler() http.HandlerFunc {
	var requestCount atomic.Int32
	var processedKeys sync.Map
	return func(writer http.ResponseWriter, request *http.Request) {
		key := request.Header.Get(signing.IdempotencyKeyHeader)
		if _, isRepeated := processedKeys.LoadOrStore(key, true); isRepeated {
			writer.WriteHeader(http.StatusConflict)
			return
		}
		body, _ := io.ReadAll(request.Body)
		if request.ProtoMajor == 2 {
			writer.WriteHeader(http.StatusEarlyHints)
			writer.Header().Set(http.TrailerPrefix+"Checksum", "none")
		}
		if requestCount.Add(1)%50 == 0 {
			writer.Header().Set("Connection", "close")
		}
		writer.Header().Set("Padding", key)
		_, _ = writer.Write(body)
	}
}

func TestSessionWithGoServer(t *testing.T) {
	t.Parallel()
	checkEchoService(t, startHTTP2Server(t, newEchoHandler()).Listener.Addr().String(), continuedKeyBytes, true)
}

func TestSessionWithNginx(t *testing.T) {
	t.Parallel()
	// nginx 1.22 closes the connection with open streams if requests with CONTINUATION frames follow its GOAWAY.
	for _, test := range []struct {
		maxRequestCount, maxKeyBytes int
		isReadOnly                   bool
	}{{50, 1000, true}, {initialStreamQuota, 1000, false}, {1000, continuedKeyBytes, false}} {
		backend := httptest.NewServer(newEchoHandler())
		t.Cleanup(backend.Close)
		checkEchoService(t, nginxtest.StartHTTP2Proxy(t, backend.Listener.Addr().String(), fmt.Sprint(
			"http2_max_concurrent_streams 20; add_trailer Checksum none; large_client_header_buffers 4 64k; ",
			"proxy_buffer_size 64k; proxy_buffers 4 64k; keepalive_requests ", test.maxRequestCount)).Address, test.maxKeyBytes, test.isReadOnly)
	}
}

func TestSessionWithNodeJS(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	command := exec.CommandContext(t.Context(), "node", "testdata/http2-server.mjs")
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	testkit.RequireNoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	var port string
	_, err = fmt.Fscan(output, &port)
	testkit.RequireNoError(t, err)
	if checkEchoService(t, "127.0.0.1:"+port, continuedKeyBytes, true) == 0 {
		t.Error("no stream was reported as refused")
	}
}
