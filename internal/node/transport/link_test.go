package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBothNodesCountADisconnect(t *testing.T) {
	cluster := newTopology(t, 2)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, remoteID, nil)
	sender.sendText(remoteID, "first")
	receiver.expectText(t, firstID, "first")
	if count := sender.GetDisconnectCount(remoteID); count != 0 {
		t.Fatalf("the count is %d before the disconnect, expected 0", count)
	}
	inspectLink(receiver, firstID, (*link).getConnectionLocked).closeSocket()
	testkit.WaitUntil(t, "both counts are 1", func() bool {
		return sender.GetDisconnectCount(remoteID) == 1 && receiver.GetDisconnectCount(firstID) == 1
	})
	sender.sendText(remoteID, "second")
	receiver.expectText(t, firstID, "second")
}
