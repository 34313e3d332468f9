package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/topology"
)

// standardTransport sends requests with net/http. They share an HTTP/2 connection, but never an HTTP/1.1 connection.
//
// It does not use the pool of http.Transport, which resends a request that has an Idempotency-Key if a reused
// connection is closed, and neither limits the age of a connection nor evicts one that answers with errors.
type standardTransport struct {
	endpoint *endpoint

	mutex sync.Mutex
	// shared holds the HTTP/2 connections that take further requests, oldest first.
	shared []*standardConnection
	// While expectsHTTP2 is set, requests wait for one dial instead of opening a connection each. dialEnded is nil
	// unless that dial is in progress.
	expectsHTTP2 bool
	dialEnded    chan struct{}
	isDraining   bool
}

func newStandardTransport(e *endpoint) *standardTransport {
	return &standardTransport{endpoint: e, expectsHTTP2: topology.UsesTLS(e.settings.URL)}
}

func (s *standardTransport) startCall(call *inFlightRequest) {
	e := s.endpoint
	e.client.goroutines.Go(func() {
		ctx, cancel := context.WithDeadline(e.client.ctx, call.deadline)
		defer cancel()
		if connection, err := s.acquireConnection(ctx); err != nil {
			call.result = e.classifyConnectError(err)
		} else {
			call.result = connection.exchangeRequest(ctx, call)
			s.releaseConnection(connection, keepsHTTP2Connection(&call.result))
		}
		e.finishCall(call)
	})
}

// acquireConnection returns a connection with a reservation for one request.
func (s *standardTransport) acquireConnection(ctx context.Context) (*standardConnection, error) {
	for ctx.Err() == nil {
		connection, dialEnded, isDialer := s.reserveSharedConnection()
		switch {
		case connection != nil:
			return connection, nil
		case isDialer || dialEnded == nil:
			return s.openConnection(ctx, isDialer)
		}
		select {
		case <-dialEnded:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// reserveSharedConnection returns a connection, or else dialEnded. With isDialer, the caller must run that dial.
func (s *standardTransport) reserveSharedConnection() (_ *standardConnection, dialEnded <-chan struct{}, isDialer bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.shared {
		if connection.client.Reserve() == nil {
			connection.requestCount++
			connection.isUnused = false
			return connection, nil, false
		}
	}
	isDialer = s.expectsHTTP2 && s.dialEnded == nil
	if isDialer {
		s.dialEnded = make(chan struct{})
	}
	return nil, s.dialEnded, isDialer
}

func (s *standardTransport) openConnection(ctx context.Context, isDialer bool) (*standardConnection, error) {
	connection, err := dialStandardConnection(ctx, s.endpoint)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expectsHTTP2 = err == nil && connection.isHTTP2
	if s.expectsHTTP2 && !s.isDraining {
		connection.isShared, s.shared = true, append(s.shared, connection)
	}
	if isDialer {
		close(s.dialEnded)
		s.dialEnded = nil
	}
	return connection, err
}

func (s *standardTransport) releaseConnection(connection *standardConnection, isKept bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isKept {
		s.retireConnectionsLocked(func(other *standardConnection) bool { return other == connection })
	}
	connection.requestCount--
	s.closeIfRetiredLocked(connection)
}

func (s *standardTransport) closeUnusedConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retireConnectionsLocked(func(connection *standardConnection) bool {
		return connection.isUnused || time.Since(connection.openTime) > maxConnectionAge-idleCheckInterval
	})
	for _, connection := range s.shared {
		connection.isUnused = connection.requestCount == 0
	}
}

func (s *standardTransport) drainConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDraining = true
	s.retireConnectionsLocked(func(*standardConnection) bool { return true })
}

func (s *standardTransport) retireConnectionsLocked(shouldRetire func(*standardConnection) bool) {
	s.shared = slices.DeleteFunc(s.shared, func(connection *standardConnection) bool {
		connection.isShared = !shouldRetire(connection)
		s.closeIfRetiredLocked(connection)
		return !connection.isShared
	})
}

func (s *standardTransport) closeIfRetiredLocked(connection *standardConnection) {
	if !connection.isShared && connection.requestCount == 0 {
		// Ending a TLS session can block. An error changes no result.
		s.endpoint.client.goroutines.Go(func() { _ = connection.client.Close() })
	}
}
