package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestReceivedBytesIncludeAnIncompleteMessage(t *testing.T) {
	cluster := newTopology(t, 2)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, remoteID, nil)
	sender.sendText(remoteID, "first")
	receiver.expectText(t, firstID, "first")
	prefix := append(appendFrameHeader(nil, message{payload: make([]byte, 1000)}), make([]byte, 100)...)
	_, err := inspectLink(sender, remoteID, (*link).getConnectionLocked).socket.Write(prefix)
	testkit.RequireNoError(t, err)
	testkit.WaitUntil(t, "the count includes the prefix", func() bool {
		return receiver.GetReceivedBytes(firstID) == uint64(frameHeaderBytes+len("first")+len(prefix))
	})
}
