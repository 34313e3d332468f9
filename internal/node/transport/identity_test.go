package transport

import (
	"log/slog"
	"testing"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestPeerMustHoldTheCertificateOfTheNodeThatItClaimsToBe(t *testing.T) {
	cluster, directory, thirdID := newTopology(t, 1), t.TempDir(), platform.NodeID{Slot: 4}
	testkit.RequireNoError(t, credentials.Create(directory, cluster, credentials.NodeOptions{}))
	loadNode := func(id platform.NodeID) *credentials.Node {
		loaded, err := credentials.LoadNode(credentials.GetNodeDirectory(directory, id), cluster.ClusterID, id)
		testkit.RequireNoError(t, err)
		return loaded
	}
	own, receiver := loadNode(firstID), &testNode{deliveries: make(chan delivery, 2)}
	receiver.Transport = New(Config{
		Self: firstID, Topology: cluster, Listener: listenAsNode(t, cluster, firstID), Logger: slog.New(slog.NewTextHandler(receiver, nil)),
		TLS: own.NewMutualTLSConfig(), VerifyPeer: own.VerifyPeer,
		Deliver: func(from platform.NodeID, channel platform.Channel, payload []byte, release func()) {
			receiver.deliveries <- delivery{from, message{channel, payload}, release}
		},
	})
	defer receiver.Close()
	startNode(t, cluster, secondID, loadNode(thirdID).NewMutualTLSConfig()).sendText(firstID, "wrong certificate")
	receiver.waitForLog(t, "the certificate belongs to node 0/4")
	startNode(t, cluster, thirdID, loadNode(thirdID).NewMutualTLSConfig()).sendText(firstID, "own certificate")
	receiver.expectText(t, thirdID, "own certificate")
}
