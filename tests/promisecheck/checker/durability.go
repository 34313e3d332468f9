package checker

import (
	"reflect"
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkStartsSurvive requires that every acknowledged start exists at the end, and that only
// transactions that wait for a message are still open once the cluster is idle.
func checkStartsSurvive(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if acknowledged := t.starts.getAcknowledgment(); acknowledged != never {
			e.require(t.final != nil && t.final.IsFinished(), "%s was acknowledged at %v, and its final state is %+v", t.id, acknowledged, t.final)
		}
		if t.drained == nil || t.drained.Status != record.Open {
			continue
		}
		_, deadline := t.getDeadlineRange()
		waitsForMessage := t.start.Program == schema.ConsumeProgram ||
			t.start.Program == schema.SettleProgram && t.start.Input.TimeoutMillis == 0 && len(t.fetches) == 0
		if !waitsForMessage || deadline.Add(clockTolerance) < t.drained.Sent {
			e.addViolation("%s is still open on an idle cluster at %v", t.id, t.drained.Sent)
		}
	}
}

// checkOutcomesStable requires that all reports of a transaction's outcome are equal, up to the last.
func checkOutcomesStable(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		for _, later := range t.observations {
			if first := t.outcome; first != nil && later != first && (later.IsFinished() || later == t.final) {
				e.require(later.Status == first.Status && later.Code == first.Code && later.Timestamp == first.Timestamp &&
					later.Group == first.Group && reflect.DeepEqual(later.Result, first.Result),
					"%s was reported as %+v, and then as %+v", t.id, first, later)
			}
		}
	}
}

// getConsumers returns the committed receivers of each queue message.
func (x *index) getConsumers() map[string][]string {
	consumers := map[string][]string{}
	for _, t := range x.transactions {
		if t.start.Program == schema.ConsumeProgram && t.isCommitted() {
			consumers[t.getChoice()] = append(consumers[t.getChoice()], t.id)
		}
	}
	return consumers
}

// checkMessagesSurvive requires that no transaction keeps waiting, or times out, although an available
// message for it was acknowledged.
func checkMessagesSurvive(x *index, e *Evaluation) {
	consumers := x.getConsumers()
	for _, t := range x.transactions {
		for _, message := range t.messages {
			acknowledged := message.getAcknowledgment()
			if acknowledged == never || !t.isMatch(message) || t.drained == nil || message[0].Sent.AddMillis(message[0].TTLMillis) < t.drained.Received {
				continue
			}
			e.require(t.drained.Status != record.Open || len(consumers[message[0].ID]) >= message.getConsumerCount(),
				"%s still waits, although %s was acknowledged at %v", t.id, message[0].ID, acknowledged)
			if t.getChoice() == schema.TimeoutChoice && acknowledged < t.getEarliestResumption() {
				e.addViolation("%s timed out, although %s was acknowledged at %v", t.id, message[0].ID, acknowledged)
			}
		}
	}
}

// checkCancellationsSurvive requires that an accepted cancellation is the outcome, and that after any
// acknowledged one the transaction has aborted. The previous release also acknowledges one after a commit.
func checkCancellationsSurvive(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		for _, cancel := range t.cancels {
			switch {
			case cancel.Answer == record.Accepted:
				e.require(t.getCode() == "cancelled", "%s was cancelled at %v, and its outcome is %+v", t.id, cancel.Received, t.outcome)
			case cancel.Answer == record.Duplicate && t.drained != nil && cancel.Received < t.drained.Sent:
				e.require(t.drained.IsFinished(), "%s had ended at %v, and later it is %s", t.id, cancel.Received, t.drained.Status)
				if t.isCommitted() {
					e.addViolation("the cancellation of %s was acknowledged at %v, but it committed", t.id, cancel.Received)
				}
			case cancel.Code == "not_found" && t.starts.getAcknowledgment() < cancel.Sent:
				e.addViolation("a cancellation at %v did not find the acknowledged %s", cancel.Sent, t.id)
			}
		}
	}
}

// checkIDsDeduplicated requires that at most one request for a write is accepted, and none after an
// acknowledgment.
func checkIDsDeduplicated(x *index, e *Evaluation) {
	checkRequests := func(all requests) {
		acceptedCount := 0
		for _, write := range all {
			if write.Answer == record.Accepted {
				acceptedCount++
				if acceptedCount > 1 || all.getAcknowledgment() < write.Sent {
					e.addViolation("%s %s was accepted as new at %v, but another request had taken effect", write.Kind, write.ID, write.Received)
				}
			}
			if write.IsRepetition() {
				e.EvidenceCount++
			}
		}
	}
	for _, message := range x.messages {
		checkRequests(message)
	}
	for _, t := range x.transactions {
		checkRequests(t.starts)
		checkRequests(t.cancels)
		for _, start := range t.starts {
			for _, observation := range t.observations {
				if audit := observation.Audit; audit != nil && start.Answer == record.Accepted && audit.Attempt != start.Input.Attempt {
					e.addViolation("%s has the input of attempt %d, but attempt %d was accepted", t.id, audit.Attempt, start.Input.Attempt)
				}
			}
		}
	}
}

// getRequests returns all requests for the same write as write.
func (x *index) getRequests(write *record.Write) requests {
	switch t := x.byID[write.ID]; {
	case write.Kind == record.Start:
		return t.starts
	case write.Kind == record.Cancel && t != nil:
		return t.cancels
	default:
		return x.messages[write.ID]
	}
}

// checkDuplicatesHaveOriginals requires that a raw request is a duplicate only if another request can
// have taken effect. The Go client, and a node that forwards during a fault or a change of leader, may report their own retry.
func checkDuplicatesHaveOriginals(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		if t := x.byID[write.ID]; !write.IsRepetition() || write.Node == nil ||
			write.Kind == record.Cancel && (t == nil || t.getCode() != "cancelled") {
			continue
		}
		mayBeRetried := write.Answer == record.Duplicate && !write.NoForward &&
			(x.isDisturbed(write.Sent.Add(-SettlingTime), write.Received, nil) || x.hasChangeOfLeader(write.Sent, write.Received))
		e.require(mayBeRetried || slices.ContainsFunc(x.getRequests(write), func(other *record.Write) bool {
			return other != write && other.MayHaveEffect() && other.Sent < write.Received
		}), "%s %s is a duplicate without an original: %+v", write.Kind, write.ID, write.Call)
	}
}

// hasChangeOfLeader reports whether a group has different terms in its leaders' last status before start and their first after end.
// A leader also hands over without a fault, if another node is faster.
func (x *index) hasChangeOfLeader(start, end record.Time) bool {
	before, after := map[int]*record.Status{}, map[int]*record.Status{}
	for _, status := range x.Statuses {
		switch group := status.Node.Group; {
		case !status.Serving:
		case status.Received <= start && (before[group] == nil || status.Sent > before[group].Sent):
			before[group] = status
		case status.Sent >= end && (after[group] == nil || status.Sent < after[group].Sent):
			after[group] = status
		}
	}
	for group, status := range before {
		if after[group] != nil && after[group].Term != status.Term {
			return true
		}
	}
	return false
}

func checkMessagesConsumedOnce(x *index, e *Evaluation) {
	for message, consumers := range x.getConsumers() {
		e.require(len(consumers) <= x.messages[message].getConsumerCount(), "%s was consumed by %v", message, consumers)
	}
}

// checkRefusals requires that a write whose requests were all refused left no trace, and that no
// transaction has the input of a refused request.
func checkRefusals(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		exists := len(t.fetches) > 0 || slices.ContainsFunc(t.observations, func(o *record.Observation) bool { return o.Status != record.NotFound })
		for _, start := range t.starts {
			if !start.MayHaveEffect() {
				hadEffect := exists && (t.starts.getEarliestEffect() == never || start == t.start && t.final != nil && t.final.Audit != nil)
				e.require(!hadEffect, "the start of %s was refused at %v (%s), but it took effect", t.id, start.Received, start.Error)
			}
		}
		if len(t.cancels) > 0 && t.cancels.getEarliestEffect() == never {
			e.require(t.getCode() != "cancelled", "every cancellation of %s was refused, but it was cancelled", t.id)
		}
		for _, message := range t.messages {
			if message.getEarliestEffect() == never {
				e.require(t.getChoice() != message[0].ID, "%s was refused (%s), but %s received it", message[0].ID, message[0].Error, t.id)
			}
		}
	}
}

// checkLookupsLinearizable requires that no query returns an earlier state than one that was reported
// before the query was sent.
func checkLookupsLinearizable(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		existing := t.starts.getAcknowledgment()
		for _, observation := range t.observations {
			if observation.Status != record.NotFound {
				existing = min(existing, observation.Received)
			}
		}
		for _, query := range t.observations {
			switch {
			case query.Source == record.Stream:
			case t.outcome != nil && t.outcome.Received < query.Sent:
				e.require(query.IsFinished(), "%s had finished at %v, but is %s in %+v", t.id, t.outcome.Received, query.Status, query.Call)
			case existing < query.Sent:
				e.require(query.Status != record.NotFound, "%s existed at %v, but is not found in %+v", t.id, existing, query.Call)
			}
		}
	}
}

// checkStream requires that the stream delivers each outcome once, and that only requested IDs exist.
func checkStream(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		deliveryCount := 0
		for _, observation := range t.observations {
			if observation.Source == record.Stream {
				deliveryCount++
			}
		}
		if t.outcome != nil {
			e.require(deliveryCount == 1, "the stream delivered the outcome of %s %d times", t.id, deliveryCount)
		}
	}
	for _, observation := range x.Observations {
		if x.byID[observation.ID] == nil && observation.Status != record.NotFound {
			e.addViolation("%s is %s, but was never started", observation.ID, observation.Status)
		}
	}
}

func checkRecoveries(x *index, e *Evaluation) {
	for _, recovery := range x.Recoveries {
		e.require(recovery.Error == "", "after %s, at %v: %s", recovery.Scenario, recovery.Finished, recovery.Error)
	}
}
