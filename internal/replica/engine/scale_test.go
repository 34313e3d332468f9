package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// requireLinearCost compares the times of run at two sizes. Quadratic work would take 16 times longer per element.
func requireLinearCost(t *testing.T, largeCount int, run func(c *cluster, count int)) {
	const sizeFactor, maxCostFactor, attemptCount = 16, 5, 3
	measureCost := func(count int) (leastCost time.Duration) {
		leastCost = time.Hour
		for range attemptCount {
			c, meter := newCluster(t, 1), &applyMeter{}
			c.states[0].AttachData(&tableData{})
			c.applyEntry = meter.measureEntry
			run(c, count)
			leastCost = min(leastCost, meter.duration/time.Duration(count))
		}
		return leastCost
	}
	smallCost, largeCost := measureCost(largeCount/sizeFactor), measureCost(largeCount)
	t.Logf("Apply takes %v per element of %d, and %v of %d", smallCost, largeCount/sizeFactor, largeCost, largeCount)
	if largeCost > maxCostFactor*smallCost {
		t.Errorf("the cost per element grows by more than a factor of %d", maxCostFactor)
	}
}

func (c *cluster) startWithOperations(id string, operations ...*programpb.Operation) {
	for index, operation := range operations {
		operation.Id = uint32(index)
	}
	entry, step := c.next[keyspace.GetHome(id, len(c.next))], wire.Encode(&programpb.Step{Operations: operations})
	entry.Starts = append(entry.Starts, &enginepb.Start{Id: id, Deployment: 1, Step: &enginepb.Step{Progress: step}})
}

// completeWith makes each transaction commit effects once it has no pending operation.
func (c *cluster) completeWith(effects ...*programpb.Effect) {
	step := wire.Encode(&programpb.Step{
		Completion: wire.Encode(&programpb.Completion{Result: []byte("result"), Effects: effects}),
	})
	c.executeStep = func(t *Transaction) []byte {
		if len(t.Pending) > 0 {
			return nil
		}
		return step
	}
}

func (c *cluster) requireCommitCount(expected int) {
	c.Helper()
	for id := range c.outcomes {
		c.requireOutcome(id, "committed")
	}
	if len(c.outcomes) != expected {
		c.Fatalf("%d transactions have committed, expected %d", len(c.outcomes), expected)
	}
}

// Two receivers share each filter, and all filters have the sender and two of three attributes in common.
func runFilteredReceivers(c *cluster, kind keyspace.Kind, messagesComeFirst bool, receiverCount int) {
	address := keyspace.NewAddress(kind, "name", "key")
	newAttributes := func(index int) []*programpb.Attribute {
		return []*programpb.Attribute{{Name: "a"}, {Name: "b", Value: fmt.Sprint(index)}, {Name: "c"}}
	}
	startReceivers := func() {
		for index := range receiverCount {
			cases := []*programpb.SelectCase{{Address: address, Sender: "sender", Attributes: newAttributes(index / 2)}}
			c.startWithOperations(fmt.Sprint(index), &programpb.Operation{Kind: operationSelect, Cases: cases})
		}
		c.runUntilIdle()
	}
	c.completeWith()
	if !messagesComeFirst {
		startReceivers()
	}
	for index := receiverCount/2 - 1; index >= 0; index-- {
		content := &enginepb.MessageContent{Address: address, Sender: "sender", Attributes: newAttributes(index)}
		c.next[0].Messages = append(c.next[0].Messages, &enginepb.Message{Content: content, Consumers: 2})
	}
	c.runUntilIdle()
	if messagesComeFirst {
		startReceivers()
	}
	c.requireCommitCount(receiverCount)
}

func TestFilteredReceiversOnOneKeyTakeLinearTime(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for _, messagesComeFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("kind %c, messagesComeFirst=%t", kind, messagesComeFirst), func(t *testing.T) {
				requireLinearCost(t, 16_000, func(c *cluster, count int) {
					runFilteredReceivers(c, kind, messagesComeFirst, count)
				})
			})
		}
	}
}

func TestTransactionsWithManyLocksTakeLinearTime(t *testing.T) {
	requireLinearCost(t, 9000, func(c *cluster, count int) {
		var operations []*programpb.Operation
		var effects []*programpb.Effect
		for index := range count {
			address := keyspace.NewAddress(keyspace.Map, "name", fmt.Sprint(index))
			operations = append(operations,
				&programpb.Operation{Kind: operationLock, Address: address, Exclusive: true, Timeout: second})
			effects = append(effects, &programpb.Effect{Kind: effectWrite, Address: address, Value: []byte("value")})
		}
		c.completeWith(effects...)
		// The second transaction waits for every lock.
		c.startWithOperations("first", operations...)
		c.startWithOperations("second", operations...)
		c.runUntilIdle()
		c.requireCommitCount(2)
	})
}

func TestTransactionWithManyWaitersTakesLinearTime(t *testing.T) {
	requireLinearCost(t, 9000, func(c *cluster, count int) {
		var operations []*programpb.Operation
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
			address := keyspace.NewAddress(keyspace.Channel, "name", fmt.Sprint(len(operations)))
			cases := []*programpb.SelectCase{{Address: address}}
			operations = append(operations, &programpb.Operation{Kind: operationSelect, Cases: cases, Timeout: second})
			c.sendMessage(keyspace.NewAddress(keyspace.Channel, "name", fmt.Sprint(index)), "", 0)
		}
		c.completeWith()
		c.startWithOperations("receiver", operations...)
		c.runUntilIdle()
		c.requireCommitCount(1)
	})
}
