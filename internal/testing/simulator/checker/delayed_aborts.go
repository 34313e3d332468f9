package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// This file decides when a request with effects may delay the abort for a deadline or a panic.

// markOverdueTransactions is called before an entry is applied, because a deadline precedes the commands of its entry.
func (c *Checker) markOverdueTransactions(g *groupLog) {
	for _, t := range g.openTransactions {
		if t.isOverdue || t.timerStart.getOverdueTime(t.duration, g.time) < 0 {
			continue
		}
		t.isOverdue, t.hasRequestAtDeadline = true, t.hasClaim && mayHaveProcessedRequest(t.findOpen(g.state))
		if t.hasRequestAtDeadline {
			c.checkUnresolvedCauses(g, t, t.findOpen(g.state))
			c.countEvent("deadline after a request with effects")
		}
	}
}

func mayHaveProcessedRequest(stored *engine.Transaction) bool {
	return len(stored.SentRequests) > 0 || stored.HasUnresolvedRequest()
}

func (t *transaction) forbidsAutomaticAbort(stored *engine.Transaction) bool {
	return mayHaveProcessedRequest(stored) && t.decodeScript().ForbidsAbort
}

// mayExceedDeadline reports whether the overdue t may be undecided after the last entry.
func (t *transaction) mayExceedDeadline(stored *engine.Transaction) bool {
	switch {
	case !t.hasRequestAtDeadline || stored.MissedDeadline == 0:
		return false
	case stored.HasUnresolvedRequest(), t.start.Duration == 0 && t.forbidsAutomaticAbort(stored):
		return true
	case stored.IsHeld():
		return false
	}
	// The program runs on as under a cancellation, and commits if it returns.
	waits := stored.GetCancellationWaits()
	return stored.Phase == enginepb.Phase_PHASE_FINISHED || waits.NeedsStep || len(waits.UncheckedGroups)+len(waits.Operations) > 0
}

// isHeldPanic reports whether step, unless it is void, panics and must hold t. stored is the state before entry, whose
// replies precede its steps.
func (t *transaction) isHeldPanic(stored *engine.Transaction, entry *enginepb.Entry, step *enginepb.Step) bool {
	if !t.hasClaim {
		return false
	}
	var progress programpb.Step
	var completion programpb.Completion
	decodeMessage(step.Progress, &progress)
	decodeMessage(progress.Completion, &completion)
	staysUnresolved := func(pending *enginepb.PendingOperation) bool {
		return engine.IsUnresolved(pending) && !slices.ContainsFunc(entry.FetchReplies, func(reply *enginepb.FetchReply) bool {
			return reply.Transaction == stored.Number && reply.Choice.Operation == pending.Id
		})
	}
	return completion.ErrorCode == abortcode.Panic &&
		(t.forbidsAutomaticAbort(stored) || slices.ContainsFunc(stored.Pending, staysUnresolved))
}
