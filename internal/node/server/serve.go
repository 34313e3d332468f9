package server

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	readHeaderTimeout = 10 * time.Second
	// readTimeout limits the upload of a request. It does not limit the wait for the response.
	readTimeout = 5 * time.Minute
	// writeTimeout limits each write of a response, so that a caller that stops reading is disconnected.
	writeTimeout         = time.Minute
	shutdownTimeout      = time.Second
	maxHeaderBytes       = 16 << 10
	maxConcurrentStreams = 4096
	// drainTimeout lets a forwarded request outlast an election.
	drainTimeout      = defaultForwardTimeout
	drainPollInterval = 5 * time.Millisecond
)

// ServeAndDrain is ServeHandler for the API, but lets the calls in progress finish for up to drainTimeout before it
// cancels them. It does not wait for waits and streams, which a client resumes on another node.
func (s *Server) ServeAndDrain(ctx context.Context, listener net.Listener) error {
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		count := &s.callCount
		if accessByProcedure[rpc.GetProcedure(request.URL.Path)] == accessLongPoll {
			count = &s.longPollCount
		}
		count.Add(1)
		defer count.Add(-1)
		if s.isReplaced.Load() {
			response.Header().Set("Connection", "close")
		}
		s.handler.ServeHTTP(response, request)
	})
	return serveHandler(ctx, listener, handler, s.logger, func() {
		for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); {
			time.Sleep(drainPollInterval)
			if s.callCount.Load() == 0 {
				return
			}
		}
	})
}

// YieldToSuccessor is called once another process accepts the connections to this node's address. The server then forwards
// to that process like to any other node, and closes each connection after its next request.
func (s *Server) YieldToSuccessor() {
	s.isReplaced.Store(true)
	s.CloseIdleConnections()
	s.routers[1].ReplaceLocalNode()
}

// IsIdle reports whether ServeAndDrain has no request in progress.
func (s *Server) IsIdle() bool { return s.callCount.Load() == 0 && s.longPollCount.Load() == 0 }

// ServeHandler serves handler on listener, which it closes, until ctx ends or the listener fails. It then
// cancels the calls in progress and gives them a second to answer. It returns nil if ctx ended.
func ServeHandler(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return serveHandler(ctx, listener, handler, logger, func() {})
}

// serveHandler calls waitForRequests after it has stopped accepting requests, and before it cancels those in progress.
func serveHandler(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger, waitForRequests func()) error {
	ctx, cancel := context.WithCancel(ctx)
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	httpServer := &http.Server{
		Handler:           handler,
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: writeTimeout},
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       2 * rpc.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ErrorLog:          log.New(errorLogWriter{logger}, "", 0),
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)

	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		shutdownContext, cancelShutdown := context.WithCancel(context.Background())
		defer cancelShutdown()
		go func() {
			waitForRequests()
			cancelRequests()
			time.AfterFunc(shutdownTimeout, cancelShutdown)
		}()
		if httpServer.Shutdown(shutdownContext) != nil {
			httpServer.Close()
		}
	})
	err := httpServer.Serve(listener)
	cancel()
	<-stopped
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// errorLogWriter passes the messages of net/http to a logger.
type errorLogWriter struct{ logger *slog.Logger }

// Write logs failed handshakes at the debug level, because anyone who reaches the port can cause them.
func (w errorLogWriter) Write(line []byte) (int, error) {
	if message := strings.TrimSpace(string(line)); strings.Contains(message, "TLS handshake error") {
		w.logger.Debug(message)
	} else {
		w.logger.Warn(message)
	}
	return len(line), nil
}
