package client_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// pipeListener accepts in-memory connections. A goroutine that waits on a socket would stop the clock of synctest.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// connectInMemory serves handlersByAddress and returns a client for seedAddress. All other addresses refuse connections.
// t must belong to a synctest bubble.
func connectInMemory(t *testing.T, handlersByAddress map[string]http.Handler, seedAddress string) *client.Client {
	// The clock stops after the last cleanup, and the client's watchdogs exit only after a timer.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	listeners := map[string]*pipeListener{}
	for address, handler := range handlersByAddress {
		listeners[address] = &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
		httpServer := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
		httpServer.ErrorLog = slog.NewLogLogger(servertest.NewFailingLogger(t).Handler(), slog.LevelError)
		httpServer.Protocols.SetHTTP1(true)
		httpServer.Protocols.SetUnencryptedHTTP2(true)
		go httpServer.Serve(listeners[address])
		t.Cleanup(func() { httpServer.Close() })
	}
	dialPipe := func(_ context.Context, network, address string) (net.Conn, error) {
		if listener := listeners[address]; listener != nil {
			clientEnd, serverEnd := net.Pipe()
			select {
			case listener.connections <- serverEnd:
				return clientEnd, nil
			case <-listener.closed:
			}
		}
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	connection, err := client.New(newTimeoutContext(t, testkit.Timeout), []string{seedAddress}, client.WithDialer(dialPipe))
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// newInMemoryCluster returns a cluster without listeners, and the API handlers of its nodes by address. The handlers
// cannot forward requests, and do not implement DropsResponses or ActiveCallCount.
func newInMemoryCluster(t *testing.T, groupCount int) (*servertest.Cluster, map[string]http.Handler) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: groupCount, DownSlots: []int{0, 1, 2, 3, 4}})
	handlersByAddress := map[string]http.Handler{}
	for groupIndex, group := range cluster.Groups {
		for slot, node := range group.Nodes {
			config := server.Config{Logger: servertest.NewFailingLogger(t), Self: platform.NodeID{Group: groupIndex, Slot: slot}, Topology: cluster.Topology, Backend: node}
			handlersByAddress[node.Address] = server.New(config).Handler()
		}
	}
	return cluster, handlersByAddress
}

// runInVirtualTime runs test in a synctest bubble, in which no timeout depends on the load of the machine.
func runInVirtualTime(t *testing.T, groupCount int, test func(*testing.T, *servertest.Cluster, *client.Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, handlersByAddress := newInMemoryCluster(t, groupCount)
		test(t, cluster, connectInMemory(t, handlersByAddress, cluster.Groups[0].Nodes[4].Address))
	})
}
