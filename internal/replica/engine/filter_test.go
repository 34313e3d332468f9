package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// receiveFromTwoSenders selects between two filters of one key until a timeout. Its abort code lists the senders.
func receiveFromTwoSenders(tx *reprise.Tx, input waitInput) (int, error) {
	receiver := orderChannel.Key(input.Keys[0]).Receiver
	if input.Kind == keyspace.Topic {
		receiver = orderTopic.Key(input.Keys[0]).Receiver
	}
	var senders []string
	var message reprise.Message[orderPayload]
	for tx.Select(receiver.From("a").Into(&message), receiver.From("b").Into(&message),
		reprise.After(input.Timeout)) != 2 {
		senders = append(senders, message.Sender)
	}
	return 0, reprise.Errorf(strings.Join(senders, ","), "the senders")
}

func TestTwoFiltersOfOneKeyReceiveAllMessagesInOrder(t *testing.T) {
	const senders, receiverCount = "b,a,b,b,a", 3 * tasks.Quantum
	for _, messagesComeFirst := range []bool{true, false} {
		runForEachKey(t, func(c *cluster, _ string, input waitInput) {
			c.runtime = execution.NewRuntime(reprise.NewProgram("receive", receiveFromTwoSenders))
			startReceivers := func() {
				for number := range receiverCount {
					c.startTransaction(c.findKey(number, 0), "receive", input, 0)
				}
				c.runUntilIdle()
			}
			if !messagesComeFirst {
				startReceivers()
			}
			for sender := range strings.SplitSeq(senders, ",") {
				c.sendOrder(input.Kind, input.Keys[0], sender)
			}
			c.setConsumers(receiverCount)
			c.runUntilIdle()
			if messagesComeFirst {
				startReceivers()
			}
			c.advanceTime(2 * time.Minute)
			for number := range receiverCount {
				c.requireOutcome(c.findKey(number, 0), senders)
			}
		})
	}
}
