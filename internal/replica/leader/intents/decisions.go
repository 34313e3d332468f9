package intents

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/phases"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// attestationTimeout is for how long a transaction keeps its intents without a decision. A repeated replay requests them again.
const attestationTimeout = time.Second

// transaction has finished, and has sent no prepare.
type transaction struct {
	number     uint64
	counters   []*counter
	storage    [2]*counter
	finishTime time.Duration
	// decision is set while it waits for an answer. rowBytes is its argument of proposals.Queue.AddRow.
	decision *enginepb.Decision
	rowBytes int
}

// addTransaction replaces what an earlier replay of finished has requested, because its completion may have changed.
func (r *Requester) addTransaction(finished *stateview.Transaction) {
	if previous := r.transactions[finished.Number]; previous != nil {
		r.removeTransaction(previous)
	}
	if len(finished.IntentAddresses) == 0 || !r.State.MayRequestIntents {
		return
	}
	t := &transaction{number: finished.Number, finishTime: r.Loop.Now()}
	t.counters, r.transactions[t.number] = t.storage[:0], t
	r.expiryQueue.Push(t)
	for _, address := range finished.IntentAddresses {
		c := r.acquireCounter(address)
		if c == nil {
			r.removeTransaction(t)
			return
		}
		t.counters = append(t.counters, c)
	}
}

// removeTransaction queues the decision of t as it is, if it has one.
func (r *Requester) removeTransaction(t *transaction) {
	if t.decision != nil {
		r.queueDecision(t.decision, t.rowBytes)
	}
	for _, c := range t.counters {
		c.releaseCounter(r.Loop.Now())
	}
	t.counters, t.decision = nil, nil
	delete(r.transactions, t.number)
}

func (r *Requester) queueDecision(decision *enginepb.Decision, rowBytes int) {
	entry := r.Proposals.ReserveEntry(len(decision.Mismatch))
	entry.Decisions = append(entry.Decisions, decision)
	r.Proposals.AddRow(decision.Transaction, rowBytes)
}

// expireTransactions leaves a waiting decision to the timeout of its request.
func (r *Requester) expireTransactions(now time.Duration) {
	for ; r.expiryQueue.Len() > 0; r.expiryQueue.Pop() {
		if t := r.expiryQueue.Peek(); r.transactions[t.number] == t {
			if now-t.finishTime < attestationTimeout || t.decision != nil {
				return
			}
			r.removeTransaction(t)
		}
	}
}

// ProposeDecision queues decision for the log, once the intents of its transaction are granted or one of them cannot be.
// rowBytes is the size of the transaction's row.
func (r *Requester) ProposeDecision(decision *enginepb.Decision, rowBytes int) {
	t := r.transactions[decision.Transaction]
	if t != nil && t.decision == nil && decision.Mismatch == "" {
		t.decision, t.rowBytes = decision, rowBytes
		r.completeOrPostponeDecision(t)
		return
	}
	if t != nil {
		r.removeTransaction(t)
	}
	r.queueDecision(decision, rowBytes)
}

func (r *Requester) completeOrPostponeDecision(t *transaction) {
	var awaited *owner
	for _, c := range t.counters {
		switch {
		case c.isGranted():
		case c.awaitsAnswer():
			awaited = c.owner
		default:
			r.removeTransaction(t)
			return
		}
	}
	if awaited != nil {
		r.Proposals.Phases.BeginPhase(t.number, phases.Intent)
		awaited.waiters = append(awaited.waiters, t)
		return
	}
	r.nameIntents(t)
	r.removeTransaction(t)
}

// nameIntents adds the grants of t to its decision.
func (r *Requester) nameIntents(t *transaction) {
	decision, now := t.decision, r.Loop.Now()
	for _, c := range t.counters {
		if index := slices.Index(decision.IntentGroups, uint32(c.owner.group)); index >= 0 {
			decision.IntentIds[index] = min(decision.IntentIds[index], c.grant.Id)
			decision.IntentSequences[index] = max(decision.IntentSequences[index], c.grant.Sequence)
		} else {
			decision.IntentGroups = append(decision.IntentGroups, uint32(c.owner.group))
			decision.IntentIds, decision.IntentSequences = append(decision.IntentIds, c.grant.Id), append(decision.IntentSequences, c.grant.Sequence)
		}
		decision.IntentClock = max(decision.IntentClock, c.grant.Clock)
		c.recordCommit(now)
		c.owner.hasCommit = true
		r.markChanged(c.owner)
	}
}

// resumeWaiters follows each change of the grants or requests of o.
func (r *Requester) resumeWaiters(o *owner) {
	waiters := o.waiters
	o.waiters = nil
	for _, t := range waiters {
		if t.decision != nil {
			r.completeOrPostponeDecision(t)
		}
	}
	r.markChanged(o)
}
