package transport

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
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
