package participant

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// A KEEP effect passes a reservation to the successor of a transaction: its next stage, or the follow-up of its abort. The
// owner moves the amount in the command that ends the predecessor, so no other transaction can reserve it in between.
// If that command is deferred, the successor lacks those reservations meanwhile. A tasks.Successor then follows it, and
// while that is queued, the PREPARE and the ABORT of the successor become later control tasks. Its requests return to its
// home, which repeats them, because the predecessor still has its other reservations, its locks and its messages.

// DeferSuccessor is called when the outcome that starts successor has become a task.
func (s *State) DeferSuccessor(successor core.Reference) {
	s.tasks.Add(tasks.New(tasks.Successor, successor, 0))
}

// AwaitsPredecessor reports whether the outcome that starts transaction may still be deferred in this group.
func (s *State) AwaitsPredecessor(transaction core.Reference) bool {
	return s.tasks.HasTasks(tasks.Control) && s.tasks.Contains(tasks.New(tasks.Successor, transaction, 0))
}

// awaitsAbort reports whether the abort that has started followUp, which may be zero, is still in its stream or deferred. A group
// sends its aborts in the order of their follow-ups.
func (s *State) awaitsAbort(followUp core.Reference) bool {
	home, number := core.SplitReference(followUp)
	return number != 0 && (s.Root.Streams[home].LastFollowUp < number || s.AwaitsPredecessor(followUp))
}

// checkKeepEffect returns a failure unless the reservations of p cover kept, and the debit of its counter.
func checkKeepEffect(p *holds.Participation, kept *progress.Effect, debits map[string]int64) *enginepb.Failure {
	if remaining := p.SumGrants(kept.Address).Reserved - debits[string(kept.Address)]; kept.Delta > remaining {
		return core.NewFailure(abortcode.InvalidArgument, "keeping %d of %s exceeds the remaining reservation of %d",
			kept.Delta, core.DescribeAddress(kept.Address), remaining)
	}
	return nil
}

// listDebits returns the amount that effects subtract from each address.
func listDebits(effects []progress.Effect) map[string]int64 {
	debits := map[string]int64{}
	for i := range effects {
		if e := &effects[i]; e.Kind == progress.EffectAdd && e.Delta < 0 {
			debits[string(e.Address)] = -e.Delta
		}
	}
	return debits
}

// findKeepEffects returns the effects with the KEEP effects that outcome applies to p, or nil if there are none.
func findKeepEffects(p *holds.Participation, outcome *exchange.Message) []progress.Effect {
	if outcome.Kind == exchange.KindAbort {
		return outcome.Effects
	}
	if slices.ContainsFunc(p.Effects, func(e progress.Effect) bool { return e.Kind == progress.EffectKeep }) {
		return p.Effects
	}
	return nil
}

// passHolds precedes the end of p by outcome, which has started successor.
func (s *State) passHolds(p *holds.Participation, successor core.Reference, outcome *exchange.Message) {
	if effects := findKeepEffects(p, outcome); len(effects) > 0 {
		s.KeepReservations(p, s.holds.ModifyOrCreateParticipation(successor), effects)
	}
	if outcome.Kind == exchange.KindCommit && s.channel.HasLastingMessages(p) {
		s.KeepConsumedMessages(p, s.holds.ModifyOrCreateParticipation(successor))
	}
}

// KeepConsumedMessages is [channel.State.KeepConsumedMessages].
func (s *State) KeepConsumedMessages(p, successor *holds.Participation) (hasKept bool) {
	return s.channel.KeepConsumedMessages(p, successor)
}

// IsCursorObsolete is [channel.State.IsCursorObsolete].
func (s *State) IsCursorObsolete(cursor *programpb.SelectCase) bool {
	return s.channel.IsCursorObsolete(cursor)
}

// KeepReservations grants successor the amounts of the KEEP effects among effects. The caller must end p in the same command,
// because the amounts are reserved twice until then.
func (s *State) KeepReservations(p, successor *holds.Participation, effects []progress.Effect) {
	for i := range effects {
		// No prepare has checked the effects of an abort.
		if e := &effects[i]; e.Kind == progress.EffectKeep && e.Delta <= p.SumGrants(e.Address).Reserved {
			h := successor.AllocateHold()
			h.Request = progress.Request{ID: e.GetHoldID(), Kind: progress.OperationReserve, Address: bytes.Clone(e.Address), Amount: e.Delta}
			successor.GrantHold(h, 0)
			s.accounts.GetAccount(h.Address).Reserved += h.Amount
		}
	}
}
