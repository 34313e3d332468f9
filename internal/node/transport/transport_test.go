package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func newTLSConfig() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{Certificates: server.TLS.Certificates, RootCAs: roots, ClientAuth: tls.RequireAnyClientCert}
}

func TestMessagesOfAllSizesArriveIntactAndInOrder(t *testing.T) {
	for name, tlsConfig := range map[string]*tls.Config{"plain": nil, "tls": newTLSConfig()} {
		t.Run(name, func(t *testing.T) {
			cluster := newTopology(t, 2)
			sender, receiver := startNode(t, cluster, firstID, tlsConfig), startNode(t, cluster, remoteID, tlsConfig)
			data := make([]byte, platform.MaxMessageBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			random := rand.New(rand.NewPCG(1, 1))
			const messageCount = 1000
			var expected [platform.ChannelCount][][]byte
			for index := range messageCount {
				payload := data[index:][:random.IntN(1<<random.IntN(18))]
				if index == messageCount-1 {
					payload = data
				}
				channel := platform.Channel(random.IntN(int(platform.ChannelCount)))
				expected[channel] = append(expected[channel], payload)
				sender.Send(remoteID, channel, payload)
				if random.IntN(3) == 0 {
					sender.Flush()
				}
			}
			sender.Flush()
			for range messageCount {
				received := testkit.Receive(t, receiver.deliveries)
				if received.from != firstID || !bytes.Equal(received.payload, expected[received.channel][0]) {
					t.Fatalf("channel %d: unexpected message of %d bytes from %v", received.channel, len(received.payload), received.from)
				}
				expected[received.channel] = expected[received.channel][1:]
				received.release()
			}
		})
	}
}

func TestOversizedMessageIsDropped(t *testing.T) {
	cluster := newTopology(t, 1)
	first, second := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	first.Send(secondID, platform.ChannelReplica, make([]byte, platform.MaxMessageBytes+1))
	first.sendText(secondID, "next")
	second.expectText(t, firstID, "next")
}

func TestReplyUsesTheAcceptedConnection(t *testing.T) {
	cluster := newTopology(t, 1)
	first, second := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	first.sendText(secondID, "request")
	second.expectText(t, firstID, "request")
	second.sendText(firstID, "reply")
	first.expectText(t, secondID, "reply")
	if inspectLink(second, firstID, func(l *link) bool { return l.dialed != nil }) {
		t.Fatal("the reply opened a second connection")
	}
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	for range 20 {
		cluster := newTopology(t, 1)
		first, second := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
		for range 50 {
			first.sendText(secondID, "ping")
			second.sendText(firstID, "pong")
		}
		for range 50 {
			second.expectText(t, firstID, "ping")
			first.expectText(t, secondID, "pong")
		}
	}
}

func TestFirstMessageAfterPeerRestartArrives(t *testing.T) {
	cluster := newTopology(t, 1)
	sender := startNode(t, cluster, firstID, nil)
	for range 3 {
		// The peer starts while the sender is dialing or waiting to dial again.
		sender.sendText(secondID, "early")
		receiver := startNode(t, cluster, secondID, nil)
		sender.sendText(secondID, "late")
		for string(testkit.Receive(t, receiver.deliveries).payload) != "late" {
		}
		testkit.RequireNoError(t, receiver.Close())
		testkit.WaitUntil(t, "the sender has no connection", func() bool {
			return inspectLink(sender, secondID, (*link).getConnectionLocked) == nil
		})
	}
}

func TestMessagesToUnreachablePeerAreDropped(t *testing.T) {
	sender := startNode(t, newTopology(t, 1), firstID, nil)
	sender.sendText(secondID, "lost")
	testkit.WaitUntil(t, "the link is idle", func() bool {
		return inspectLink(sender, secondID, func(l *link) bool { return l.queuedBytes == 0 && len(l.queue) == 0 && !l.isDialing })
	})
	sender.waitForLog(t, "connection refused")
}

func TestPartialDirectWritesKeepFramesIntact(t *testing.T) {
	cluster := newTopology(t, 1)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	sender.sendText(secondID, "connect")
	receiver.expectText(t, firstID, "connect")
	testkit.RequireNoError(t, inspectLink(sender, secondID, func(l *link) error { return l.dialed.socket.(*net.TCPConn).SetWriteBuffer(1) }))
	for index := range 5 {
		testkit.WaitUntil(t, "the writer has ended", func() bool { return !inspectLink(sender, secondID, func(l *link) bool { return l.isWriting }) })
		text := fmt.Sprintf("%060000d", index)
		for range 4 {
			sender.sendText(secondID, text)
		}
		for range 4 {
			receiver.expectText(t, firstID, text)
		}
	}
}

func TestStalledReceiverBoundsMemoryAndDoesNotDelayOtherChannels(t *testing.T) {
	cluster := newTopology(t, 1)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	payload := make([]byte, 1<<20)
	for range 200 {
		sender.Send(secondID, platform.ChannelReplica, payload)
		sender.Flush()
		if queuedBytes := inspectLink(sender, secondID, func(l *link) int { return l.queuedBytes }); queuedBytes > maxQueuedBytes+2*len(payload) {
			t.Fatalf("queuedBytes = %d, limit is %d", queuedBytes, maxQueuedBytes)
		}
	}
	var unreleased delivery
	for range receiveWindowBytes / len(payload) {
		unreleased = testkit.Receive(t, receiver.deliveries)
	}
	sender.Send(secondID, platform.ChannelTransfer, []byte("bulk"))
	sender.Flush()
	receiver.expectText(t, firstID, "bulk")

	unreleased.release()
	unreleased = testkit.Receive(t, receiver.deliveries)
	if count := len(receiver.deliveries); count != 0 {
		t.Fatalf("%d messages exceed the receive window", count)
	}
	receiver.Reset()
	unreleased.release()
	testkit.Receive(t, receiver.deliveries)
}

func TestResetDiscardsUnflushedMessages(t *testing.T) {
	cluster := newTopology(t, 1)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	sender.Send(secondID, platform.ChannelReplica, []byte("old"))
	sender.Reset()
	sender.Sender = sender.NewSender()
	sender.sendText(secondID, "new")
	receiver.expectText(t, firstID, "new")
}

func TestBlockedSlotsDropBothDirectionsWithinTheGroup(t *testing.T) {
	cluster := newTopology(t, 2)
	first, second, remote := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil), startNode(t, cluster, remoteID, nil)
	first.SetBlockedSlots([]int{secondID.Slot, -1, 99})
	first.sendText(secondID, "blocked")
	first.sendText(remoteID, "other group")
	remote.expectText(t, firstID, "other group")

	// The end of a connection shows that its frames have been read.
	socket := dialAs(t, cluster, second.newHello(firstID, true))
	_, err := socket.Write(encodeFrame("blocked"))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, socket.CloseWrite())
	_, _ = io.Copy(io.Discard, socket)

	first.SetBlockedSlots(nil)
	first.sendText(secondID, "healed")
	second.expectText(t, firstID, "healed")
	second.sendText(firstID, "healed")
	first.expectText(t, secondID, "healed")
}

// A peer that lost power leaves a connection behind that looks healthy.
func TestNewConnectionOfPeerReplacesItsOldOne(t *testing.T) {
	cluster := newTopology(t, 1)
	first := startNode(t, cluster, firstID, nil)
	abandoned := dialAs(t, cluster, hello{clusterID: "test", groupCount: 1, from: secondID, to: firstID})
	_, err := abandoned.Write(encodeFrame("before"))
	testkit.RequireNoError(t, err)
	first.expectText(t, secondID, "before")

	second := startNode(t, cluster, secondID, nil)
	second.sendText(firstID, "after")
	first.expectText(t, secondID, "after")
	first.sendText(secondID, "reply")
	second.expectText(t, firstID, "reply")
	_, err = io.Copy(io.Discard, abandoned)
	testkit.RequireNoError(t, err)
}

func dialAs(t *testing.T, cluster *topology.Topology, greeting hello) *net.TCPConn {
	socket := dialFirstNode(t, cluster)
	testkit.RequireNoError(t, writeHello(socket, greeting))
	return socket
}

func dialFirstNode(t *testing.T, cluster *topology.Topology) *net.TCPConn {
	socket, err := net.Dial("tcp", cluster.GetNode(firstID).Peer)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket.(*net.TCPConn)
}

func encodeFrame(text string) []byte {
	return append(appendFrameHeader(nil, message{platform.ChannelReplica, []byte(text)}), text...)
}

func TestInvalidStreamsAreRefusedWithTheirCause(t *testing.T) {
	const frameOffset = 26 + len("test")
	for _, test := range []struct {
		expected     string
		changeHello  func(*hello)
		changeStream func([]byte)
	}{
		{expected: "cluster ID", changeHello: func(h *hello) { h.clusterID = "other" }},
		{expected: "has 2 groups, expected 1", changeHello: func(h *hello) { h.groupCount = 2 }},
		{expected: "addresses node 0/3", changeHello: func(h *hello) { h.to.Slot = 3 }},
		{expected: "peer is node 0/0", changeHello: func(h *hello) { h.from = firstID }},
		{expected: "peer is node 0/5", changeHello: func(h *hello) { h.from.Slot = 5 }},
		{expected: "peer is node 1/1", changeHello: func(h *hello) { h.from.Group = 1 }},
		{expected: "connection starts with", changeStream: func(stream []byte) { copy(stream, "GET ") }},
		{expected: "the peer uses TLS", changeStream: func(stream []byte) { copy(stream, "\x16\x03\x01\x05") }},
		{expected: "protocol version 99", changeStream: func(stream []byte) { stream[5] = 99 }},
		{expected: "an earlier format version", changeStream: func(stream []byte) { stream[5] = 1 }},
		{expected: "limit is 67108864", changeStream: func(stream []byte) { stream[frameOffset] = 0xff }},
		{expected: "channel 9", changeStream: func(stream []byte) { stream[frameOffset+4] = 9 }},
		{expected: "has checksum", changeStream: func(stream []byte) { stream[frameOffset+4] = 0 }},
		{expected: "checksum", changeStream: func(stream []byte) { stream[len(stream)-1] ^= 1 }},
	} {
		t.Run(test.expected, func(t *testing.T) {
			cluster := newTopology(t, 1)
			node := startNode(t, cluster, firstID, nil)
			greeting := hello{clusterID: "test", groupCount: 1, from: secondID, to: firstID}
			if test.changeHello != nil {
				test.changeHello(&greeting)
			}
			var stream bytes.Buffer
			testkit.RequireNoError(t, writeHello(&stream, greeting))
			stream.Write(encodeFrame("payload"))
			if test.changeStream != nil {
				test.changeStream(stream.Bytes())
			}
			socket := dialFirstNode(t, cluster)
			_, _ = socket.Write(stream.Bytes())
			_, _ = io.Copy(io.Discard, socket)
			node.waitForLog(t, test.expected)
			if len(node.deliveries) != 0 {
				t.Fatal("a message was delivered")
			}
		})
	}
}

func TestDialerNamesTheNodeThatAnswered(t *testing.T) {
	cluster := newTopology(t, 1)
	sender := startNode(t, cluster, firstID, nil)
	startNodeOnListener(t, cluster, platform.NodeID{Slot: 4}, nil, listenAsNode(t, cluster, secondID))
	sender.sendText(secondID, "misdirected")
	sender.waitForLog(t, "peer is node 0/4, expected 0/1")
}

func TestTLSNodeRefusesPlainPeer(t *testing.T) {
	cluster := newTopology(t, 1)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, newTLSConfig())
	sender.sendText(secondID, "plain")
	receiver.waitForLog(t, "TLS handshake")
}
