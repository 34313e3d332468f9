package engine

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// An upgrade to the next format drains every group and then seals it. While a group drains, its log time stands still and
// its steps are void, so the work in progress is finite. Draining changes no outcome, and a group can serve again until
// group 0 has committed the upgrade.

const (
	// settlingAllowance is each allowance of an entry of SealCut.
	settlingAllowance = 1 << 16
	// maxSettlingRounds exceeds what the largest state needs at one work budget per round.
	maxSettlingRounds = 1 << 17
)

// GetUpgrade returns nil unless the log has a PhaseChange. The caller must not modify it.
func (s *State) GetUpgrade() *enginepb.UpgradeState { return s.shared.Root.Upgrade }

// IsSealed reports whether entries must be passed to ApplyPhaseChange instead of Apply.
func (s *State) IsSealed() bool { return s.shared.GetUpgradePhase() >= core.PhaseSealed }

// ApplyPhaseChange ignores the other commands of entry. It reports false if the change is absent or void.
func (s *State) ApplyPhaseChange(entry *enginepb.Entry) (isApplied bool) {
	change := entry.PhaseChange
	if change == nil || !s.canEnterPhase(change) {
		return false
	}
	s.shared.Root.Upgrade = &enginepb.UpgradeState{Change: proto.CloneOf(change), ExpiryTime: entry.Time + change.Timeout}
	return true
}

func (s *State) canEnterPhase(change *enginepb.PhaseChange) bool {
	phase, attempt := s.shared.GetUpgradePhase(), s.shared.Root.Upgrade.GetChange().GetAttempt()
	switch {
	case phase == core.PhaseCommitted || change.Attempt < attempt:
		return false
	case change.Attempt > attempt:
		return change.Phase == core.PhaseDraining
	case change.Phase == core.PhaseSealed:
		return phase == core.PhaseDraining && s.DescribeUnsettledWork() == ""
	case change.Phase == core.PhaseCommitted:
		return phase == core.PhaseSealed && s.shared.Group == 0
	default:
		return change.Phase == core.PhaseServing || change.Phase == core.PhaseDraining && phase == core.PhaseDraining
	}
}

// advanceUpgrade follows the other commands and the timers of entry.
func (s *State) advanceUpgrade(entry *enginepb.Entry) {
	if wasServing := !s.IsQuiesced(); s.ApplyPhaseChange(entry) && s.shared.GetUpgradePhase() == core.PhaseDraining {
		if wasServing {
			s.home.PrepareAwaitingTransactions()
			s.intentTracker.ResetAllStreams()
		}
		for _, timer := range s.listSweepTimers() {
			s.timers.Fire(timer)
		}
	}
}

// listSweepTimers returns the only timers that continue unfinished work, and that the stopped log time does not reach.
func (s *State) listSweepTimers() []timers.Timer {
	return s.timers.ListTimers(timers.Sweep, s.shared.Root.Time+channel.SweepInterval.Microseconds())
}

// DescribeUnsettledWork returns "" if the state can be exported once no chunk is in flight.
func (s *State) DescribeUnsettledWork() string {
	switch {
	case s.HasDueTimer(s.shared.Root.Time) || s.timers.GetMonotonicTimerDelay() <= 0 || len(s.listSweepTimers()) > 0:
		return "due timers"
	case s.shared.GetMove() != nil || s.GetHandover().GetPrecopy() != nil:
		return "a move of shards"
	case s.HasBacklog() || s.holds.GetDeferredAnswerCount() > 0:
		return "undelivered messages"
	case len(s.children.ListStartChecks()) > 0:
		return "unchecked starts of child transactions"
	case s.channel.HasFences() || s.participant.HasPrepares() || s.counter.HasWaiters():
		return "prepared transactions"
	case s.intents.GetCount() > 0:
		return "intents of other groups"
	case s.GetFirstUnarchivedAbortNumber() != math.MaxInt64:
		return "aborts that the archive lacks"
	case s.home.AwaitsDecisions():
		return "transactions without a verdict"
	}
	return ""
}

// SealCut drains and seals the states of a backup, which are indexed by group. No worker can decide a finished transaction,
// so each becomes runnable again. handleResult follows each entry. The sealed states depend only on the backup.
func SealCut(states []*State, handleResult func(group int, result *Result) error) error {
	change := &enginepb.PhaseChange{Phase: core.PhaseDraining, Attempt: math.MaxUint64, Timeout: 1}
	revertedNumbers := make([][]uint64, len(states))
	for group, s := range iterateStates(states) {
		revertedNumbers[group] = s.home.ListFinishedTransactions()
		if err := handleResult(group, s.modifyOutsideLog(revertedNumbers[group], s.home.RevertFinishedTransaction)); err != nil {
			return err
		}
	}
	for round := 0; round == 0 || !areSettled(states); round++ {
		if round == maxSettlingRounds {
			return fmt.Errorf("the groups have not settled after %d rounds", round)
		}
		for group, s := range iterateStates(states) {
			if err := handleResult(group, s.Apply(s.newSettlingEntry(states, change))); err != nil {
				return err
			}
		}
	}
	for group, s := range iterateStates(states) {
		if err := handleResult(group, s.modifyOutsideLog(revertedNumbers[group], s.home.ResumeRevertedTransaction)); err != nil {
			return err
		}
		s.ApplyPhaseChange(&enginepb.Entry{PhaseChange: &enginepb.PhaseChange{Phase: core.PhaseSealed, Attempt: change.Attempt}})
	}
	return nil
}

// iterateStates skips the removed groups, whose states are nil.
func iterateStates(states []*State) iter.Seq2[int, *State] {
	return func(yield func(int, *State) bool) {
		for group, s := range states {
			if s != nil && !yield(group, s) {
				return
			}
		}
	}
}

// modifyOutsideLog calls modify for each transaction number, as in one entry.
func (s *State) modifyOutsideLog(numbers []uint64, modify func(number uint64)) *Result {
	s.beginEntry()
	applyEach(s, numbers, modify)
	s.endEntry()
	return &s.result
}

// newSettlingEntry returns an entry with all chunks and acknowledgments that are in flight to this group.
func (s *State) newSettlingEntry(states []*State, change *enginepb.PhaseChange) *enginepb.Entry {
	entry := &enginepb.Entry{PhaseChange: change, ControlAllowance: settlingAllowance, BacklogAllowance: settlingAllowance, ArchivedAbortCount: math.MaxInt64}
	for source, sender := range iterateStates(states) {
		if source >= s.shared.GroupCount {
			continue // This group has yet to learn of the sender.
		}
		stream := sender.exchange.GetStream(s.shared.Group)
		entry.Acknowledgments = append(entry.Acknowledgments, &enginepb.Acknowledgment{Group: uint32(source), Sequence: stream.LastReceived})
		for sequence := s.exchange.GetStream(source).LastReceived + 1; sequence <= stream.LastSent; sequence++ {
			content := slices.Clone(sender.exchange.GetChunk(s.shared.Group, sequence))
			entry.Chunks = append(entry.Chunks, &enginepb.Chunk{Group: uint32(source), Sequence: sequence, Content: content})
		}
	}
	return entry
}

func areSettled(states []*State) bool {
	for group, s := range iterateStates(states) {
		for source, sender := range iterateStates(states) {
			if sender.exchange.GetStream(group).LastSent != s.exchange.GetStream(source).LastReceived {
				return false
			}
		}
		if s.DescribeUnsettledWork() != "" {
			return false
		}
	}
	return true
}

// expireDrain ends a drain whose timeout has passed at the time of entry.
func (s *State) expireDrain(entry *enginepb.Entry) {
	if root := s.shared.Root; s.shared.GetUpgradePhase() == PhaseDraining && entry.Time >= root.Upgrade.ExpiryTime {
		root.Upgrade = &enginepb.UpgradeState{Change: &enginepb.PhaseChange{Attempt: root.Upgrade.Change.Attempt}}
	}
}
