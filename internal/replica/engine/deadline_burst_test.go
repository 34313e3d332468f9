package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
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

func TestBurstOfSleepsAndTTLsDelaysNoDeadlineOrTimeout(t *testing.T) {
	const burstTime, laterTime = time.Second, 1200 * time.Millisecond
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: burstTime}, 0)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", fmt.Sprint(i)), "sender", burstTime.Microseconds())
	}
	c.startTransaction("deadline", "receive", waitInput{Sleep: time.Hour}, laterTime.Microseconds())
	c.startTransaction("timeout", "receive", waitInput{Keys: []string{"key"}, Timeout: laterTime}, 0)
	c.runUntilIdle()
	s := c.states[0]
	for elapsed := burstTime; elapsed < laterTime+50*time.Millisecond; elapsed += 10 * time.Millisecond {
		s.Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), TimerBudget: 16})
	}
	if _, isOpen := s.FindTransactionNumber("deadline"); isOpen {
		t.Error("a transaction is open 50 ms after its deadline")
	}
	if number, _ := s.FindTransactionNumber("timeout"); !s.FindTransaction(number).IsRunnable() {
		t.Error("a transaction is suspended 50 ms after its timeout")
	}
}
