package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// This file tells package read about the commits of other groups that this group has not applied.

// VisitPreparedHomes calls visit for each home with a prepare on address at or below timestamp. A nil address stands for all.
func (s *State) VisitPreparedHomes(address []byte, timestamp int64, visit func(home int)) {
	var isVisited []bool
	isUnvisited := func(home int, _ int64) bool { return isVisited == nil || !isVisited[home] }
	for {
		var transaction core.Reference
		var exists bool
		if address == nil {
			transaction, exists = s.accounts.FindAnyPrepared(timestamp, isUnvisited)
		} else {
			transaction, exists = s.accounts.FindPrepared(address, timestamp, isUnvisited)
		}
		if !exists {
			return
		} else if isVisited == nil {
			isVisited = make([]bool, s.shared.GroupCount)
		}
		home, _ := core.SplitReference(transaction)
		isVisited[home] = true
		visit(home)
	}
}

// HasDeferredCommit reports whether a handled chunk from home has a commit at or below timestamp that is not yet applied.
func (s *State) HasDeferredCommit(home int, timestamp int64) bool {
	return s.tasks.ContainsContinuation(tasks.RemoteOutcome, home, func(stored []byte) bool {
		defer s.exchange.ResetMessages()
		outcome := s.exchange.DecodeStoredMessage(stored)
		return outcome.Kind == exchange.KindCommit && outcome.Timestamp <= timestamp
	})
}

// PreviewChunk passes the counter changes that the content of a chunk from home will commit to visit, which must not keep their
// addresses. isComplete is false if the chunk may change values in another way. lastTimestamp is that of its last commit, or zero.
func (s *State) PreviewChunk(home int, content []byte, visit func(Change)) (lastTimestamp int64, isComplete bool) {
	isComplete = true
	s.exchange.DecodeMessageBatches(content, nil, func(messages []*exchange.Message) {
		for _, message := range messages {
			var effects []progress.Effect
			switch message.Kind {
			case exchange.KindDirectCommit:
				effects = message.Effects
			case exchange.KindCommit:
				p := s.holds.PeekParticipation(core.NewReference(home, message.Transaction))
				effects, isComplete = p.Effects, isComplete && p.PrepareTimestamp != 0
			case exchange.KindHandover, exchange.KindUnprepare:
				// These change the home or the effects of a prepared transaction.
				isComplete = false
				continue
			default:
				continue
			}
			lastTimestamp = max(lastTimestamp, message.Timestamp)
			isComplete = isComplete && !slices.ContainsFunc(effects, func(e progress.Effect) bool { return e.Kind == progress.EffectWrite })
			for i := range effects {
				if e := &effects[i]; e.Kind == progress.EffectAdd {
					visit(Change{Address: e.Address, Timestamp: message.Timestamp, Delta: e.Delta})
				}
			}
		}
	})
	return lastTimestamp, isComplete
}

// IsStreamDeferred is [exchange.State.IsStreamDeferred].
func (s *State) IsStreamDeferred(home int) bool { return s.exchange.IsStreamDeferred(home) }
