package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The request reaches its owner 30 s late, so the owner's timeout is at 90 s. The repetition after a rejection has what
// remains of 60 s at the home. Checker.checkOrderAfterRestore exempts such waits for the same reason.
func TestKnownIssueRejectionShortensADelayedWait(t *testing.T) {
	getOutcome := func(hasRejection bool) string {
		c := newOrderingCluster(t, 2)
		id, input := c.findKey("id", 0), waitInput{Keys: []string{c.findKey("key", 1)}, Kind: keyspace.Channel, Timeout: time.Minute}
		c.isCutOff = map[int]bool{1: true}
		c.startTransaction(id, "receive", input, 0)
		c.advanceTime(30 * time.Second)
		c.isCutOff = nil
		c.runRound()
		c.advanceTime(10 * time.Second)
		if hasRejection {
			c.sendInvalidOrder(input)
		}
		c.advanceTime(35 * time.Second)
		c.sendOrder(input.Kind, input.Keys[0], "valid")
		c.advanceTime(5 * time.Second)
		return c.outcomes[id]
	}
	control, outcome := getOutcome(false), getOutcome(true)
	if control != "valid" || outcome != "valid" && outcome != "timeout" {
		t.Fatalf("the outcome is %q without a rejection and %q with one, expected the valid message or a timeout", control, outcome)
	}
	var violation error
	if outcome != control {
		violation = fmt.Errorf("the outcome is %q after a rejection, expected %q", outcome, control)
	}
	testkit.ExpectFailure(t, violation)
}
