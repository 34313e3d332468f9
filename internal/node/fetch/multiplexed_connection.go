package fetch

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/http2frames"
)

// timeoutCheckInterval is how late the timeout of a stream may be noticed.
const timeoutCheckInterval = 50 * time.Millisecond

// multiplexedConnection connects an http2Session to a socket, with one goroutine for each direction.
type multiplexedConnection struct {
	transport *multiplexedTransport
	load      connectionLoad
	openTime  time.Time
	// stream is socket, or the TLS session on it.
	socket, stream net.Conn
	reader         *http2frames.Reader
	wakeUps        chan struct{}

	mutex   sync.Mutex
	session *http2Session
}

// dialConnection returns once the server's settings have arrived. If the server has chosen HTTP/1.1, the result has only
// a stream.
func (m *multiplexedTransport) dialConnection(deadline time.Time) (*multiplexedConnection, error) {
	e, protocols := m.endpoint, []string{protocolHTTP2, protocolHTTP1}
	ctx, cancel := context.WithDeadline(e.client.ctx, deadline)
	defer cancel()
	socket, stream, err := e.target.dialStream(ctx, protocols...)
	if err != nil {
		return nil, err
	}
	if session, usesTLS := stream.(*tls.Conn); usesTLS && session.ConnectionState().NegotiatedProtocol != protocolHTTP2 {
		return &multiplexedConnection{stream: stream}, nil
	}
	c := &multiplexedConnection{
		transport: m, openTime: time.Now(), socket: socket, stream: stream, wakeUps: make(chan struct{}, 1),
		reader: http2frames.NewReader(stream, maxReplyHeaderBytes), session: newHTTP2Session(e, &m.quota),
	}
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	_, err = stream.Write(c.session.writer.TakeOutput(nil))
	if err == nil {
		err = c.session.handlePreface(c.reader.ReadFrame())
	}
	if err == nil {
		c.handleBufferedFrames(c.session) // A server that is stopping may have sent GOAWAY with its settings.
		err = c.session.failure
	}
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	c.load.maxCallCount = c.session.events.maxStreamCount
	return c, nil
}

func (c *multiplexedConnection) wakeWriter() {
	select {
	case c.wakeUps <- struct{}{}:
	default:
	}
}

// exchangeFrames returns once the connection is retired and has no call.
func (c *multiplexedConnection) exchangeFrames() {
	client := c.transport.endpoint.client
	defer c.socket.Close()
	defer context.AfterFunc(client.ctx, func() { c.socket.Close() })()
	client.goroutines.Go(c.readFrames)
	c.writeFrames()
	c.updateSession((*http2Session).handleClientClose)
}

// updateSession passes the events of update to the transport.
func (c *multiplexedConnection) updateSession(update func(*http2Session)) {
	c.mutex.Lock()
	update(c.session)
	events, hasOutput := c.session.takeEvents(), c.session.writer.GetOutputBytes() > 0
	c.mutex.Unlock()
	if hasOutput {
		c.wakeWriter()
	}
	c.transport.applyEvents(c, events)
}

func (c *multiplexedConnection) writeFrames() {
	var calls []*inFlightRequest
	var output []byte
	var isFinished bool
	for ticks := time.Tick(timeoutCheckInterval); !isFinished; clear(calls) {
		select {
		case <-c.wakeUps:
		case now := <-ticks:
			c.updateSession(func(s *http2Session) { s.expireStreams(now) })
		}
		calls, isFinished = c.transport.takeUnsentCalls(c, calls[:0])
		c.updateSession(func(s *http2Session) {
			s.openStreams(calls, time.Now())
			output = s.writer.TakeOutput(output)
		})
		if len(output) == 0 {
			continue
		}
		deadlineErr := c.socket.SetWriteDeadline(time.Now().Add(c.transport.endpoint.Timeout))
		if _, err := c.stream.Write(output); err != nil || deadlineErr != nil {
			c.updateSession(func(s *http2Session) { s.failSession(cmp.Or(err, deadlineErr)) })
		}
	}
}

func (c *multiplexedConnection) readFrames() {
	for hasFailed := false; !hasFailed; {
		frame, err := c.reader.ReadFrame()
		c.updateSession(func(s *http2Session) {
			s.handleFrame(frame, err)
			c.handleBufferedFrames(s)
			hasFailed = s.failure != nil
		})
	}
}

func (c *multiplexedConnection) handleBufferedFrames(s *http2Session) {
	for s.failure == nil && c.reader.HasFrame() {
		s.handleFrame(c.reader.ReadFrame())
	}
}
