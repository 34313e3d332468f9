package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// connection is a TCP connection, with TLS if that is configured.
type connection struct {
	// stream is output, or the TLS session on it.
	stream net.Conn
	output *outputBuffer
	socket net.Conn
	raw    syscall.RawConn
	// header is scratch space of encodeFrames.
	header [frameHeaderBytes]byte
	// generation is the one in the peer's hello.
	generation int64
	// ctx ends when the connection or the transport is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

// closeSocket closes the socket and not the TLS session, whose closing alert could block.
func (c *connection) closeSocket() {
	c.cancel()
	c.socket.Close()
}

// encodeFrames returns the bytes that carry messages, which must not be empty. They must be passed to the socket before
// those of the next call.
func (c *connection) encodeFrames(messages []message) (*bytes.Buffer, error) {
	for _, m := range messages {
		for _, part := range [...][]byte{appendFrameHeader(c.header[:0], m), m.payload} {
			if _, err := c.stream.Write(part); err != nil {
				return nil, err
			}
		}
	}
	return c.output.takeBytes(), nil
}

// writeWithoutBlocking consumes the bytes of encoded that the kernel takes. It leaves errors to writeRemainder.
func (c *connection) writeWithoutBlocking(encoded *bytes.Buffer) {
	_ = c.raw.Control(func(descriptor uintptr) {
		writtenBytes, _ := syscall.Write(int(descriptor), encoded.Bytes())
		encoded.Next(max(writtenBytes, 0))
	})
}

// writeRemainder blocks until it has written encoded, and recycles it.
func (c *connection) writeRemainder(encoded *bytes.Buffer) error {
	defer bufferPool.Put(encoded)
	_, err := encoded.WriteTo(c.socket)
	return err
}

// writeFrames blocks until it has written messages. It encodes only about maxDirectWriteBytes at a time.
func (c *connection) writeFrames(messages []message) error {
	for len(messages) > 0 {
		count := 0
		for byteCount := 0; count < len(messages) && byteCount < maxDirectWriteBytes; count++ {
			byteCount += getAccountedBytes(messages[count])
		}
		encoded, err := c.encodeFrames(messages[:count])
		if err == nil {
			err = c.writeRemainder(encoded)
		}
		if err != nil {
			return err
		}
		messages = messages[count:]
	}
	return nil
}

// openConnection configures socket, starts TLS on it if configured, and calls exchangeHellos.
// It closes socket if that fails.
func (t *Transport) openConnection(
	socket net.Conn, startTLS func(net.Conn) *tls.Conn, exchangeHellos func(net.Conn) (hello, error),
) (*connection, error) {
	output := &outputBuffer{Conn: socket}
	c := &connection{stream: output, output: output, socket: socket}
	c.ctx, c.cancel = context.WithCancel(t.ctx)
	context.AfterFunc(c.ctx, c.closeSocket)
	raw, err := configureSocket(socket)
	if t.config.TLS != nil {
		c.stream = startTLS(output)
	}
	if err == nil {
		var remote hello
		remote, err = exchangeHellos(c.stream)
		if err == nil {
			c.generation, err = remote.generation, t.admitSender(remote)
		}
	}
	if err == nil {
		err = socket.SetDeadline(time.Time{})
	}
	if err != nil {
		c.closeSocket()
		return nil, err
	}
	c.raw, output.isEnabled = raw, true
	return c, nil
}

// configureSocket sets the acknowledgment timeout and the deadline of the handshake.
func configureSocket(socket net.Conn) (syscall.RawConn, error) {
	tcpSocket, ok := socket.(*net.TCPConn)
	if !ok {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", socket)
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) { optionErr = setAcknowledgmentTimeout(int(descriptor)) })
	return raw, errors.Join(err, optionErr, socket.SetDeadline(time.Now().Add(handshakeTimeout)))
}

func (t *Transport) newHello(peer platform.NodeID, isBulk bool) hello {
	self := t.getNode(t.config.Self)
	return hello{
		clusterID: t.config.Topology.ClusterID, groupCount: t.config.Topology.GetInitialGroupCount(),
		from: t.config.Self, to: peer, isBulk: isBulk, address: self.Client, generation: self.Generation,
	}
}

// verifyPeer requires a completed handshake.
func (t *Transport) verifyPeer(stream net.Conn, peer platform.NodeID) error {
	if session, isTLS := stream.(*tls.Conn); isTLS && t.config.VerifyPeer != nil {
		return t.config.VerifyPeer(session.ConnectionState(), peer)
	}
	return nil
}

// checkHandshake returns an error unless the other end of stream is the node that local addresses.
func (t *Transport) checkHandshake(stream net.Conn, local, remote hello) error {
	identityErr := t.verifyPeer(stream, local.to)
	if identityErr == nil && remote.from == local.to {
		t.conflicts.recordHandshake(local, remote)
	}
	return errors.Join(local.checkCounterpart(remote, len(t.addresses.Load().Groups)), identityErr)
}

func (t *Transport) dialPeer(peer platform.NodeID, isBulk bool) (*connection, error) {
	address := t.getNode(peer).Peer
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	startTLS := func(output net.Conn) *tls.Conn {
		config := t.config.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		return tls.Client(output, config)
	}
	return t.openConnection(socket, startTLS, func(stream net.Conn) (hello, error) {
		local := t.newHello(peer, isBulk)
		if err := writeHello(stream, local); err != nil {
			return hello{}, err
		}
		remote, err := readHello(stream)
		if err != nil {
			return remote, err
		}
		return remote, t.checkHandshake(stream, local, remote)
	})
}

func (t *Transport) acceptConnections() {
	handshakeSlots := make(chan struct{}, maxConcurrentHandshakes)
	for t.ctx.Err() == nil {
		socket, err := t.config.Listener.Accept()
		if err != nil {
			t.logWarning("accepting a peer connection failed", "error", err)
			contexttime.Sleep(t.ctx, redialInterval)
			continue
		}
		handshakeSlots <- struct{}{}
		t.goroutines.Go(func() {
			defer func() { <-handshakeSlots }()
			// A peer whose handshake timed out leaves a closed connection in the listen queue.
			if err := t.acceptConnection(socket); err != nil && !errors.Is(err, io.EOF) {
				t.logWarning("refused a peer connection", "address", socket.RemoteAddr().String(), "error", err)
			}
		})
	}
}

func (t *Transport) acceptConnection(socket net.Conn) error {
	var remote hello
	startTLS := func(output net.Conn) *tls.Conn { return tls.Server(output, t.config.TLS) }
	accepted, err := t.openConnection(socket, startTLS, func(stream net.Conn) (_ hello, err error) {
		remote, err = readHello(stream)
		// The answer precedes the checks, so that the peer can name the cause of a refusal too.
		local := t.newHello(remote.from, remote.isBulk)
		writeErr := writeHello(stream, local)
		if err != nil {
			return remote, err
		}
		return remote, errors.Join(t.checkHandshake(stream, local, remote), writeErr)
	})
	if err != nil {
		return err
	}
	t.getLink(remote.from, remote.isBulk).attachAccepted(accepted)
	return nil
}
