package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestHigherGenerationExcludesThePreviousMachine(t *testing.T) {
	cluster := newTopology(t, 1)
	observer, previous := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	previous.sendText(firstID, "before")
	observer.expectText(t, secondID, "before")

	// The observer has the outdated addresses, and learns the generation from the hello alone.
	moved := cluster.Clone()
	moved.Groups[0].Nodes[secondID.Slot] = newTopology(t, 1).GetNode(secondID)
	moved.Groups[0].Nodes[secondID.Slot].Generation = 7
	replacement := startNode(t, moved, secondID, nil)
	replacement.sendText(firstID, "first")
	observer.expectText(t, secondID, "first")

	for inspectLink(previous, firstID, func(l *link) bool { return l.dialed != nil }) {
		contexttime.Sleep(previous.ctx, redialInterval)
	}
	previous.sendText(firstID, "refused")
	observer.waitForLog(t, "has generation 0, expected 7")
	replacement.sendText(firstID, "second")
	observer.expectText(t, secondID, "second")
}

func TestProcessAtAnotherAddressIsRefusedUntilItHasAHigherGeneration(t *testing.T) {
	cluster := newTopology(t, 1)
	cluster.Groups[0].Nodes[secondID.Slot].Client = "original:7400"
	observer, original := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	edited := cluster.Clone()
	edited.Groups[0].Nodes[secondID.Slot] = topology.Node{Client: "new:7400", Peer: newTopology(t, 1).GetNode(secondID).Peer}
	unannounced := startNode(t, edited, secondID, nil)
	unannounced.sendText(firstID, "refused")
	observer.waitForLog(t, "listens on new:7400, but the cluster has node 0/1 at original:7400")
	original.sendText(firstID, "accepted")
	observer.expectText(t, secondID, "accepted")

	testkit.RequireNoError(t, unannounced.Close())
	announced := edited.Clone()
	announced.Groups[0].Nodes[secondID.Slot].Generation = 1
	startNode(t, announced, secondID, nil).sendText(firstID, "announced")
	observer.expectText(t, secondID, "announced")
}
