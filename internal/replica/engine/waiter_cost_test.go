package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// checkPublicationBatch returns an error if one entry answers over half of a topic key's waiters after a commit with
// publicationCount publications.
func checkPublicationBatch(t *testing.T, publicationCount int) (violation error) {
	const waiterCount = 20 * tasks.Quantum
	c := newPlacementCluster(t, 1)
	c.setWorkLimit(tasks.Quantum)
	for range waiterCount {
		c.queueBody(0, newReceiverBody(keyspace.Topic, "key", time.Hour, "sender"))
	}
	c.runUntilIdle()
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result := applyEncoded(state, encoded)
		if count := len(result.Resumed); count > waiterCount/2 {
			violation = fmt.Errorf("one entry answers %d waiters, expected at most %d", count, waiterCount/2)
		}
		return result
	}
	c.runBody(0, func(tx *reprise.Tx) error {
		for range publicationCount {
			orderTopic.Key("key").Publish(tx, orderPayload{}, reprise.WithSender("sender"))
		}
		return nil
	})
	c.requireCommitCount(waiterCount + 1)
	return violation
}

// countDeliveryEntries returns the number of entries from a message to the commit of its receiver, after 1,000 waits of
// an unreachable group have expired on the key with waiterPrefix. The message's key has the prefix "key".
func countDeliveryEntries(t *testing.T, waiterPrefix string) int {
	c := newPlacementCluster(t, 2)
	key, waiterKey := c.findKey("key", 0), c.findKey(waiterPrefix, 0)
	for range 1000 {
		c.queueBody(1, newReceiverBody(keyspace.Channel, waiterKey, time.Second, "timeout"))
	}
	c.runUntilIdle()
	c.isCutOff[1] = true
	c.advanceTime(time.Minute)
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Hour, "sender"))
	previousCount := len(c.logs[0])
	c.sendOrder(keyspace.Channel, key, "sender")
	c.runUntilIdle()
	c.requireOutcome(receiver, "committed")
	return len(c.logs[0]) - previousCount
}

func TestExpiredRemoteWaitsDelayNoMessage(t *testing.T) {
	if actual, expected := countDeliveryEntries(t, "key"), countDeliveryEntries(t, "other"); actual != expected {
		t.Errorf("the delivery takes %d entries, expected %d", actual, expected)
	}
}

// checkDeadlineBesideLockWaiters returns an error if a deadline is over 500 ms late while 2,000 transactions wait for
// one lock. With holdsLocks each of them also holds a lock.
func checkDeadlineBesideLockWaiters(t *testing.T, holdsLocks bool) error {
	const deadline = 3 * time.Second
	c := newOrderingCluster(t, 1)
	c.startTransaction("holder", "lock", waitInput{Keys: []string{"key"}, Timeout: time.Minute, Sleep: time.Hour}, 0)
	c.startTransaction("unrelated", "receive", waitInput{Sleep: time.Hour}, deadline.Microseconds())
	for index := range 2000 {
		keys := []string{fmt.Sprint("own-", index), "shared:key"}
		if !holdsLocks {
			keys = keys[1:]
		}
		c.startTransaction(fmt.Sprint(index), "lock", waitInput{Keys: keys, Timeout: time.Minute}, 0)
	}
	c.runUntilIdle()
	for elapsed := time.Duration(0); elapsed <= deadline+500*time.Millisecond; elapsed += 50 * time.Millisecond {
		c.states[0].Apply(&enginepb.Entry{
			FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), ControlAllowance: 16,
		})
	}
	if _, isOpen := c.states[0].home.FindTransactionNumber("unrelated"); isOpen {
		return fmt.Errorf("the transaction is open 500 ms after its deadline of %v", deadline)
	}
	return nil
}

func TestLockWaitersDelayNoDeadline(t *testing.T) {
	testkit.RequireNoError(t, checkDeadlineBesideLockWaiters(t, false))
	testkit.RequireNoError(t, checkDeadlineBesideLockWaiters(t, true))
}

func TestPublicationsOfOneCommitShareTheBudget(t *testing.T) {
	testkit.RequireNoError(t, checkPublicationBatch(t, 1))
	testkit.RequireNoError(t, checkPublicationBatch(t, 20))
}
