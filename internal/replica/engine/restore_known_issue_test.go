package engine

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The source cluster has run the transaction after the backup, so the restored one takes its start for a new one.
func TestKnownIssueStartThatIsRepeatedAfterARestoreSendsItsRequestAgain(t *testing.T) {
	c := newCluster(t, 1)
	c.depositFunds("shipper", 1000)
	c.states[0].MarkRestored("backup")
	c.next[0].Resumption = &enginepb.Resumption{RepeatsRequests: false}
	c.runUntilIdle()
	c.startContract("repeated", "shipper", "", 0)
	c.runUntilIdle()
	number, isOpen := c.states[0].FindTransactionNumber("repeated")
	var violation error
	if isOpen && !c.states[0].mustNotRepeatFetches(number) {
		violation = errors.New("the transaction may send a request that is not idempotent")
	}
	testkit.ExpectFailure(t, violation)
}
