package endtoend

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
	"github.com/gendry-freight/reprise/tests/endtoend/testdata/parity/programs"
)

// pollDriver runs programs.Poll on a cluster or in reprisetest.
type pollDriver struct {
	startPoll     func(id string, query programs.Query)
	sendMessage   func(client.Message) error
	requireResult func(id, expected string)
}

func newClusterDriver(t *testing.T) pollDriver {
	c := startProgramCluster(t, "./testdata/parity", localcluster.Config{})
	return pollDriver{
		startPoll: func(id string, query programs.Query) {
			c.startAll(client.StartRequest{ID: id, Program: "poll", Input: query})
		},
		sendMessage: func(message client.Message) error {
			_, err := c.client.Send(c.ctx, message)
			return err
		},
		requireResult: c.checkFetchResult,
	}
}

func newTestKitDriver(t *testing.T) pollDriver {
	c := reprisetest.New(t, programs.Poll)
	return pollDriver{
		startPoll: func(id string, query programs.Query) { c.Start(id, "poll", query) },
		sendMessage: func(message client.Message) error {
			options := []reprise.MessageOption{reprise.WithMessageID(message.ID), reprise.WithSender(message.Sender)}
			if message.TTL != 0 {
				options = append(options, reprise.WithTTL(message.TTL))
			}
			if message.Consumers != 0 {
				options = append(options, reprise.WithConsumers(int(message.Consumers)))
			}
			for name, value := range message.Attributes {
				options = append(options, reprise.WithAttribute(name, value))
			}
			if message.Recipient != "" {
				return reprisetest.TrySendTo(c, programs.Proofs, message.Recipient, message.Payload.(string), options...)
			}
			return reprisetest.TrySend(c, programs.Proofs.Key(message.Key...), message.Payload.(string), options...)
		},
		requireResult: func(id, expected string) { c.GetTransaction(id).RequireCommit(expected) },
	}
}

func TestEachFieldOfAMessageActsAlikeOnAClusterAndInTheTestKit(t *testing.T) {
	t.Parallel()
	for name, newDriver := range map[string]func(*testing.T) pollDriver{"cluster": newClusterDriver, "reprisetest": newTestKitDriver} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t)
			trySend := func(id string, message client.Message) error {
				message.ID, message.Name, message.Payload = id, programs.Proofs.GetName(), id
				return d.sendMessage(message)
			}
			sendProof := func(id string, message client.Message) { testkit.RequireNoError(t, trySend(id, message)) }
			requirePoll := func(id string, query programs.Query, expected string) {
				d.startPoll(id, query)
				d.requireResult(id, expected)
			}

			sendProof("early", client.Message{Recipient: "recipient"})
			d.startPoll("recipient", programs.Query{GateKey: "gate", Key: "recipient"})
			sendProof("short-lived", client.Message{Recipient: "recipient", TTL: time.Millisecond})
			sendProof("expired", client.Message{Key: []string{"recipient"}, TTL: time.Millisecond})
			sendProof("public", client.Message{Key: []string{"recipient"}})
			requirePoll("other", programs.Query{Key: "recipient"}, "public")
			sendProof("open", client.Message{Key: []string{"gate"}})
			d.requireResult("recipient", "early,short-lived")
			if trySend("late", client.Message{Recipient: "recipient"}) == nil {
				t.Error("a message to a recipient that has ended is accepted")
			}

			shared := client.Message{Key: []string{"shared"}, Sender: "carrier", Attributes: map[string]string{"leg": "1"}, Consumers: 2}
			sendProof("proof", shared)
			sendProof("proof", shared)
			requirePoll("other-sender", programs.Query{Key: "shared", Sender: "shipper"}, "")
			requirePoll("other-leg", programs.Query{Key: "shared", Leg: "2"}, "")
			requirePoll("first", programs.Query{Key: "shared", Sender: "carrier"}, "proof")
			requirePoll("second", programs.Query{Key: "shared", Leg: "1"}, "proof")
			requirePoll("third", programs.Query{Key: "shared"}, "")
		})
	}
}
