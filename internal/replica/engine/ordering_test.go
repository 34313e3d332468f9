package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type orderPayload struct{ IsInvalid bool }

// acceptsInvalidOrders is set while a test runs the deployment that accepts every orderPayload.
var acceptsInvalidOrders bool

func (p orderPayload) Validate() error {
	if p.IsInvalid && !acceptsInvalidOrders {
		return errors.New("the order is invalid")
	}
	return nil
}

var (
	orderChannel = reprise.NewChannel[orderPayload]("orders")
	orderTopic   = reprise.NewTopic[orderPayload]("orders")
	orderLocks   = reprise.NewMap[string, int]("order-locks")
)

type waitInput struct {
	Keys    []string
	Kind    keyspace.Kind
	Timeout time.Duration
	Sleep   time.Duration
}

// receiveOrders waits on each key in turn. Its abort code lists the senders, with "timeout" for a timeout.
func receiveOrders(tx *reprise.Tx, input waitInput) (int, error) {
	if input.Sleep > 0 {
		tx.Sleep(input.Sleep)
	}
	var senders []string
	for _, key := range input.Keys {
		receiver, message := orderChannel.Key(key).Receiver, reprise.Message[orderPayload]{Sender: "timeout"}
		if input.Kind == keyspace.Topic {
			receiver = orderTopic.Key(strings.Split(key, "/")...).Receiver
		}
		tx.Select(receiver.Into(&message), reprise.After(input.Timeout))
		senders = append(senders, message.Sender)
	}
	tx.Sleep(time.Second) // The abort releases the messages.
	return 0, reprise.Errorf(strings.Join(senders, ","), "the senders")
}

func lockOrders(tx *reprise.Tx, input waitInput) (int, error) {
	locks := orderLocks.WithLockTimeout(input.Timeout)
	for _, key := range input.Keys {
		getValue := locks.GetForUpdate
		key, isShared := strings.CutPrefix(key, "shared:")
		if isShared {
			getValue = locks.Get
		}
		if _, _, err := getValue(tx, key); err != nil {
			return 0, err
		}
		tx.Sleep(input.Sleep)
	}
	return 0, nil
}

func newOrderingCluster(t *testing.T, groupCount int) *cluster {
	c := newCluster(t, groupCount)
	c.checksInvariants = true
	c.runtime =
		execution.NewRuntime(reprise.NewProgram("receive", receiveOrders), reprise.NewProgram("lock", lockOrders))
	return c
}

// findKey returns a key or ID of group that begins with prefix.
func (c *cluster) findKey(prefix any, group int) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(prefix, "-", number); keyspace.GetTransactionShard(key)%len(c.states) == group {
			return key
		}
	}
}

func (c *cluster) sendOrder(kind keyspace.Kind, key, sender string) {
	c.sendMessage(keyspace.NewAddress(kind, "orders", strings.Split(key, "/")...), sender, 0)
}

// advanceTime runs the cluster for duration, in 20 steps.
func (c *cluster) advanceTime(duration time.Duration) {
	c.runUntilIdle()
	for range 20 {
		for c.queueDeadlockVictims() {
			c.runUntilIdle()
		}
		c.time += duration.Microseconds() / 20
		c.runUntilIdle()
	}
}

// runForEachKey runs test with a channel key and a topic key, each in the receiver's home group 0 and in group 1.
func runForEachKey(t *testing.T, test func(c *cluster, id string, input waitInput)) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for owner := range 2 {
			t.Run(fmt.Sprintf("kind %c, owner %d", kind, owner), func(t *testing.T) {
				c := newOrderingCluster(t, 2)
				test(c, c.findKey("id", 0),
					waitInput{Keys: []string{c.findKey("key", owner)}, Kind: kind, Timeout: time.Minute})
				c.requireNoLeak()
			})
		}
	}
}

func TestMessageAfterTimeoutLosesDespiteTimerBacklog(t *testing.T) {
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		for number := range 500 {
			c.startTransaction(c.findKey(number, 0), "receive", waitInput{Sleep: time.Second}, 0)
		}
		c.startTransaction(id, "receive", input, 0)
		c.runUntilIdle()
		c.time += (input.Timeout + time.Second).Microseconds()
		c.sendOrder(input.Kind, input.Keys[0], "late")
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "timeout")
		c.startTransaction("next", "receive", input, 0)
		c.advanceTime(time.Minute)
		c.requireOutcome("next", "late")
	})
}

func TestBufferedMessageWinsAgainstZeroTimeout(t *testing.T) {
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.runUntilIdle()
		c.states[1].shared.Root.Time += (100 * time.Millisecond).Microseconds() // The clocks of group 1 are ahead.
		c.sendOrder(input.Kind, input.Keys[0], "early")
		c.runUntilIdle()
		input.Timeout = 0
		c.startTransaction(id, "receive", input, 0)
		for range 12 {
			c.runRound()
			c.time += 6000
		}
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "early")
	})
}

func TestPartitionDoesNotChangeOrderOfMessageAndTimeout(t *testing.T) {
	for delay, expected := range map[time.Duration]string{59 * time.Second: "sender", 61 * time.Second: "timeout"} {
		for _, isRequestDelayed := range []bool{false, true} {
			runForEachKey(t, func(c *cluster, id string, input waitInput) {
				c.isCutOff[1] = isRequestDelayed
				c.startTransaction(id, "receive", input, 0)
				c.runUntilIdle()
				c.isCutOff[1] = true
				c.advanceTime(delay)
				c.sendOrder(input.Kind, input.Keys[0], "sender")
				c.advanceTime(time.Hour)
				c.isCutOff[1] = false
				c.advanceTime(time.Minute)
				if isRequestDelayed && keyspace.GetHome(input.Keys[0], 2) == 1 {
					c.requireOutcome(id, "sender") // The wait has begun after the message.
				} else {
					c.requireOutcome(id, expected)
				}
			})
		}
	}
}

func TestDeadlineDoesNotWaitForUnreachableOwner(t *testing.T) {
	c := newOrderingCluster(t, 2)
	id := c.findKey("id", 0)
	c.isCutOff[1] = true
	c.startTransaction(id, "receive", waitInput{Keys: []string{c.findKey("key", 1)}, Timeout: time.Second},
		time.Hour.Microseconds())
	c.advanceTime(time.Hour - time.Second)
	c.requireOutcome(id, "")
	c.advanceTime(10 * time.Second)
	c.requireOutcome(id, abortcode.Deadline)
}

func TestMassWakeUpWinsAgainstTimeouts(t *testing.T) {
	runForEachKey(t, func(c *cluster, _ string, input waitInput) {
		const receiverCount, consumerCount = 900, 800
		for number := range receiverCount {
			input.Timeout -= time.Microsecond // The last waiter's timer fires first.
			c.startTransaction(c.findKey(number, 0), "receive", input, 0)
		}
		c.advanceTime(59 * time.Second)
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.setConsumers(consumerCount)
		c.runRound()
		c.time += time.Second.Microseconds()
		c.advanceTime(time.Second / 2)
		c.advanceTime(time.Minute)
		for number := range receiverCount {
			if number < consumerCount || input.Kind == keyspace.Topic {
				c.requireOutcome(c.findKey(number, 0), "sender")
			} else {
				c.requireOutcome(c.findKey(number, 0), "timeout")
			}
		}
	})
}

func (c *cluster) setConsumers(consumerCount uint32) {
	for _, entry := range c.next {
		for _, message := range entry.Messages {
			message.Consumers = consumerCount
		}
	}
}

func TestMessagesOfOneKeyKeepTheirOrder(t *testing.T) {
	runForEachKey(t, func(c *cluster, _ string, input waitInput) {
		const receiverCount = 300
		input.Keys = slices.Repeat(input.Keys, 3)
		for number := range receiverCount {
			c.startTransaction(fmt.Sprint(number), "receive", input, 0)
		}
		c.runUntilIdle()
		for _, sender := range []string{"a", "b", "c"} {
			c.sendOrder(input.Kind, input.Keys[0], sender)
		}
		c.setConsumers(receiverCount)
		c.advanceTime(time.Minute)
		for number := range receiverCount {
			c.requireOutcome(fmt.Sprint(number), "a,b,c")
		}
	})
}

func TestEqualAddressHashesHideNoPublication(t *testing.T) {
	c := newOrderingCluster(t, 3)
	for _, state := range c.states {
		state.SetAddressHashBits(0)
	}
	// Both publications get the same sequence at their owners.
	for _, owner := range []int{1, 2} {
		input := waitInput{Keys: []string{c.findKey("key", owner)}, Kind: keyspace.Topic, Timeout: time.Second}
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.startTransaction(c.findKey(owner, 0), "receive", input, 0)
	}
	c.advanceTime(time.Minute)
	c.requireOutcome(c.findKey(1, 0), "sender")
	c.requireOutcome(c.findKey(2, 0), "sender")
}

func TestOwnerOfTopicKnowsRemoteWaiter(t *testing.T) {
	c := newOrderingCluster(t, 2)
	key := c.findKey("key", 1)
	c.startTransaction(c.findKey("id", 0), "receive",
		waitInput{Keys: []string{key}, Kind: keyspace.Topic, Timeout: time.Second}, 0)
	c.runUntilIdle()
	if len(c.states[1].channel.ListSubscribedGroups(keyspace.NewAddress(keyspace.Topic, "orders", key))) == 0 {
		t.Error("HasWaiter is false on the owner")
	}
}

func TestLockIsGrantedOnlyIfReleasedBeforeTimeout(t *testing.T) {
	for holdTime, expected := range map[time.Duration]string{54 * time.Second: "committed", 66 * time.Second: "lock_timeout"} {
		c := newOrderingCluster(t, 2)
		input, waiter := waitInput{Keys: []string{c.findKey("key", 1)}, Timeout: time.Minute, Sleep: holdTime},
			c.findKey("waiter", 0)
		c.startTransaction(c.findKey("holder", 1), "lock", input, 0)
		c.startTransaction(waiter, "lock", input, 0)
		c.runUntilIdle()
		c.isCutOff[1] = true
		c.advanceTime(2 * time.Minute)
		c.isCutOff[1] = false
		c.advanceTime(2 * time.Minute)
		c.requireOutcome(waiter, expected)
		c.requireNoLeak()
	}
}

func TestDeadlockAbortsOnlyAsManyTransactionsAsNecessary(t *testing.T) {
	for name, test := range map[string]struct {
		lockOrders          [][]string
		expectedCommitCount int
	}{
		"opposite orders": {[][]string{{"x", "y"}, {"y", "x"}}, 1},
		"cycle of four":   {[][]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "a"}, {"e", "a"}}, 4},
		"chain":           {[][]string{{"a", "b"}, {"b", "c"}, {"c", "d"}}, 3},
		"upgrades by 100": {slices.Repeat([][]string{{"shared:x", "x"}}, 100), 1},
	} {
		for _, groupCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", groups ", groupCount), func(t *testing.T) {
				c := newOrderingCluster(t, groupCount)
				for index, keys := range test.lockOrders {
					c.startTransaction(fmt.Sprint(index), "lock",
						waitInput{Keys: keys, Timeout: time.Minute, Sleep: time.Second}, 0)
				}
				for range 4 {
					c.advanceTime(20 * time.Second)
				}
				counts := map[string]int{}
				for _, outcome := range c.outcomes {
					counts[outcome]++
				}
				if counts["committed"] != test.expectedCommitCount ||
					counts["committed"]+counts["lock_timeout"] != len(test.lockOrders) {
					t.Errorf("the outcomes are %v, expected %d commits and lock timeouts otherwise", counts,
						test.expectedCommitCount)
				}
				c.requireNoLeak()
			})
		}
	}
}

func (c *cluster) sendInvalidOrder(input waitInput) {
	c.sendOrder(input.Kind, input.Keys[0], "invalid")
	encoded, err := payload.Marshal(orderPayload{IsInvalid: true})
	testkit.RequireNoError(c, err)
	for _, entry := range c.next {
		for _, message := range entry.Messages {
			message.Content.Payload = encoded
		}
	}
	c.runUntilIdle()
}

func TestRejectedMessageKeepsTheTimeout(t *testing.T) {
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.startTransaction(id, "receive", input, 0)
		c.advanceTime(50 * time.Second)
		c.sendInvalidOrder(input)
		c.advanceTime(9 * time.Second)
		c.requireOutcome(id, "")
		c.advanceTime(3 * time.Second)
		c.requireOutcome(id, "timeout")
	})
}

func TestRejectedMessageIsReceivedOnceAfterMigration(t *testing.T) {
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		id, key := c.findKey("id", 0), c.findKey("key", owner)
		input := waitInput{Keys: []string{key, key, key}, Kind: keyspace.Channel, Timeout: time.Minute}
		c.startTransaction(id, "receive", input, 0)
		c.sendInvalidOrder(input)
		c.sendOrder(input.Kind, key, "valid")
		c.next[0].DeploymentChanges =
			[]*enginepb.DeploymentChange{{Digest: []byte("next"), Manifest: c.runtime.GetManifest()}}
		c.runUntilIdle()

		acceptsInvalidOrders = true
		number, _ := c.states[0].home.FindTransactionNumber(id)
		transaction := c.states[0].home.FindTransaction(number)
		c.next[0].Migrations = []*enginepb.Migration{{Transaction: number, Source: 1, Target: 2,
			RecordHash: transaction.HashRecord(transaction.Record)}}
		c.advanceTime(2 * time.Minute)
		acceptsInvalidOrders = false
		c.requireOutcome(id, "valid,invalid,timeout")
		c.requireNoLeak()
	}
}

func TestDefaultTTLOutlastsOpenRecipient(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		kind          keyspace.Kind
		key, expected string
		ttl           time.Duration
	}{
		{keyspace.Channel, "contract", "sender", 0},
		{keyspace.Topic, "leg-1/contract", "sender", 0},
		{keyspace.Topic, "contract/leg-2", "sender", 0},
		{keyspace.Channel, "contract", "timeout", 7 * day},
		{keyspace.Channel, "other", "sender", 0},
	} {
		c := newOrderingCluster(t, 5)
		input := waitInput{Keys: []string{test.key}, Kind: test.kind, Sleep: 20 * day}
		c.startTransaction("contract", "receive", input, (30 * day).Microseconds())
		c.sendMessage(keyspace.NewAddress(test.kind, "orders", strings.Split(test.key, "/")...), "sender",
			test.ttl.Microseconds())
		c.advanceTime(29 * day)
		c.requireOutcome("contract", test.expected)
		c.requireNoLeak()
	}
}

func TestInvariantCheckerAndAssertionNameDamagedCounter(t *testing.T) {
	c := newCluster(t, 1)
	c.depositFunds("shipper", 100)
	c.startContract("first", "shipper", "", 0)
	c.runUntilIdle()
	testkit.RequireNoError(t, c.states[0].CheckInvariants())
	c.states[0].shared.Data.Put(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, "shipper"), []byte{7, 100})
	if err := c.states[0].CheckInvariants(); !strings.Contains(fmt.Sprint(err), "amount=7, reserved=100") {
		t.Errorf("CheckInvariants returns %v, expected the value and the reservation", err)
	}
	defer func() {
		if value := recover(); !strings.Contains(fmt.Sprint(value), "amount=7, reserved=100") {
			t.Errorf("Apply panics with %v, expected the value and the reservation", value)
		}
	}()
	c.startContract("second", "shipper", "", 0)
	c.runUntilIdle()
}
