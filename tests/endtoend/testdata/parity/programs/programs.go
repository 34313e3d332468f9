// Package programs has a program that runs both on a cluster and in reprisetest.
package programs

import (
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
)

// Proofs is the channel of Poll.
var Proofs = reprise.NewChannel[string]("text-proofs")

// Poll returns the payloads that are buffered for it, separated by commas.
var Poll = reprise.NewProgram("poll", pollProofs)

// Query is the input of Poll. The program first waits for a message on GateKey, unless that is empty.
type Query struct{ GateKey, Key, Sender, Leg string }

func pollProofs(tx *reprise.Tx, query Query) (string, error) {
	if query.GateKey != "" {
		Proofs.Key(query.GateKey).Receive(tx)
	}
	tx.Sleep(10 * time.Millisecond) // A TTL of 1 ms ends.
	receiver := Proofs.Key(query.Key).Receiver
	if query.Sender != "" {
		receiver = receiver.From(query.Sender)
	}
	if query.Leg != "" {
		receiver = receiver.Where("leg", query.Leg)
	}
	var payloads []string
	for message := (reprise.Message[string]{}); tx.Select(receiver.Into(&message), reprise.After(0)) == 0; {
		payloads = append(payloads, message.Value)
	}
	return strings.Join(payloads, ","), nil
}
