package fetch

import (
	"net"
	"slices"
	"sync"
	"time"
)

// multiplexedTransport sends requests over HTTP/2, with one write for all that are ready. If the service has only
// HTTP/1.1, each request gets a singleUseConnection.
//
// The HTTP/2 client of net/http can block a request after FetchRequest.MaySend, and cannot withdraw it then
// (journal/multiplexed-fetches.md).
type multiplexedTransport struct {
	endpoint *endpoint
	quota    streamQuota

	// mutex is never taken together with that of a connection.
	mutex sync.Mutex
	// connections take further requests. The oldest is first.
	connections []*multiplexedConnection
	// waitingCalls is empty unless every connection is full and isDialing is set.
	waitingCalls          []*inFlightRequest
	isDialing, isDraining bool
	// Until http1EndTime, calls use HTTP/1.1 without waiting for a negotiation.
	http1EndTime time.Time
}

// connectionLoad is the part of a multiplexedConnection that multiplexedTransport.mutex guards.
type connectionLoad struct {
	// callCount includes unsentCalls.
	unsentCalls             []*inFlightRequest
	callCount, maxCallCount int
	// A retired connection ends with its last call. isUnused is set if it has had no call since the last idle check.
	isRetired, isUnused bool
}

func (m *multiplexedTransport) startCall(call *inFlightRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.assignCallLocked(call) {
		m.waitingCalls = append(m.waitingCalls, call)
		m.assignWaitingCallsLocked()
	}
}

func (m *multiplexedTransport) assignCallLocked(call *inFlightRequest) (isAssigned bool) {
	for _, connection := range m.connections {
		if load := &connection.load; load.callCount < load.maxCallCount {
			load.unsentCalls, load.callCount, load.isUnused = append(load.unsentCalls, call), load.callCount+1, false
			connection.wakeWriter()
			return true
		}
	}
	e := m.endpoint
	usesHTTP1 := !e.target.usesTLS && !e.settings.HTTP2 || time.Now().Before(m.http1EndTime)
	if usesHTTP1 {
		e.startSingleUseCall(call, nil)
	}
	return usesHTTP1
}

func (m *multiplexedTransport) assignWaitingCallsLocked() {
	for len(m.waitingCalls) > 0 && m.assignCallLocked(m.waitingCalls[0]) {
		m.waitingCalls[0], m.waitingCalls = nil, m.waitingCalls[1:]
	}
	if len(m.waitingCalls) > 0 && !m.isDialing {
		deadline := m.waitingCalls[0].deadline
		m.isDialing = true
		m.endpoint.client.goroutines.Go(func() { m.runConnection(deadline) })
	}
}

// runConnection fails every waiting call if it cannot connect by deadline.
func (m *multiplexedTransport) runConnection(deadline time.Time) {
	connection, err := m.dialConnection(deadline)
	if err == nil && connection.session == nil {
		m.switchToHTTP1(connection.stream)
		return
	}
	var failedCalls []*inFlightRequest
	m.mutex.Lock()
	m.isDialing = false
	if err != nil {
		failedCalls, m.waitingCalls = m.waitingCalls, nil
	} else {
		m.connections = append(m.connections, connection)
		m.assignWaitingCallsLocked()
		m.retireConnectionsLocked(func(*multiplexedConnection) bool { return m.isDraining })
	}
	m.mutex.Unlock()
	for _, call := range failedCalls {
		call.result = m.endpoint.classifyConnectError(err)
		m.endpoint.finishCall(call)
	}
	if err == nil {
		connection.exchangeFrames()
	}
}

func (m *multiplexedTransport) switchToHTTP1(stream net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isDialing, m.http1EndTime = false, time.Now().Add(maxConnectionAge)
	if len(m.waitingCalls) == 0 {
		stream.Close()
		return
	}
	m.endpoint.startSingleUseCall(m.waitingCalls[0], stream)
	m.waitingCalls = m.waitingCalls[1:]
	m.assignWaitingCallsLocked()
}

// takeUnsentCalls exchanges them for the empty buffer. isFinished means that connection will have no further call.
func (m *multiplexedTransport) takeUnsentCalls(connection *multiplexedConnection, buffer []*inFlightRequest) (calls []*inFlightRequest, isFinished bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	load := &connection.load
	calls, load.unsentCalls = load.unsentCalls, buffer
	return calls, load.isRetired && load.callCount == 0
}

// applyEvents takes what has happened in the session of connection.
func (m *multiplexedTransport) applyEvents(connection *multiplexedConnection, events sessionEvents) {
	m.mutex.Lock()
	connection.load.callCount -= len(events.finishedCalls) + len(events.unprocessedCalls)
	connection.load.maxCallCount = events.maxStreamCount
	if events.needsReplacement || connection.load.isRetired {
		m.retireConnectionsLocked(func(other *multiplexedConnection) bool { return other == connection })
		connection.wakeWriter()
	}
	m.waitingCalls = append(m.waitingCalls, events.unprocessedCalls...)
	m.assignWaitingCallsLocked()
	m.mutex.Unlock()
	for _, call := range events.finishedCalls {
		m.endpoint.finishCall(call)
	}
}

func (m *multiplexedTransport) retireConnectionsLocked(shouldRetire func(*multiplexedConnection) bool) {
	m.connections = slices.DeleteFunc(m.connections, func(connection *multiplexedConnection) bool {
		connection.load.isRetired = shouldRetire(connection)
		if connection.load.isRetired {
			connection.wakeWriter()
		}
		return connection.load.isRetired
	})
}

func (m *multiplexedTransport) closeUnusedConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.retireConnectionsLocked(func(connection *multiplexedConnection) bool {
		return connection.load.isUnused || time.Since(connection.openTime) > maxConnectionAge-idleCheckInterval
	})
	for _, connection := range m.connections {
		connection.load.isUnused = connection.load.callCount == 0
	}
}

func (m *multiplexedTransport) drainConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isDraining = true
	m.retireConnectionsLocked(func(*multiplexedConnection) bool { return true })
}
