package fetch

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// startHTTP2Server returns an unencrypted server with small windows and few streams.
func startHTTP2Server(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols, server.Config.ErrorLog = new(http.Protocols), log.New(io.Discard, "", 0)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: 20, MaxReceiveBufferPerStream: 10_000, MaxReceiveBufferPerConnection: 70_000, MaxDecoderHeaderTableSize: 100,
	}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func startMultiplexedServer(t *testing.T, timeout time.Duration, handler http.HandlerFunc) *Client {
	return newClient(t, Config{}, topology.Endpoint{URL: startHTTP2Server(t, handler).URL, HTTP2: true, Timeout: topology.Duration(timeout)})
}

func TestOneConnectionReceivesMoreThanItsWindow(t *testing.T) {
	t.Parallel()
	client := startMultiplexedServer(t, time.Minute, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, limits.MaxPayloadBytes))
	})
	for range 300 {
		expectStatus(t, startFetch(client, "key"), platform.FetchReplied)
	}
}

func TestFaultyStreamFailsAlone(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	client := startMultiplexedServer(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		switch request.Header.Get(signing.IdempotencyKeyHeader) {
		case "slow":
			<-release
		case "large":
			_, _ = writer.Write(make([]byte, 1<<20))
		case "short":
			writer.Header().Set("Content-Length", "2")
			fmt.Fprint(writer, 7)
		case "reset":
			panic(http.ErrAbortHandler)
		}
	})
	slow := startFetch(client, "slow")
	expectStatus(t, startFetch(client, "large"), platform.FetchReplyTooLarge)
	expectStatus(t, startFetch(client, "short"), platform.FetchLost)
	expectStatus(t, startFetch(client, "reset"), platform.FetchLost)
	close(release)
	expectStatus(t, slow, platform.FetchReplied)
}

func TestStreamEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	client := startMultiplexedServer(t, 300*time.Millisecond, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	if detail := testkit.Receive(t, startFetch(client, "key")).Detail; !strings.HasSuffix(detail, "timeout") {
		t.Errorf("the detail is %q, expected a timeout", detail)
	}
}

func TestServiceWithoutHTTP2GetsNoRequest(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	client := newClient(t, Config{}, topology.Endpoint{URL: server.URL, ReadOnly: new(true), HTTP2: true})
	if detail := expectStatus(t, startFetch(client, "key"), platform.FetchNotSent).Detail; !strings.HasSuffix(detail, errNoHTTP2.Error()) {
		t.Errorf("the detail is %q, expected %q", detail, errNoHTTP2)
	}
}

// No handler returns before all have begun, so a request that waited for a stream would never arrive.
func TestNoRequestWaitsForAStreamOfAServerWithFewStreams(t *testing.T) {
	t.Parallel()
	const requestCount = 60
	for _, streamCount := range []int{1, 32} {
		var arrivedCount atomic.Int32
		allArrived := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if arrivedCount.Add(1) == requestCount {
				close(allArrived)
			}
			select {
			case <-allArrived:
			case <-request.Context().Done():
			}
			replyWithAddress(writer, request)
		}))
		server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: streamCount}
		client := protocolCase{isHTTP2: true}.startServerWith(t, server, topology.Endpoint{Timeout: topology.Duration(time.Minute)})
		var burst []<-chan platform.FetchResult
		for range requestCount {
			burst = append(burst, startFetch(client, "key"))
		}
		for _, results := range burst {
			expectStatus(t, results, platform.FetchReplied)
		}
	}
}
