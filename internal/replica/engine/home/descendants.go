package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// An owner that has deferred an abort delays only the requests of its follow-up. The next stage, the children and the follow-up of
// that one must find the holds released too. So an outcome that starts them waits until the abort is reported, and then involves each
// owner that still has the abort in its queue. An owner that is silent until ReleaseTimeout delays nothing further.

// startsTransaction reports whether step ends a program with a commit that starts a next stage or a child.
func startsTransaction(step *progress.Step) bool {
	return step.HasContinuation || slices.ContainsFunc(step.Effects, func(e progress.Effect) bool { return e.Kind == progress.EffectStart })
}

// listAwaitedOwners returns the other groups for which the abort of the parent of t waits before its report.
func (s *State) listAwaitedOwners(t *Transaction) []uint32 {
	if len(t.ParentAbort) == 0 {
		return nil
	}
	var abort programpb.Abort
	tables.DecodeMessage(t.ParentAbort, &abort)
	number, isOpen := s.FindTransactionNumber(abort.TransactionId)
	if parent := s.transactions.FindRecord(number); isOpen && parent != nil {
		return slices.DeleteFunc(slices.Clone(parent.Ending.Awaited), func(group uint32) bool { return int(group) == s.Group })
	}
	return nil
}

// deferStepForParent reports whether step is void. reportAbort then makes t runnable again.
func (s *State) deferStepForParent(t *Transaction, step *progress.Step) bool {
	t.AwaitsArchivedAbort = len(t.ParentAbort) > 0 && startsTransaction(step) && len(s.listAwaitedOwners(t)) > 0
	return t.AwaitsArchivedAbort
}

// addUnreleasedGroups precedes an outcome of t that starts another transaction.
func (s *State) addUnreleasedGroups(t *Transaction) {
	for _, group := range append(s.listAwaitedOwners(t), t.UnreleasedGroups...) {
		if s.ShardMap.CountShards(int(group)) > 0 { // Otherwise it has been drained.
			t.addParticipant(int(group))
		}
	}
}

// HandleRemoteAborted handles an ABORTED.
func (s *State) HandleRemoteAborted(source int, reply *exchange.Message) {
	isDeferred := reply.OperationID == exchange.DeferredAbort
	if reply.Sequence != 0 {
		if followUp := s.transactions.ModifyRecord(reply.Sequence); followUp != nil {
			followUp.UnreleasedGroups = slices.DeleteFunc(followUp.UnreleasedGroups, func(group uint32) bool { return int(group) == source })
			if isDeferred {
				followUp.UnreleasedGroups = append(followUp.UnreleasedGroups, uint32(source))
			}
		}
	}
	if !isDeferred {
		s.HandleAborted(source, reply.Transaction)
	}
}
