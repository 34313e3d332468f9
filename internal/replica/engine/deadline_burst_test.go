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

// runSleepBurst starts 3,000 sleeps of 1 s, and the transaction "later" with sleep and deadline. It applies entries until
// 500 ms after the earlier of those two times, and returns that transaction if it is still open.
func runSleepBurst(t *testing.T, sleep, deadline time.Duration) *Transaction {
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: time.Second}, 0)
	}
	c.startTransaction("later", "receive", waitInput{Sleep: sleep}, deadline.Microseconds())
	c.runUntilIdle()
	state := c.states[0]
	for elapsed := time.Second; elapsed < min(sleep, deadline)+500*time.Millisecond; elapsed += 10 * time.Millisecond {
		state.Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), TimerBudget: 16})
		if _, isOpen := state.FindTransactionNumber("later"); !isOpen && elapsed < deadline {
			t.Fatalf("the transaction has ended after %v, before its deadline of %v", elapsed, deadline)
		}
	}
	testkit.RequireNoError(t, state.CheckInvariants())
	if number, isOpen := state.FindTransactionNumber("later"); isOpen {
		return state.FindTransaction(number)
	}
	return nil
}

func TestBurstOfSleepsDelaysNoLaterDeadline(t *testing.T) {
	// The first deadline exceeds recentDeadlineAge in the same entry as the sleeps.
	for _, deadline := range []time.Duration{1001 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
		if runSleepBurst(t, time.Hour, deadline) != nil {
			t.Errorf("the transaction is open 500 ms after its deadline of %v", deadline)
		}
	}
}

func TestKnownIssueBurstOfSleepsDelaysLaterTimers(t *testing.T) {
	const sleep = 1200 * time.Millisecond
	var err error
	if len(runSleepBurst(t, sleep, time.Hour).Pending) > 0 {
		err = fmt.Errorf("the sleep of %v is pending 500 ms after its due time", sleep)
	}
	testkit.ExpectFailure(t, err)
}
