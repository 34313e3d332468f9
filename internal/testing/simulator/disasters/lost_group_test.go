package disasters

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// restoreAfterLostGroup returns a cluster whose group 1 has an earlier cut than the others, by gap.
func (c *cluster) restoreAfterLostGroup(gap time.Duration) *cluster {
	earlier := c.copyCluster()
	c.advanceTime(gap)
	restored := c.copyCluster()
	restored.groups[1], restored.outcomes = earlier.groups[1], earlier.outcomes
	for _, g := range restored.groups {
		g.MarkRestored(engine.RestoreOptions{BackupID: time.UnixMicro(c.time).String(), OriginClusterID: clusterID, EarliestTime: earlier.time, BackupTime: c.time, IsExact: true})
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

func TestTimersOfALostGroupKeepTheirOrderWithOthers(t *testing.T) {
	for sleep, expected := range map[time.Duration]string{58 * time.Second: committed, 62 * time.Second: abortcode.ProgramError} {
		for restoreCount := range 2 {
			c, key := newWaitCluster(t), findName("key", 0)
			receiver := c.startWait("receiver", 0, waitInput{ReceiveKey: key, Timeout: time.Minute}, 0)
			c.startWait("sender", 1, waitInput{Sleep: sleep, SendKey: key}, 0)
			c = c.restoreAfterLostGroup(40 * time.Second)
			c.logResumption()
			if restoreCount > 0 {
				c.advanceTime(5 * time.Second)
				c = c.restoreAfterLostGroup(5 * time.Second)
				c.logResumption()
			}
			c.advanceTime(time.Minute)
			c.requireOutcome(receiver, expected)
		}
	}
}

func TestNewTimersAreOnTimeWhileAGroupWaitsForALostOne(t *testing.T) {
	const duration = 20 * time.Second
	for home := range groupCount {
		for owner := range groupCount {
			c := newWaitCluster(t).restoreAfterLostGroup(time.Hour)
			key := findName("key", owner)
			earlier := c.startWait("earlier", home, waitInput{ReceiveKey: key, Timeout: duration}, 0)
			c.logResumption()
			c.requireEnd(earlier, c.time, duration, abortcode.ProgramError)
			c.requireEnd(c.startWait("timeout", home, waitInput{ReceiveKey: key, Timeout: duration}, 0), c.time, duration, abortcode.ProgramError)
			c.requireEnd(c.startWait("cutoff", home, waitInput{ReceiveKey: key, Cutoff: c.time + duration.Microseconds()}, 0), c.time, duration, abortcode.ProgramError)
			c.requireEnd(c.startWait("sleep", home, waitInput{Sleep: duration}, 0), c.time, duration, committed)
			c.requireEnd(c.startWait("deadline", home, waitInput{ReceiveKey: key, Timeout: time.Hour}, duration), c.time, duration, abortcode.Deadline)
			c.requireEnd(c.startWait("long", home, waitInput{Sleep: time.Hour}, 0), c.time, time.Hour, committed)
		}
	}
}

func TestHeldRequestKeepsItsDeadlineWhileAGroupWaitsForALostOne(t *testing.T) {
	source := newWaitCluster(t)
	earlier := source.copyCluster()
	source.advanceTime(10 * time.Minute)
	restored := source.copyCluster()
	for _, g := range restored.groups {
		g.MarkRestored(engine.RestoreOptions{BackupID: "backup", OriginClusterID: clusterID, EarliestTime: earlier.time, BackupTime: source.time})
	}
	o := newOperator(restored.startAfter(source))
	id := o.startWait("payment", 0, waitInput{Jobs: []string{"a"}, Sleep: 10 * time.Second}, 20*time.Second)
	o.logResumption()
	o.advanceTime(6 * time.Minute)
	_, _ = o.releaseBank()
	o.advanceTime(time.Minute)
	o.requireOutcome(id, committed)
}
