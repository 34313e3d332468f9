package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Both groups are idle, and every chunk has arrived. Only an abort follows the answers.
func TestKnownIssueAnswersWithLostValueStopIdleGroup(t *testing.T) {
	c := newClusterAfterReads(t, 11, 200, largeValueBytes)
	key, home := c.findKey(keyspace.Map, "tariff-", 0), c.groups[1]
	c.groups[0].readValue(key)
	number := home.lockEntry(key)
	c.drainStreams()
	home.logFailure(number, home.state.FindTransaction(number).Record)
	c.drainStreams()
	var violation error
	if failure := c.upgradeGroups(formatversion.Version4); failure != nil {
		c.requireRemedy(failure, "cannot derive the chunks")
		violation = fmt.Errorf("the upgrade of an idle cluster stops: %v", failure)
	}
	testkit.ExpectFailure(t, violation)
}

func TestCommitWithinLaterTermRenumbersOutbox(t *testing.T) {
	for home := range 2 {
		c := newClusterAfterReads(t, 11, 200, largeValueBytes)
		c.groups[0].term++
		c.startDeposit(home, 1-home)
		c.drainStreams()
		expected := c.groups[0].state.GetStream(1).LastSent
		c.requireUpgrade()
		if actual := c.groups[0].state.GetStream(1).LastSent; actual != expected {
			t.Errorf("with home=%d the last chunk is %d, expected %d", home, actual, expected)
		}
	}
}

// Intact data must not stop a group, nor must a cluster that is idle at each leader change and ends with a commit.
func TestRandomUpgradesAfterLeaderChangesApplyEachDepositOnce(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, isIntact, isIdle := rand.New(rand.NewPCG(seed, 1)), seed%3 == 0, seed%3 == 1
			c := newLossyCluster(t, 2+random.IntN(3))
			sender := c.groups[0]
			sender.data.isIntact, sender.data.readsOlderValue = isIntact, random.IntN(2) == 0
			keys := []string{c.writeEntry("lost-", 16_000, largeValueBytes), c.writeEntry("intact-", largeValueBytes+1)}
			for range 1 + random.IntN(3) {
				c.runRandomLoad(random, keys)
				if isIdle {
					c.drainStreams()
				}
				sender.term++
			}
			expectedLastSent := map[int]uint64{}
			for owner := 1; isIdle && owner < len(c.groups); owner++ {
				c.startDeposit(0, owner)
				c.drainStreams()
				expectedLastSent[owner] = sender.state.GetStream(owner).LastSent
			}
			failure := c.upgradeGroups([]uint32{formatversion.MinActive, formatversion.Version4}[random.IntN(2)])
			if failure != nil && (isIntact || isIdle) {
				t.Fatal(failure)
			} else if failure != nil {
				t.Log("stopped:", failure)
				c.requireRemedy(failure, "cannot derive the chunks")
				return
			}
			testkit.RequireNoError(t, c.compareBalances())
			for index, g := range c.groups {
				testkit.RequireNoError(t, g.state.CheckInvariants())
				actual := sender.state.GetStream(index).LastSent
				if expected, exists := expectedLastSent[index]; exists && actual != expected {
					t.Errorf("the last chunk to group %d is %d, expected %d", index, actual, expected)
				}
			}
		})
	}
}
