package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBothNodesReportADisconnect(t *testing.T) {
	cluster := newTopology(t, 2)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, remoteID, nil)
	sender.sendText(remoteID, "first")
	receiver.expectText(t, firstID, "first")
	inspectLink(receiver, firstID, (*link).getConnectionLocked).closeSocket()
	if first, second := testkit.Receive(t, sender.disconnects), testkit.Receive(t, receiver.disconnects); first != remoteID || second != firstID {
		t.Fatalf("the reports name %v and %v, expected %v and %v", first, second, remoteID, firstID)
	}
	sender.sendText(remoteID, "second")
	receiver.expectText(t, firstID, "second")
}
