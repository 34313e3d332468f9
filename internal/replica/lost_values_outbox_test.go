package replica

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Both groups are idle, and every chunk has arrived.
func TestKnownIssueAnswersWithLostValueStopIdleGroup(t *testing.T) {
	for name, continueLog := range map[string]func(*lossyCluster){
		"abort without a later commit": func(c *lossyCluster) {
			key, home := c.findKey(keyspace.Map, "tariff-", 0), c.groups[1]
			c.groups[0].readValue(key)
			number := home.lockEntry(key)
			c.drainStreams()
			home.logFailure(number, home.state.FindTransaction(number).Record)
		},
		"leader change before the next commit": func(c *lossyCluster) {
			c.groups[0].term++
			c.startDeposit(0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterAfterReads(t, 11, 200, largeValueBytes)
			continueLog(c)
			c.drainStreams()
			var violation error
			if failure := c.upgradeGroups(formatversion.Version4); failure != nil {
				c.requireRemedy(failure, "cannot derive the chunks")
				violation = fmt.Errorf("the upgrade of an idle cluster stops: %v", failure)
			}
			testkit.ExpectFailure(t, violation)
		})
	}
}
