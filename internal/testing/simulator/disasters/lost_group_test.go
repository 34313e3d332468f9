package disasters

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// restoreAfterLostGroup returns a cluster whose group 1 has an earlier cut than the others, by gap.
func (c *cluster) restoreAfterLostGroup(gap time.Duration) *cluster {
	earlier := c.copyCluster()
	c.advanceTime(gap)
	restored := c.copyCluster()
	restored.groups[1], restored.outcomes = earlier.groups[1], earlier.outcomes
	for _, g := range restored.groups {
		g.MarkRestored(engine.RestoreOptions{BackupID: "archive", OriginClusterID: clusterID, EarliestTime: earlier.time, BackupTime: c.time, IsExact: true})
	}
	return restored.startAfter(c)
}

func TestLostGroupKeepsHalfOfItsRemainingTime(t *testing.T) {
	c := newWaitCluster(t)
	id := c.startWait("contract", 1, waitInput{Sleep: time.Hour}, 20*time.Second)
	c = c.restoreAfterLostGroup(time.Minute)
	c.advanceTime(time.Minute)
	c.logResumption()
	c.requireEnd(id, c.time, 10*time.Second, abortcode.Deadline)
}

func TestKnownIssueTimersOfALostGroupFollowLaterOnes(t *testing.T) {
	c, key := newWaitCluster(t), findName("key", 0)
	receiver := c.startWait("receiver", 0, waitInput{ReceiveKey: key, Timeout: time.Minute}, 0)
	c.startWait("sender", 1, waitInput{Sleep: 50 * time.Second, SendKey: key}, 0)
	c = c.restoreAfterLostGroup(40 * time.Second)
	c.logResumption()
	c.advanceTime(time.Minute)
	var violation error
	if outcome := c.outcomes[receiver]; outcome != committed {
		violation = fmt.Errorf("the timeout of 60 s precedes the sleep of 50 s, and the receiver has the outcome %q", outcome)
	}
	testkit.ExpectFailure(t, violation)
}
