package replica

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The first leader replays the answers. A later one has them in its snapshot, and raises alarmLostState if the receiver
// has more chunks than its Stream.LastSent.
func TestKnownIssueRepeatedAnswersExceedChunkCountOfOtherReplicas(t *testing.T) {
	c := newClusterAfterReads(t, 11, 200, largeValueBytes)
	sender, receiver := c.groups[0], c.groups[1]
	lastSent := sender.loadReplica(sender.writeDamagedSnapshot()).state.GetStream(1).LastSent
	if failure := c.upgradeGroups(formatversion.MinActive); failure != nil {
		t.Fatal(failure)
	}
	var violation error
	if lastReceived := receiver.state.GetStream(0).LastReceived; lastReceived > lastSent {
		violation = fmt.Errorf("the receiver has %d chunks, but a replica of the sender has sent %d", lastReceived, lastSent)
	}
	testkit.ExpectFailure(t, violation)
}
