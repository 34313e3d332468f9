package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (c *Checker) getOwner(address []byte) int { return c.moves.owners[keyspace.GetShard(address)] }

// findReceived returns the message that has answered an operation, or nil.
func (c *Checker) findReceived(operation *issuedOperation) *message {
	choice := operation.choice
	if choice.GetKind() != programpb.OperationKind_OPERATION_KIND_SELECT ||
		choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return nil
	}
	address := findCase(operation.Operation, choice).Address
	return c.messages.byKey[newMessageKey(address, choice.Sender, choice.MessageId)]
}

// checkMessageOrder requires that a received message preceded the timeout, and has not overtaken another of its key.
func (c *Checker) checkMessageOrder(operation *issuedOperation) {
	t, received := operation.transaction, c.findReceived(operation)
	owner := c.getOwner(received.content.Address)
	wait, _ := operation.getArrival(owner)
	if delay := received.earliestTimes[owner].wall - wait.latestTimeoutTime; operation.Timeout != 0 && delay >= 0 {
		Fail(CheckOrder, "transaction %q receives message %q, which was accepted %d µs after the timeout of operation %d",
			t.id, received.content.Id, delay, operation.Id)
	}
	if operation.Timeout != 0 && operation.timerStart.getOverdueTime(operation.Timeout, c.groups[t.home].time) > 0 {
		c.countEvent("message precedes an overdue timeout")
	}
	first := c.findAvailableMessage(operation, findCase(operation.Operation, operation.choice))
	if first != nil && received.isFromClient() && first.index < received.index {
		Fail(CheckOrder, "transaction %q receives message %q before the earlier message %q",
			t.id, received.content.Id, first.content.Id)
	}
}

// checkSelectTimeout requires that no available message preceded the timeout by the clock of its owner.
func (c *Checker) checkSelectTimeout(operation *issuedOperation) {
	t := operation.transaction
	for _, selectCase := range operation.Cases {
		m, owner := c.findAvailableMessage(operation, selectCase), c.getOwner(selectCase.Address)
		if m == nil {
			continue
		}
		if wait, _ := operation.getArrival(owner); wait.start.getOverdueTime(wait.timeout, m.groupTimes[owner]) < 0 {
			Fail(CheckOrder, "operation %d of transaction %q times out, although message %q was accepted first",
				operation.Id, t.id, m.content.Id)
		}
		c.countEvent("timeout precedes an accepted message")
	}
}

// findAvailableMessage returns the first message that has been available to a case ever since its acceptance, or nil.
// It considers only messages from clients with the default TTL, and transactions with one operation at a time.
func (c *Checker) findAvailableMessage(operation *issuedOperation, selectCase *programpb.SelectCase) *message {
	t, candidates := operation.transaction, c.messages.byAddress[string(selectCase.Address)]
	if len(candidates) == 0 {
		return nil
	}
	var received []*message
	for stage := t; stage != nil; stage = stage.previousStage { // A stage inherits the position in each topic.
		if stage.hasAlteredLeaderExecution || stage.hasBranches() {
			return nil
		}
		for _, other := range stage.operations {
			m := c.findReceived(other)
			if other != operation && slices.Contains(candidates, m) {
				received = append(received, m)
			}
		}
	}
	isTopic := keyspace.GetKind(selectCase.Address) == keyspace.Topic
	for _, m := range candidates {
		if !m.isFromClient() || !c.isWithinDefaultTTL(m) || !m.matchesCase(selectCase) || slices.Contains(received, m) {
			continue
		}
		if t.start.Program == script.ProgramName && isRejectedByScripts(m.content.Payload) {
			continue // The record need not show it.
		}
		// A wait on a topic skips the publications before the last one that the transaction has received.
		mayFollow := func(other *message) bool { return !other.isFromClient() || other.index > m.index }
		if (isTopic && !slices.ContainsFunc(received, mayFollow)) || (!isTopic && c.countCompetitors(t, m) < m.consumerCount) {
			return m
		}
	}
	return nil
}

// countCompetitors returns the number of transactions other than t that have ever asked for a message like m.
func (c *Checker) countCompetitors(t *transaction, m *message) int {
	competitors := map[*transaction]bool{}
	for _, other := range c.requests[string(m.content.Address)] {
		if other.transaction != t && slices.ContainsFunc(other.Cases, m.matchesCase) {
			competitors[other.transaction] = true
		}
	}
	return len(competitors)
}

func (t *transaction) hasBranches() bool {
	return slices.ContainsFunc(t.decodeScript().Instructions, func(instruction script.Instruction) bool {
		return len(instruction.Branches) > 0
	})
}

// checkRejection requires that a rejected message was received and is no string, which is all that scripts decode.
func (c *Checker) checkRejection(t *transaction, rejection *programpb.Rejection) {
	c.countEvent("rejected message")
	operation := t.findAnswered(rejection.Operation)
	if operation == nil || operation.isRejected || c.findReceived(operation) == nil ||
		!isRejectedByScripts(operation.choice.Value) {
		Fail(CheckMessage, "transaction %q rejects operation %d twice, or that has no invalid message",
			t.id, rejection.Operation)
		return
	}
	operation.isRejected = true
}
