package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// An owner that has deferred an abort delays only the requests of its follow-up. The next stage, the children and the follow-up of
// that one must find the holds released too. So an outcome that starts them waits until the abort is reported, and then involves each
// owner that still has the abort in its queue. An owner that is silent until ReleaseTimeout delays no outcome. The descendants
// inherit a PendingRelease instead, and that owner returns their requests until it has applied the abort.

// startsTransaction reports whether step ends a program with a commit that starts a next stage or a child.
func startsTransaction(step *progress.Step) bool {
	return step.HasContinuation || slices.ContainsFunc(step.Effects, func(e progress.Effect) bool { return e.Kind == progress.EffectStart })
}

// listAwaitedOwners returns the other groups for which the abort of the parent of t waits before its report.
func (s *State) listAwaitedOwners(t *Transaction) []uint32 {
	if parent := s.findOpenParent(t); parent != nil {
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

// recordPendingReleases is part of the report of the abort of parent. Transactions share such lists, so none is modified.
func (s *State) recordPendingReleases(parent *Transaction) {
	followUp := s.modifyFollowUp(parent)
	if followUp == nil {
		return
	}
	owners := s.listAwaitedOwners(followUp) // If there is one, followUp is in its first stage.
	followUp.PendingReleases = slices.DeleteFunc(slices.Clone(followUp.PendingReleases), func(earlier *programpb.PendingRelease) bool {
		return slices.Contains(owners, earlier.Owner)
	})
	for _, owner := range owners {
		followUp.PendingReleases = append(followUp.PendingReleases, &programpb.PendingRelease{Owner: owner, FollowUp: followUp.local.GetReference()})
	}
}

// findPendingRelease returns the PendingRelease.FollowUp of t for owner, or zero.
func (t *Transaction) findPendingRelease(owner int) core.Reference {
	for _, release := range t.PendingReleases {
		if int(release.Owner) == owner {
			return release.FollowUp
		}
	}
	return 0
}

// listReleasesOfChildren ends the inheritance at the children of a follow-up, so that an endless chain of starts does not keep it.
func (t *Transaction) listReleasesOfChildren() []*programpb.PendingRelease {
	if len(t.ParentAbort) == 0 {
		return nil
	}
	return t.PendingReleases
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
