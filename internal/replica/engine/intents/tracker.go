package intents

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// Tracker is the home's side of the intents: the floors and the credits of its streams, and the transactions that have sent no
// PREPARE. Which counters an ID covers is known only to the leader that has requested it.
type Tracker struct {
	shared   *core.Shared
	exchange *exchange.State
	// awaiting has the numbers of the transactions with Ending.awaits_intents.
	awaiting tables.Set[uint64]

	// The buffers mean nothing between calls.
	addresses [][]byte
	credits   []int64
}

// NewTracker returns the initial state, and adds its container to registry.
func NewTracker(shared *core.Shared, exchange *exchange.State, registry *tables.Registry) *Tracker {
	t := &Tracker{shared: shared, exchange: exchange}
	registry.AddStored("intents.awaiting", &t.awaiting)
	return t
}

// MayRequest reports whether the leader may request intents. During a move or a drain, no intent may follow the reset, and no
// PREPARE may be delayed until a decision.
func (t *Tracker) MayRequest() bool {
	s := t.shared
	return s.Root.UsesIntents && !s.IsQuiesced() && s.GetMovePhase() < core.MoveDraining && t.isMember(s.Group)
}

func (t *Tracker) isMember(group int) bool {
	return group < t.shared.ShardMap.GetGroupCount() && !t.shared.ShardMap.IsRemoved(group)
}

// TryAwaitIntents reports whether the transaction with the given number, which step has just ended, can do without a PREPARE
// until its decision. It then sets Ending.awaits_intents. The participants must not include the owners of the effects yet.
func (t *Tracker) TryAwaitIntents(number uint64, transaction *enginepb.Transaction, step *progress.Step) bool {
	s := t.shared
	if !t.MayRequest() || transaction.NeedsPrepare || step.HasContinuation || !areEligible(s.ShardMap, s.Group, step.Effects) {
		return false
	}
	hasOtherGroups := slices.ContainsFunc(transaction.Participants, func(group uint32) bool { return int(group) != s.Group })
	for i := range step.Effects {
		if e := &step.Effects[i]; e.Kind == progress.EffectAdd && s.GetOwner(e.Address) != s.Group {
			if e.Delta < 0 && Reservations(transaction.RemoteReservations).sumGrants(e.Address)+e.Delta < 0 {
				return false // The owner refuses the PREPARE.
			}
			hasOtherGroups = true
		}
	}
	if hasOtherGroups {
		transaction.Ending.AwaitsIntents = true
		t.awaiting.Insert(number)
	}
	return hasOtherGroups
}

// StopAwaiting reverses TryAwaitIntents, if that has succeeded.
func (t *Tracker) StopAwaiting(number uint64, ending *enginepb.Ending) {
	if ending.AwaitsIntents {
		ending.AwaitsIntents = false
		t.awaiting.Delete(number)
	}
}

// ListAwaiting returns the ascending numbers of the transactions with Ending.awaits_intents.
func (t *Tracker) ListAwaiting() []uint64 { return slices.Collect(t.awaiting.Scan) }

// RaiseClock precedes the decisions of an entry. It covers the clocks of all of them, so that their commits can share a timestamp.
func (t *Tracker) RaiseClock(decisions []*enginepb.Decision) {
	for _, decision := range decisions {
		t.shared.Root.Clock = max(t.shared.Root.Clock, decision.IntentClock)
	}
}

// TryUseIntents reports whether decision names a live intent in each group that needs one for a commit of effects. It then charges
// the credits to their streams. A stream that has no room for them is reset.
func (t *Tracker) TryUseIntents(decision *enginepb.Decision, reservations Reservations, effects []progress.Effect) bool {
	s, groups := t.shared, decision.IntentGroups
	if len(decision.IntentIds) != len(groups) || len(decision.IntentSequences) != len(groups) {
		return false
	}
	t.addresses = AppendAddresses(t.addresses[:0], s.ShardMap, s.Group, reservations, effects)
	for _, address := range t.addresses {
		if !slices.Contains(groups, uint32(s.GetOwner(address))) {
			return false
		}
	}
	t.credits = append(t.credits[:0], make([]int64, len(groups))...)
	for i := range effects {
		if e := &effects[i]; e.Kind == progress.EffectAdd && e.Delta > 0 && s.GetOwner(e.Address) != s.Group {
			t.credits[slices.Index(groups, uint32(s.GetOwner(e.Address)))] += e.Delta
		}
	}
	for index, group := range groups {
		if int(group) >= s.GroupCount || decision.IntentIds[index] < s.Root.Streams[group].IntentFloor {
			return false
		}
		if s.Root.Streams[group].IntentCredit+t.credits[index] > maxStreamCredit {
			t.ResetStream(int(group))
			return false
		}
	}
	for index, group := range groups {
		stream := s.Root.Streams[group]
		stream.IntentCredit += t.credits[index]
		stream.IntentSequence = max(stream.IntentSequence, decision.IntentSequences[index])
	}
	return true
}

// ApplyFloor applies an element of Entry.intent_floors.
func (t *Tracker) ApplyFloor(floor *enginepb.IntentFloor) {
	t.raiseFloor(int(floor.Group), floor.Floor)
}

func (t *Tracker) raiseFloor(group int, floor uint64) {
	s := t.shared
	if s.Root.UsesIntents && group != s.Group && t.isMember(group) && t.isMember(s.Group) && floor > s.Root.Streams[group].IntentFloor {
		s.Root.Streams[group].IntentFloor = floor
		message := t.exchange.NewMessage(exchange.KindIntentFloor, 0)
		message.IntentFloor = floor
		t.exchange.SendMessage(group, message)
	}
}

// ResetStream ends all intents of this group in group.
func (t *Tracker) ResetStream(group int) {
	stream := t.shared.Root.Streams[group]
	t.raiseFloor(group, stream.IntentFloor+IDWindow)
	stream.IntentCredit = 0
}

// ResetAllStreams ends all intents of this group.
func (t *Tracker) ResetAllStreams() {
	for group := range t.shared.Root.Streams {
		t.ResetStream(group)
	}
}

// BeginTerm applies Entry.resets_intents. No intent precedes the first call, and the start of a drain has ended them all.
func (t *Tracker) BeginTerm() {
	if !t.shared.IsQuiesced() {
		t.ResetAllStreams()
	}
	t.shared.Root.UsesIntents = true
}

// CheckInvariants takes the numbers of the transactions with Ending.awaits_intents.
func (t *Tracker) CheckInvariants(c *core.Checker, awaitingNumbers []uint64) {
	var expected tables.Set[uint64]
	for _, number := range awaitingNumbers {
		expected.Insert(number)
	}
	c.RequireEqual("intents.awaiting", &t.awaiting, &expected)
	c.Require(len(awaitingNumbers) == 0 || t.MayRequest(), "the transactions %v have sent no PREPARE before a drain", awaitingNumbers)
}
