package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The state is far larger than the processor's cache, and each command follows a few chains of pointers. These
// functions follow the chains of many commands together, one link at a time. None of them affects a result.

// applyPrefetched is applyEach with a call of prefetch before each batch of commands.
func applyPrefetched[T any](s *State, commands []T, prefetch func([]T), apply func(T)) {
	for batch := range slices.Chunk(commands, tables.PrefetchBatchSize) {
		prefetch(batch)
		applyEach(s, batch, apply)
	}
}

// prefetchDirectories loads the small arrays that the commands of entry read at random. Other threads have displaced
// them since the previous entry.
func (s *State) prefetchDirectories(entry *enginepb.Entry) {
	if len(entry.Starts)+len(entry.Messages)+len(entry.Steps) < tables.PrefetchBatchSize {
		return
	}
	s.home.AddDirectoryPrefetch()
	s.channel.AddDirectoryPrefetch()
	s.shared.Prefetches.Add(memory.GetRegion(s.shared.ShardMap))
	s.shared.Prefetches.Flush()
}

func (s *State) prefetchGroupMessages(source int, messages []*exchange.Message) {
	for _, message := range messages {
		switch message.Kind {
		case exchange.KindRequest:
			s.participant.AddRequestPrefetch(message.Request, s.shared.DecodeCases(message.Request))
			s.holds.AddPrefetch(core.NewReference(source, message.Transaction))
		case exchange.KindPrepare, exchange.KindCommit, exchange.KindAbort:
			s.holds.AddEffectPrefetch(message.Effects)
			s.holds.AddPrefetch(core.NewReference(source, message.Transaction))
		case exchange.KindDirectCommit:
			s.holds.AddEffectPrefetch(message.Effects)
			if message.Transaction != 0 {
				s.holds.AddPrefetch(core.NewReference(source, message.Transaction))
			}
		case exchange.KindAnswer, exchange.KindPrepared:
			s.home.AddPrefetch(message.Transaction)
		default:
		}
	}
	s.shared.PrefetchRecords()
}

// addTimerPrefetch covers the kinds of timer whose subjects may have been on disk for long.
func (s *State) addTimerPrefetch(timer timers.Timer) {
	switch timer.GetKind() {
	case timers.Deadline, timers.Operation, timers.Sleep:
		s.home.AddPrefetch(timer.Subject)
	case timers.Wait, timers.WaitDeadline, timers.HeldMessage:
		s.holds.AddPrefetch(timer.Subject)
	case timers.Message:
		s.channel.AddPrefetch(timer.Subject)
	default:
	}
}

// PrefetchRecords loads everything that has been announced. Each flush covers one link of all chains.
func (s *State) prefetchRecords() {
	queue := &s.shared.Prefetches
	queue.Flush()
	storedCount := s.home.PrefetchHeaders()
	s.holds.PrefetchHeaders()
	s.channel.PrefetchMessages()
	queue.Flush()
	s.home.PrefetchBodies()
	s.holds.PrefetchBodies()
	queue.Flush()
	s.home.PrefetchOutcomes()
	s.holds.PrefetchOutcomes()
	s.counter.PrefetchMarks(s.accounts.GetAnnouncedAddresses())
	s.accounts.Prefetch()
	s.home.PrefetchFreeRecords(storedCount)
}
