package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBurstOfDeadlinesDelaysNoLaterDeadline(t *testing.T) {
	const burstDeadline, laterDeadline = time.Second, 1200 * time.Millisecond
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: time.Hour}, burstDeadline.Microseconds())
	}
	c.startTransaction("later", "receive", waitInput{Sleep: time.Hour}, laterDeadline.Microseconds())
	c.runUntilIdle()
	for elapsed := burstDeadline; elapsed < laterDeadline+500*time.Millisecond; elapsed += 10 * time.Millisecond {
		c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), TimerBudget: 16})
	}
	if _, isOpen := c.states[0].FindTransactionNumber("later"); isOpen {
		t.Error("the transaction is open 500 ms after its deadline")
	}
}

func TestKnownIssueBurstOfSleepsDelaysLaterTimers(t *testing.T) {
	const burstTime, laterDeadline = time.Second, 1200 * time.Millisecond
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: burstTime}, 0)
	}
	c.startTransaction("later", "receive", waitInput{Sleep: time.Hour}, laterDeadline.Microseconds())
	c.runUntilIdle()
	for elapsed := burstTime; elapsed < laterDeadline+500*time.Millisecond; elapsed += 10 * time.Millisecond {
		c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), TimerBudget: 16})
	}
	var err error
	if _, isOpen := c.states[0].FindTransactionNumber("later"); isOpen {
		err = fmt.Errorf("the transaction is open 500 ms after its deadline of %v", laterDeadline)
	}
	testkit.ExpectFailure(t, err)
}
