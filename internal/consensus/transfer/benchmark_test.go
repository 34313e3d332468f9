package transfer

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// socketNode is a minimal real-time platform.Loop and platform.Network with one peer and one queue.
type socketNode struct {
	startTime       time.Time
	random          *rand.Rand
	callbacks, jobs chan func()
	outgoing        chan []byte
	service         *Service
}

func (n *socketNode) Now() time.Duration  { return time.Since(n.startTime) }
func (n *socketNode) WallTime() time.Time { return time.Now() }
func (n *socketNode) Random() *rand.Rand  { return n.random }
func (n *socketNode) Restart(cause error) { panic(cause) }

func (n *socketNode) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { n.callbacks <- callback })
}

func (n *socketNode) Submit(_ platform.Queue, job func() func()) {
	n.jobs <- func() { n.callbacks <- job() }
}

func (n *socketNode) Send(_ platform.NodeID, _ platform.Channel, payload []byte) {
	n.outgoing <- payload
}

func consumeUntil[T any](done <-chan struct{}, items <-chan T, handle func(T)) {
	for {
		select {
		case item := <-items:
			handle(item)
		case <-done:
			return
		}
	}
}

func startSocketNode(b *testing.B, connection net.Conn, peer platform.NodeID, directory string) *socketNode {
	const capacity = 4096
	n := &socketNode{
		startTime: time.Now(), random: rand.New(rand.NewPCG(1, 2)),
		callbacks: make(chan func(), capacity), jobs: make(chan func(), capacity), outgoing: make(chan []byte, capacity),
	}
	n.service = New(Config{
		Loop: n, Network: n, Channel: platform.ChannelTransfer, FileSystem: disk.OS{}, Directory: directory,
	})
	b.Cleanup(func() { connection.Close() })
	done := b.Context().Done()
	for _, functions := range []chan func(){n.callbacks, n.jobs} {
		go consumeUntil(done, functions, func(function func()) { function() })
	}
	go consumeUntil(done, n.outgoing, func(payload []byte) {
		frame := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload}
		_, _ = frame.WriteTo(connection) // A failure stalls the download, which reports it.
	})
	go func() {
		var length uint32
		for binary.Read(connection, binary.BigEndian, &length) == nil {
			payload := make([]byte, length)
			if _, err := io.ReadFull(connection, payload); err == nil {
				n.callbacks <- func() { n.service.Receive(peer, payload) }
			}
		}
	}()
	return n
}

// BenchmarkLoopback copies a file over TCP to the disk of the temporary directory, including syncs.
func BenchmarkLoopback(b *testing.B) {
	const fileBytes = 256 << 20
	directory := b.TempDir()
	testkit.RequireNoError(b, disk.WriteFileAtomically(disk.OS{}, filepath.Join(directory, "source"), make([]byte, fileBytes)))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(b, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(b, err)
	serverConnection, err := listener.Accept()
	testkit.RequireNoError(b, err)
	client := startSocketNode(b, clientConnection, serverID, directory)
	startSocketNode(b, serverConnection, clientID, directory)

	b.SetBytes(fileBytes)
	results := make(chan error)
	for b.Loop() {
		client.callbacks <- func() {
			client.service.Download(serverID, "source", filepath.Join(directory, "copy"), func(err error) { results <- err })
		}
		testkit.RequireNoError(b, <-results)
	}
}
