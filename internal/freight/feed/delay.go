package feed

import (
	"net"
	"time"
)

type delayingListener struct{ net.Listener }

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &delayingConnection{Conn: connection}, nil
}

// delayingConnection applies the feed's latency to the write of a reply instead of its handler. The
// server handles all pipelined requests that it has read before it writes, so their latencies overlap,
// and each reply still leaves no earlier than the latency after its own request. One goroutine uses it.
type delayingConnection struct {
	net.Conn
	writeTime time.Time
}

func (c *delayingConnection) delayWritesUntil(writeTime time.Time) {
	if writeTime.After(c.writeTime) {
		c.writeTime = writeTime
	}
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Until(c.writeTime))
	return c.Conn.Write(data)
}
