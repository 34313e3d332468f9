package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// This file has the home's side of exchange.WriteLease.

// recordUnlockedWriteOwners is called when the program of t has ended. owners has the group of each effect.
func (s *State) recordUnlockedWriteOwners(t *Transaction, effects []progress.Effect, owners []int) {
	for i, owner := range owners {
		if owner != s.Group && len(effects[i].GetWriterID()) > 0 && !slices.Contains(t.Ending.UnlockedWriteOwners, uint32(owner)) {
			t.Ending.UnlockedWriteOwners, t.Ending.PrepareClock = append(t.Ending.UnlockedWriteOwners, uint32(owner)), s.Root.Clock
		}
	}
}

// awaitsWriteLeases reports whether a commit of t at timestamp must wait for a barrier, after which RepeatCommit is called.
// All owners have answered PREPARE.
func (s *State) awaitsWriteLeases(t *Transaction, timestamp int64) (isWaiting bool) {
	for _, owner := range t.Ending.UnlockedWriteOwners {
		if timestamp > max(t.Ending.PrepareClock, s.Root.Streams[owner].PassedBarrierClock)+exchange.WriteLease {
			s.exchange.AwaitBarrier(int(owner), s.Root.Clock, timers.OverflowCheck, 0, t.local.GetReference())
			isWaiting = true
		}
	}
	return isWaiting
}
