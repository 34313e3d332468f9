package linkcheck

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// linkState describes the bytes from one node to another. Its zero value is a healthy link.
type linkState struct {
	// refuses resets the connections, dropsPackets lets the kernel discard every packet, and stalls buffers the bytes.
	refuses, dropsPackets, stalls bool
	delay                         time.Duration
	bytesPerSecond                int
	// resetProbability applies to each forwarded read.
	resetProbability float64
}

type link struct{ from, to platform.NodeID }

// clientHost stands for the test's own namespace, whose links never fail.
var clientHost = platform.NodeID{Group: -1}

// network gives each node a namespace with only a loopback interface. In it, a proxy listens at every other node's addresses.
type network struct {
	test   *testing.T
	prefix string

	mutex  sync.Mutex
	states map[link]linkState
	// sockets holds the proxy's listeners and connections, with the link whose packets each receives.
	sockets map[syscall.Conn]link
}

func createNetwork(t *testing.T, nodes []platform.NodeID) *network {
	n := &network{test: t, prefix: fmt.Sprint("linkcheck-", os.Getpid()), states: map[link]linkState{}, sockets: map[syscall.Conn]link{}}
	runIP := func(arguments ...string) {
		if output, err := exec.Command("ip", arguments...).CombinedOutput(); err != nil {
			t.Fatalf("ip %q: %v: %s", arguments, err, output)
		}
	}
	for _, node := range nodes {
		runIP("netns", "add", n.getNamespace(node))
		t.Cleanup(func() { runIP("netns", "delete", n.getNamespace(node)) })
		runIP("-n", n.getNamespace(node), "link", "set", "lo", "up")
		// Outgoing connections must not take the ports of the topology, which are reserved only in the test's namespace.
		runIP("netns", "exec", n.getNamespace(node), "sh", "-c", "echo 2000 32000 >/proc/sys/net/ipv4/ip_local_port_range")
	}
	return n
}

func (n *network) getNamespace(node platform.NodeID) string {
	return fmt.Sprintf("%s-%d-%d", n.prefix, node.Group, node.Slot)
}

// writeLauncher returns a script that runs `node --topology FILE --group G --slot S ...` in that node's namespace.
func (n *network) writeLauncher(executable string) string {
	script := fmt.Sprintf("#!/bin/sh\n[ \"$2\" = init ] && exec %[1]q \"$@\"\nexec ip netns exec \"%[2]s-$5-$7\" %[1]q \"$@\"\n", executable, n.prefix)
	testkit.RequireNoError(n.test, os.WriteFile(executable+".sh", []byte(script), 0o700))
	return executable + ".sh"
}

// openSocket calls open in the namespace of node.
func openSocket[Socket any](n *network, node platform.NodeID, open func(network, address string) (Socket, error), address string) (socket Socket, err error) {
	var thread sync.WaitGroup
	thread.Go(func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		namespace, openErr := os.Open("/run/netns/" + n.getNamespace(node))
		if openErr != nil {
			err = openErr
			return
		}
		defer namespace.Close()
		err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			socket, err = open("tcp", address)
		}
	})
	thread.Wait()
	return socket, err
}

func (n *network) openListener(node platform.NodeID, address string) net.Listener {
	listener, err := openSocket(n, node, net.Listen, address)
	testkit.RequireNoError(n.test, err)
	n.test.Cleanup(func() { listener.Close() })
	return listener
}

func (n *network) startProxies(cluster *topology.Topology) {
	for _, from := range cluster.ListNodeIDs() {
		listener, err := net.Listen("tcp", cluster.GetNode(from).Client)
		testkit.RequireNoError(n.test, err)
		n.test.Cleanup(func() { listener.Close() })
		go n.acceptConnections(link{clientHost, from}, listener)
		for _, to := range cluster.ListNodeIDs() {
			if from != to {
				go n.acceptConnections(link{from, to}, n.openListener(from, cluster.GetNode(to).Peer))
				go n.acceptConnections(link{from, to}, n.openListener(from, cluster.GetNode(to).Client))
			}
		}
	}
}

func (n *network) acceptConnections(forward link, listener net.Listener) {
	defer n.registerSocket(forward, listener.(syscall.Conn))()
	for {
		accepted, err := listener.(*net.TCPListener).AcceptTCP()
		if err != nil {
			return
		}
		go func() {
			defer resetConnection(accepted)
			dialed, err := openSocket(n, forward.to, net.Dial, listener.Addr().String())
			if err != nil {
				return
			}
			var directions sync.WaitGroup
			directions.Go(func() { n.forwardBytes(forward, accepted, dialed.(*net.TCPConn)) })
			n.forwardBytes(link{forward.to, forward.from}, dialed.(*net.TCPConn), accepted)
			directions.Wait()
		}()
	}
}

func resetConnection(connection *net.TCPConn) {
	_, _ = connection.SetLinger(0), connection.Close() // An error means that it is closed.
}

func (n *network) forwardBytes(direction link, source, destination *net.TCPConn) {
	defer n.registerSocket(direction, source)()
	type segment struct {
		data     []byte
		readTime time.Time
	}
	segments := make(chan segment, 256)
	go func() {
		defer close(segments)
		buffer := make([]byte, 16<<10)
		for {
			byteCount, err := source.Read(buffer)
			if err != nil {
				if !errors.Is(err, io.EOF) {
					resetConnection(source)
				}
				return
			}
			segments <- segment{append([]byte(nil), buffer[:byteCount]...), time.Now()}
		}
	}()
	defer destination.Close()
	var err error
	for next := range segments {
		if err != nil {
			continue
		}
		state := n.getState(direction)
		for ; state.stalls; state = n.getState(direction) {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Until(next.readTime.Add(state.delay)))
		if state.bytesPerSecond > 0 {
			time.Sleep(time.Duration(len(next.data)) * time.Second / time.Duration(state.bytesPerSecond))
		}
		if rand.Float64() < state.resetProbability {
			resetConnection(destination)
		}
		_, err = destination.Write(next.data)
		if err != nil {
			resetConnection(source)
		}
	}
}

func (n *network) registerSocket(direction link, socket syscall.Conn) (unregister func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[socket] = direction
	applyState(socket, n.states[direction])
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.sockets, socket)
	}
}

func applyState(socket syscall.Conn, state linkState) {
	if connection, ok := socket.(*net.TCPConn); ok && state.refuses {
		resetConnection(connection)
	}
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}
	if state.dropsPackets {
		filter.K = 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// An error means that the socket is closed.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
		})
	}
}

func (n *network) getState(direction link) linkState {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.states[direction]
}

// setOneWay changes the links from each of sources to each of destinations.
func (n *network) setOneWay(sources, destinations []platform.NodeID, state linkState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range sources {
		for _, to := range destinations {
			n.states[link{from, to}] = state
		}
	}
	for socket, direction := range n.sockets {
		applyState(socket, n.states[direction])
	}
}

func (n *network) setBothWays(first, second []platform.NodeID, state linkState) {
	n.setOneWay(first, second, state)
	n.setOneWay(second, first, state)
}
