package engine

import (
	"testing"
	"time"
)

func TestLateMessageLosesIfOwnerWasRaisedBeforeHome(t *testing.T) {
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.startTransaction(id, "receive", input, 0)
		c.runUntilIdle()
		c.importAsVersion2(0)
		c.importAsVersion2(1)
		// The request without a timeout time has reached the owner after its conversion.
		c.states[1].root.LastVersion2Sequence, c.isCutOff[1] = 0, true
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
