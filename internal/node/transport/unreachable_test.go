package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestClosedPeerIsReported(t *testing.T) {
	t.Parallel()
	cluster := newTopology(t, 1)
	first, second := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	second.sendText(firstID, "before the reset")
	first.expectText(t, secondID, "before the reset")

	getConnections := func() (*connection, *connection) {
		return inspectLink(first, secondID, (*link).getConnectionLocked), inspectLink(second, firstID, (*link).getConnectionLocked)
	}
	firstBefore, secondBefore := getConnections()
	secondBefore.closeSocket()
	testkit.WaitUntil(t, "the nodes have reconnected without a message", func() bool {
		firstAfter, secondAfter := getConnections()
		return firstAfter != nil && firstAfter != firstBefore && secondAfter != nil && secondAfter != secondBefore
	})
	second.sendText(firstID, "after the reset")
	first.expectText(t, secondID, "after the reset")
	if len(first.unreachablePeers) > 0 {
		t.Fatal("a peer that still listens was reported as unreachable")
	}

	testkit.RequireNoError(t, second.Close())
	if peer := testkit.Receive(t, first.unreachablePeers); peer != secondID {
		t.Errorf("node %v was reported as unreachable, expected %v", peer, secondID)
	}
}
