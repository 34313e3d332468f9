package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

func TestLateMessageLosesIfOwnerWasRaisedBeforeHome(t *testing.T) {
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.formatVersion = 2
		c.runUntilIdle()
		c.next[1].FormatVersion = formatversion.Ordering
		c.startTransaction(id, "receive", input, 0)
		c.runUntilIdle()
		c.formatVersion, c.isCutOff[1] = formatversion.Ordering, true
		c.advanceTime(2 * input.Timeout)
		c.sendOrder(input.Kind, input.Keys[0], "late")
		c.runUntilIdle()
		c.isCutOff[1] = false
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "timeout")
		c.startTransaction("next", "receive", input, 0)
		c.advanceTime(time.Minute)
		c.requireOutcome("next", "late")
	})
}
