package engine

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/handover"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

func (r movedRows) Subscribe(topic []byte) {
	r.state.channel.SubscribeForMove(topic)
	r.state.finishCommand()
}

func (r movedRows) IsFrozen(number uint64) bool { return r.state.home.IsFrozen(number) }

func (r movedRows) CommitMove(commit *handover.Commit) {
	s, move := r.state, commit.Move
	// The moved transactions stay frozen until all rows are in place.
	for index := range commit.Export.Transactions {
		s.exchange.ListTransaction(core.NewReference(int(move.Target), commit.FirstNumber+uint64(index)))
	}
	switch group := uint32(s.shared.Group); {
	case move.RemovesSource:
		s.channel.RemoveSubscriber(int(move.Source))
	case len(move.Shards) == 0:
	case group == move.Source:
		shards := keyspace.NewShardSet(move.Shards...)
		s.selectMovedGrants(shards, true)
		s.removeShards(shards, commit.TranslateReference)
		if !commit.HasPrecopies {
			r.FinishMove()
		}
	case group == move.Target:
		s.adoptRows(commit)
	default:
		applyEach(s, commit.Export.Transactions, func(number uint64) {
			previous := core.NewReference(int(move.Source), number)
			s.participant.TransferParticipation(previous, func() *holds.Participation {
				return s.holds.ModifyOrCreateParticipation(commit.TranslateReference(previous))
			})
		})
	}
	applyPrefetched(s, commit.Export.MovedHolds, func(batch []*enginepb.MovedHolds) {
		for _, moved := range batch {
			s.home.AddPrefetch(moved.Transaction)
		}
		s.prefetchRecords()
	}, func(moved *enginepb.MovedHolds) { s.home.ApplyMovedHolds(move, moved) })
}

func (s *State) adoptRows(commit *handover.Commit) {
	s.handover.TranslateRows(commit)
	for _, grant := range commit.Export.Grants {
		s.exchange.AddDiverted(grant)
	}
	for _, batch := range commit.Batches {
		for _, row := range batch.Values {
			s.participant.ImportValue(row)
		}
		applyEach(s, batch.Messages, s.channel.ImportMessage)
		applyEach(s, batch.Subscribers, s.channel.ImportSubscriber)
		applyEach(s, batch.ScheduledStarts, s.children.AdoptScheduledStart)
		s.adoptConfirmations(batch)
	}
	for _, sum := range commit.PrecopiedAmounts {
		s.accounts.GetAccount(sum.Address).Reserved += sum.Amount
	}
	for _, batch := range commit.Batches {
		applyPrefetched(s, batch.Transactions, s.home.PrefetchImport, func(row *exportpb.Transaction) {
			p, previousNumber := s.home.AdoptTransaction(row), commit.Export.Transactions[row.Number-commit.FirstNumber]
			s.participant.TransferParticipation(core.NewReference(int(commit.Move.Source), previousNumber), func() *holds.Participation { return p })
			s.participant.AdoptHolds(p, row.Holds)
		})
		applyEach(s, batch.Participations, func(row *exportpb.Participation) {
			p := s.holds.ModifyOrCreateParticipation(core.NewReference(int(row.Home), row.Number))
			p.InheritPriority(uint8(row.Priority))
			s.participant.AdoptHolds(p, row.Holds)
		})
	}
}

func (r movedRows) ResumeTransactions(commit *handover.Commit) {
	s := r.state
	s.timers.ResumePostponed()
	// The answers precede the checks of cancellations, as they would have without the move.
	s.exchange.EndDiversion(commit.TranslateReference)
	s.finishCommand()
	for _, timer := range s.timers.ListTimers(timers.ImportedCancellation, 0) {
		s.timers.Fire(timer)
	}
	s.applyDeferredCommands()
	s.home.ResumeStalled()
}
