package feed

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

const (
	// maxConnections allows 100,000 requests per second at a latency of several seconds.
	maxConnections        = 1 << 20
	connectionBufferBytes = 20 << 10
	// socketLoopCount suffices for about 75,000 requests per second with TLS. More loops sign smaller batches.
	socketLoopCount = 4
)

// Serve accepts TCP connections until ctx ends, and then closes them and listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return s.serveConnections(ctx, listener, nil)
}

// serveConnections serves plain HTTP if tlsConfig is nil.
func (s *Server) serveConnections(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	loops, err := socketloop.NewPool(socketLoopCount)
	if err != nil {
		return err
	}
	defer loops.Close()
	signatures := socketloop.NewBatcher(loops, signAndResume)
	var setups sync.WaitGroup
	defer setups.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	server := &fasthttp.Server{
		Handler: s.handleRequest, Concurrency: maxConnections, MaxRequestBodySize: limits.MaxPayloadBytes,
		ReadBufferSize: connectionBufferBytes, WriteBufferSize: connectionBufferBytes,
		NoDefaultServerHeader: true, NoDefaultDate: true,
	}
	for {
		accepted, err := acceptConnection(listener)
		if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		setups.Go(func() {
			socket := socketloop.NewSocket(accepted.(*net.TCPConn))
			var stream net.Conn = socket
			// This ends a handshake or an HTTP/2 connection. Closing the loops ends the others.
			defer context.AfterFunc(ctx, func() { accepted.Close() })()
			isHTTP2 := tlsConfig == nil && hasHTTP2Preface(accepted.(*net.TCPConn))
			if tlsConfig != nil {
				session := tls.Server(socket, tlsConfig)
				_ = session.Handshake() // The first read repeats the error.
				stream, isHTTP2 = session, session.ConnectionState().NegotiatedProtocol == protocolHTTP2
			}
			if isHTTP2 {
				s.serveHTTP2(stream)
				return
			}
			loops.StartTask(func(task *socketloop.Task) {
				if socket.AttachTo(task) == nil {
					// Every killed node causes errors. ServeConn closes the connection.
					_ = server.ServeConn(&connection{Conn: stream, task: task, signatures: signatures})
				}
			})
		})
	}
}

// connection is one of HTTP/1.1. It is confined to its task.
type connection struct {
	net.Conn
	task       *socketloop.Task
	signatures *socketloop.Batcher[*signingJob]
	// reply is reused for each request.
	reply quoteReply
}
