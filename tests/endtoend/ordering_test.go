package endtoend

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
)

func TestOrderWithoutFaults(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	h.checkBufferedMessageWinsAgainstZeroTimeout()
	h.checkMessagesOfOneKeyKeepTheirOrder()
	h.checkOneTransactionOfADeadlockCommits()
}

func (h orderingHarness) checkBufferedMessageWinsAgainstZeroTimeout() {
	var messages []client.Message
	var receivers []client.StartRequest
	for index := range 40 {
		key := fmt.Sprint("buffered-", index)
		messages = append(messages, newProofFrom("buffered", key))
		receivers = append(receivers, newWaiter(fmt.Sprint("poller-", index), "receive", 0, key))
	}
	h.programs.sendAll(messages...)
	h.programs.startAll(receivers...)
	h.requireResults("buffered", receivers...)
}

func (h orderingHarness) checkMessagesOfOneKeyKeepTheirOrder() {
	const receiverCount, key = 40, "shared"
	var receivers []client.StartRequest
	for index := range receiverCount + 1 {
		receivers = append(receivers, newWaiter(fmt.Sprint("receiver-", index), "receive", time.Hour, key, key))
	}
	waiting, late := receivers[:receiverCount], receivers[receiverCount]
	h.programs.startAll(waiting...)
	for _, receiver := range waiting {
		h.waitForDescription(receiver.ID, key)
	}
	first, second := newProofFrom("first", key), newProofFrom("second", key)
	first.Consumers, second.Consumers = receiverCount+1, receiverCount+1
	h.programs.sendAll(first, second)
	// The messages are sent together so that they share a log entry. The late receiver shows their order in it.
	h.programs.startAll(late)
	var expectedOrder string
	h.requireNoError(h.requireOutcome(late.ID, "").Result.Decode(&expectedOrder))
	h.requireResults(expectedOrder, waiting...)
}

func (h orderingHarness) checkOneTransactionOfADeadlockCommits() {
	const pairCount, lockTimeout = 8, 20 * time.Second
	var lockers []client.StartRequest
	var releases []client.Message
	for pair := range pairCount {
		x, y := h.findName(fmt.Sprint("x", pair), pair%2), h.findName(fmt.Sprint("y", pair), pair/2%2)
		lockers = append(lockers,
			newWaiter(h.findName(fmt.Sprint("xy", pair), 0), "lock", lockTimeout, x, y),
			newWaiter(h.findName(fmt.Sprint("yx", pair), pair/4), "lock", lockTimeout, y, x))
	}
	h.programs.startAll(lockers...)
	for _, locker := range lockers {
		h.waitForDescription(locker.ID, "proofs")
		releases = append(releases, newProofFrom("release", locker.ID))
	}
	h.programs.sendAll(releases...)
	expectedCounts := map[string]int{"locked": pairCount, "lock_timeout": pairCount}
	resultCounts := h.countResults(lockers...)
	if !maps.Equal(resultCounts, expectedCounts) {
		h.Errorf("the results of the deadlocks are %v, expected %v", resultCounts, expectedCounts)
	}
}

func TestMessageAfterTheTimeoutLosesAfterARestart(t *testing.T) {
	t.Parallel()
	const receiverCount, timeout, key = 5000, 2 * time.Second, "shared"
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	var receivers []client.StartRequest
	for index := range receiverCount {
		receivers = append(receivers, newWaiter(fmt.Sprint(index), "receive", timeout, key))
	}
	h.programs.startAll(receivers...)
	h.restartAfterOutage(timeout + time.Second)
	message := newProofFrom("late", key)
	message.Consumers = receiverCount
	h.programs.sendAll(message)
	h.requireResults("timeout", receivers...)
}

func TestLockReleasedAfterTheTimeoutIsNotGrantedAfterARestart(t *testing.T) {
	t.Parallel()
	const waiterCount, timeout, key = 5000, 2 * time.Second, "shared"
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	holder := newWaiter("holder", "lock", time.Hour, key, "other")
	h.programs.startAll(holder)
	h.waitForDescription(holder.ID, "proofs")
	var waiters []client.StartRequest
	for index := range waiterCount {
		waiters = append(waiters, newWaiter(fmt.Sprint(index), "lock", timeout, key))
	}
	h.programs.startAll(waiters...)
	h.restartAfterOutage(timeout + time.Second)
	h.programs.sendAll(newProofFrom("release", holder.ID))
	h.requireResults("locked", holder)
	h.requireResults("lock_timeout", waiters...)
}

// flushWaits lets the waits of all started transactions reach their owners, where their timeouts begin.
func (h orderingHarness) flushWaits(uniquePrefix string) {
	h.Helper()
	// Streams are ordered, so the answer to a poll shows that its group's earlier requests have arrived.
	var pollers []client.StartRequest
	for home := range 2 {
		pollers = append(pollers, newWaiter(h.findName(uniquePrefix, home), "receive", 0, h.findName("empty", 1-home)))
	}
	h.programs.startAll(pollers...)
	h.requireResults("timeout", pollers...)
}

func (h orderingHarness) restartAfterOutage(duration time.Duration) {
	h.Helper()
	h.flushWaits("poller")
	for group := range 2 {
		h.changeGroup(group, h.cluster.Kill)
	}
	time.Sleep(duration)
	h.requireNoError(h.cluster.Recover())
}

func TestMessageBeforeTheTimeoutWinsWhileItsOwnerIsUnreachable(t *testing.T) {
	t.Parallel()
	const home, owner = 0, 1
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	var delivered, undelivered client.StartRequest
	// A machine that is too slow to send the message in time gets other receivers with a longer timeout.
	for timeout, isInTime := 2*time.Second, false; !isInTime; timeout *= 2 {
		h.requireNoError(h.cluster.Recover())
		newReceiver := func(prefix string) (client.StartRequest, string) {
			key := h.findName(fmt.Sprint(prefix, timeout), owner)
			return newWaiter(h.findName(fmt.Sprint(prefix, timeout), home), "receive", timeout, key), key
		}
		var key string
		delivered, key = newReceiver("delivered")
		undelivered, _ = newReceiver("undelivered")
		startTime := time.Now()
		h.programs.startAll(delivered, undelivered)
		h.flushWaits(fmt.Sprint("poller", timeout))
		h.changeGroup(home, h.cluster.Kill)
		h.programs.sendAll(newProofFrom("carrier", key))
		isInTime = time.Since(startTime) < timeout
	}
	h.changeGroup(owner, h.cluster.Kill)
	h.changeGroup(home, h.cluster.Restart)

	// The home group decides a deadline alone, also while a timeout is unconfirmed.
	expiring := newWaiter(h.findName("expiring", home), "receive", 0, h.findName("expiring", owner))
	expiring.Deadline = 200 * time.Millisecond
	h.programs.startAll(expiring)
	h.requireResults("deadline", expiring)
	h.waitForDescription(delivered.ID, "fires after a confirmation from group 1 that nothing matched earlier")

	h.requireNoError(h.cluster.Recover())
	h.requireResults("carrier", delivered)
	h.requireResults("timeout", undelivered)
}
