package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// limitedServer serves a requestLimiter with a given default pool on a socket.
type limitedServer struct {
	*testing.T
	url    string
	client *http.Client
	// readBytes counts the body bytes that handlers have read, and endlessCount the responses without an end.
	readBytes, endlessCount atomic.Int64
}

func (s *limitedServer) Write(data []byte) (int, error) {
	s.readBytes.Add(int64(len(data)))
	return len(data), nil
}

func (s *limitedServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	_, err := io.Copy(s, request.Body)
	request.Body.Close()
	if err != nil {
		_ = errorWriter.Write(response, request, err)
	} else if request.URL.RawQuery == "endless" {
		s.endlessCount.Add(1)
		for block := make([]byte, 1<<20); err == nil; {
			_, err = response.Write(block)
		}
	}
}

func testLimitedServer(t *testing.T, maxRequests, maxBytes, maxBodyBytes int64, test func(*limitedServer)) {
	t.Parallel()
	for _, majorVersion := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP", majorVersion), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			testkit.RequireNoError(t, err)
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(majorVersion == 1)
			transport.Protocols.SetUnencryptedHTTP2(majorVersion == 2)
			defer transport.CloseIdleConnections()
			s := &limitedServer{T: t, url: "http://" + listener.Addr().String(), client: &http.Client{Transport: transport}}
			routes := &Routes{mux: http.NewServeMux(), accessByPattern: map[string]access{}}
			routes.Handle("/", s)
			routes.HandlePublic("/page", s)
			limiter := newRequestLimiter(routes)
			limiter.defaultPool = newRequestPool("tests", maxRequests, maxBytes, maxBodyBytes)
			go ServeHandler(t.Context(), listener, limiter, slog.New(slog.DiscardHandler))
			test(s)
		})
	}
}

// sendRequest leaves the response's body unread until the test ends.
func (s *limitedServer) sendRequest(path string, contentLength int, body io.Reader) (status int, err error) {
	request, _ := http.NewRequestWithContext(s.Context(), http.MethodPost, s.url+path, body)
	request.ContentLength = int64(contentLength)
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(s.Context(), func() { response.Body.Close() })
	return response.StatusCode, nil
}

func (s *limitedServer) getStatus(bodyBytes int) int {
	s.Helper()
	status, err := s.sendRequest("/", bodyBytes, bytes.NewReader(make([]byte, bodyBytes)))
	testkit.RequireNoError(s, err)
	return status
}

// stallUpload returns once the handler has read sentBytes of a body of contentLength bytes.
func (s *limitedServer) stallUpload(contentLength, sentBytes int) {
	expectedBytes := s.readBytes.Load() + int64(sentBytes)
	reader, writer := io.Pipe()
	s.Cleanup(func() { writer.Close() })
	go s.sendRequest("/", contentLength, reader)
	go writer.Write(make([]byte, sentBytes))
	testkit.WaitUntil(s, "the handler has read the sent bytes", func() bool { return s.readBytes.Load() == expectedBytes })
}

func (s *limitedServer) waitUntilAccepted(bodyBytes int) {
	s.Helper()
	testkit.WaitUntil(s, "a request is accepted", func() bool { return s.getStatus(bodyBytes) == http.StatusOK })
}

func TestAnnouncedBodyBytesAreNotCharged(t *testing.T) {
	testLimitedServer(t, 10, 100, 100, func(s *limitedServer) {
		s.stallUpload(100, 1)
		if status := s.getStatus(99); status != http.StatusOK {
			s.Errorf("the status is %d, expected 200", status)
		}
	})
}

func TestStalledUploadLosesItsBytes(t *testing.T) {
	testLimitedServer(t, 10, 100, 100, func(s *limitedServer) {
		s.stallUpload(100, 99)
		s.waitUntilAccepted(100)
	})
}

func TestStalledUploadLosesItsSlot(t *testing.T) {
	testLimitedServer(t, 1, 100, 100, func(s *limitedServer) {
		s.stallUpload(2, 1)
		s.waitUntilAccepted(1)
	})
}

func TestUnreadResponseLosesItsSlot(t *testing.T) {
	testLimitedServer(t, 1, 100, 100, func(s *limitedServer) {
		_, err := s.sendRequest("/?endless", 0, nil)
		testkit.RequireNoError(s, err)
		s.waitUntilAccepted(1)
	})
}

func TestPublicRouteIsNotChargedToWrites(t *testing.T) {
	testLimitedServer(t, 1, 100, 100, func(s *limitedServer) {
		_, err := s.sendRequest("/page?endless", 100, bytes.NewReader(make([]byte, 100)))
		testkit.RequireNoError(s, err)
		if status := s.getStatus(100); status != http.StatusOK || s.endlessCount.Load() != 1 {
			s.Errorf("the status is %d with %d responses in progress, expected 200 with 1", status, s.endlessCount.Load())
		}
	})
}

func TestRefusalDuringAnUploadReachesTheCaller(t *testing.T) {
	testLimitedServer(t, 10, 1<<20, 32<<20, func(s *limitedServer) {
		if status := s.getStatus(32 << 20); status != http.StatusTooManyRequests {
			s.Errorf("the status is %d, expected 429", status)
		}
		s.waitUntilAccepted(1 << 20)
	})
}

func TestPublicRoutesShareNoPoolWithOthers(t *testing.T) {
	routes := &Routes{mux: http.NewServeMux(), accessByPattern: map[string]access{}}
	publicPaths := []string{"/livez", "/readyz", "/safe-to-stop", "/console/"}
	for _, path := range publicPaths {
		routes.HandlePublic("GET "+path, http.NotFoundHandler())
	}
	limiter := newRequestLimiter(routes)
	selectPool := func(path string) *requestPool {
		request, _ := http.NewRequest(http.MethodGet, path, strings.NewReader(""))
		return limiter.selectPool(request)
	}
	for _, publicPath := range publicPaths {
		for _, path := range []string{
			"/metrics", reprisev1connect.RepriseServiceGetTopologyProcedure, reprisev1connect.RepriseServiceStartProcedure,
		} {
			if selectPool(publicPath) == selectPool(path) {
				t.Errorf("%s and %s share the pool of %s", publicPath, path, selectPool(path).name)
			}
		}
	}
}
