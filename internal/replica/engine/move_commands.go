package engine

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// The leader proposes commands before it knows the phase of a move in which they will be applied. Those that a client or the
// leader repeats are void for a frozen shard or transaction. The results of requests cannot be repeated, and wait for the decision.

// removeFrozenWrites depends only on the state before entry, so the leader can tell which writes are void.
func (s *State) removeFrozenWrites(entry *enginepb.Entry) {
	entry.Messages = slices.DeleteFunc(entry.Messages, func(message *enginepb.Message) bool {
		return !s.shared.ServesShard(keyspace.GetShard(message.Content.GetAddress()))
	})
	if s.shared.IsMoveTarget(s.shared.Group) {
		// The moving transactions may need any deployment.
		entry.DeploymentChanges = slices.DeleteFunc(entry.DeploymentChanges, func(change *enginepb.DeploymentChange) bool {
			return change.Manifest == nil && change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE
		})
	}
}

// deferFrozenCommands returns entry, or a copy of its replies, updates and decisions without those for frozen transactions.
func (s *State) deferFrozenCommands(entry *enginepb.Entry) *enginepb.Entry {
	if s.shared.GetMovePhase() < core.MoveFrozen {
		return entry
	}
	due, deferred := &enginepb.Entry{}, &enginepb.Entry{}
	due.FetchReplies, deferred.FetchReplies = splitFrozenCommands(s, entry.FetchReplies)
	due.FetchUpdates, deferred.FetchUpdates = splitFrozenCommands(s, entry.FetchUpdates)
	due.Decisions, deferred.Decisions = splitFrozenCommands(s, entry.Decisions)
	if deferred.SizeVT() > 0 {
		s.deferredCommands.Put(uint64(s.deferredCommands.GetCount()), wire.Encode(deferred))
	}
	return due
}

func splitFrozenCommands[T interface{ GetTransaction() uint64 }](s *State, commands []T) (due, deferred []T) {
	for _, command := range commands {
		if s.home.IsFrozen(command.GetTransaction()) {
			s.home.StallTransaction(command.GetTransaction())
			deferred = append(deferred, command)
		} else {
			due = append(due, command)
		}
	}
	return due, deferred
}

// applyDeferredCommands voids those of moved transactions. They had no claim, so the target may repeat their requests.
func (s *State) applyDeferredCommands() {
	for index := range uint64(s.deferredCommands.GetCount()) {
		encoded, _ := s.deferredCommands.Get(index)
		entry := &enginepb.Entry{}
		tables.DecodeMessage(bytes.Clone(encoded), entry)
		s.deferredCommands.Delete(index)
		applyEach(s, entry.FetchReplies, s.home.RecordFetchReply)
		applyEach(s, entry.FetchUpdates, s.home.ApplyFetchUpdate)
		applyEach(s, entry.Decisions, s.home.ApplyDecision)
	}
}

// postponeFrozenTimer reports whether timer belongs to a frozen transaction, and then has it fire after the move.
func (s *State) postponeFrozenTimer(timer timers.Timer) bool {
	switch timer.GetKind() {
	case timers.SourceAbort, timers.Operation, timers.Sleep, timers.ImportedCancellation, timers.Check:
	default:
		return false
	}
	number := timer.Subject
	if timer.GetKind() == timers.Check {
		_, number = core.SplitReference(number)
	}
	isFrozen := s.home.IsFrozen(number)
	if isFrozen {
		s.timers.Postpone(timer)
	}
	return isFrozen
}
