package transport

import (
	"bytes"
	"net"
	"sync"
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// outputBuffer is a socket whose writes, after the handshake, are only collected. TLS treats an incomplete write as
// fatal and writes each record by itself. On top of this, it never blocks, and a batch takes one system call.
type outputBuffer struct {
	net.Conn
	// isEnabled is set before the connection is shared.
	isEnabled bool
	// mutex is needed because reading from a TLS session can write a record.
	mutex sync.Mutex
	// collected is nil while it would be empty.
	collected *bytes.Buffer
}

func (o *outputBuffer) Write(data []byte) (int, error) {
	if !o.isEnabled {
		return o.Conn.Write(data)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.collected == nil {
		o.collected = bufferPool.Get().(*bytes.Buffer)
		o.collected.Reset()
	}
	return o.collected.Write(data)
}

// takeBytes requires a Write since its last call. The caller returns the result to bufferPool.
func (o *outputBuffer) takeBytes() (collected *bytes.Buffer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	collected, o.collected = o.collected, nil
	return collected
}
