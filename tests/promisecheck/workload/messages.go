package workload

import (
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// relayedPrefix begins the ID of each transaction that a relay starts.
const relayedPrefix = "relayed"

func (w *Workload) startReceivers(queue string, receiverCount int) {
	for range receiverCount {
		w.operations.Go(func() { w.submitWithRetries(w.newStart(schema.ConsumeProgram, schema.Input{Keys: []string{queue}})) })
	}
}

// relayMessage starts two receivers, and a transaction that sends them one message and starts a deposit if it commits.
func (w *Workload) relayMessage() {
	queue := w.newID("queue")
	w.startReceivers(queue, 2)
	// The deposit's ID is registered first, so that every prefix of the IDs that has the relay has it too.
	depositID := w.newStartWithPrefix(relayedPrefix, schema.DepositProgram, schema.Input{}).ID
	input := schema.Input{Keys: []string{queue, depositID}, Payee: newContract().Payee, Amount: 1 + rand.Int64N(1000), SleepMillis: rand.Int64N(2000)}
	if isChosen(30) {
		input.ExpectedCode = schema.CodeRequested
	}
	w.submitWithRetries(w.newStart(schema.RelayProgram, input))
}

// deliverToSeveralReceivers publishes one arrival for three contracts, and sends a message for two of four receivers. Some
// receivers start before their message, and some after it.
func (w *Workload) deliverToSeveralReceivers() {
	queue, contract := w.newID("queue"), newContract()
	contract.Voyage = w.newID("voyage")
	message := w.newMessage(schema.QueuesChannel, queue, "")
	message.ConsumerCount = 2
	for range 3 {
		w.operations.Go(func() {
			sleepUpTo(time.Second)
			w.submitWithRetries(w.newStart(schema.SettleProgram, contract))
		})
	}
	w.startReceivers(queue, 1)
	sleepUpTo(time.Second)
	w.submitWithRetries(w.newMessage(schema.ArrivalsTopic, contract.Voyage, contract.Payee))
	w.submitWithRetries(message)
	w.startReceivers(queue, 3)
}
