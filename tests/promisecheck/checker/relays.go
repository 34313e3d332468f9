package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// indexRelayedWrites adds the message and the start that a relay requests, as writes that were sent with its start and
// have no answer. All other claims then apply to them. It does nothing for the start of another program.
func (x *index) indexRelayedWrites(start *record.Write) {
	if start.Program != schema.RelayProgram {
		return
	}
	call, input := record.Call{Sent: start.Sent, Received: never}, start.Input
	message := &record.Write{
		Call: call, Kind: record.Send, ID: schema.GetRelayedID(start.ID), Answer: record.Unknown,
		Name: schema.QueuesChannel, Key: input.Keys[0], TTLMillis: schema.LifetimeMillis,
	}
	x.messages[message.ID] = requests{message}
	deposit := &record.Write{
		Call: call, Kind: record.Start, ID: input.Keys[1], Answer: record.Unknown,
		Program: schema.DepositProgram, Input: schema.Input{Payee: input.Payee, Amount: input.Amount}, DeadlineMillis: schema.LifetimeMillis,
	}
	x.addTransaction(&transaction{id: deposit.ID, start: deposit, starts: requests{deposit}})
}

// checkRelays requires that a relay's start and message take effect if and only if it commits, and not before its sleep ends.
func checkRelays(x *index, e *Evaluation) {
	consumers, hasWaitingReceiver := x.getConsumers(), map[string]bool{}
	for _, t := range x.transactions {
		if t.start.Program == schema.ConsumeProgram && t.drained != nil && t.drained.Status == record.Open {
			hasWaitingReceiver[t.start.Input.Keys[0]] = true
		}
	}
	for _, relay := range x.transactions {
		if relay.start.Program != schema.RelayProgram {
			continue
		}
		input := relay.start.Input
		deposit, receiverIDs := x.byID[input.Keys[1]], consumers[schema.GetRelayedID(relay.id)]
		earliestCommit := never
		if relay.isCommitted() {
			earliestCommit = relay.start.Sent.AddMillis(input.SleepMillis).Add(-clockTolerance)
			e.require(deposit.isCommitted(), "%s committed, but its start %s ended as %+v", relay.id, deposit.id, deposit.final)
			e.require(len(receiverIDs) > 0 || !hasWaitingReceiver[input.Keys[0]], "%s committed, but a receiver still waits for its message", relay.id)
		}
		e.require(!slices.ContainsFunc(deposit.observations, func(o *record.Observation) bool { return o.Status != record.NotFound && o.Received < earliestCommit }),
			"%s existed without a commit of %s, which ended as %+v", deposit.id, relay.id, relay.outcome)
		e.require(!slices.ContainsFunc(receiverIDs, func(id string) bool { return x.byID[id].outcome.Received < earliestCommit }),
			"%v received the message without a commit of %s, which ended as %+v", receiverIDs, relay.id, relay.outcome)
	}
}
