package server

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// drainTimeout lets a forwarded request outlast an election.
	drainTimeout      = defaultForwardTimeout
	drainPollInterval = 5 * time.Millisecond
)

// ServeAndDrain is ServeHandler for the API, but lets the calls in progress finish for up to drainTimeout before it
// cancels them. It does not wait for waits and streams, which a client resumes on another node.
func (s *Server) ServeAndDrain(ctx context.Context, listener net.Listener) error {
	var requestCount atomic.Int64
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if accessByProcedure[request.URL.Path] != accessLongPoll {
			requestCount.Add(1)
			defer requestCount.Add(-1)
		}
		s.guard.ServeHTTP(response, request)
	})
	return serveHandler(ctx, listener, handler, s.logger, func() {
		for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); {
			if time.Sleep(drainPollInterval); requestCount.Load() == 0 {
				return
			}
		}
	})
}
