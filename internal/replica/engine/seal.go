package engine

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// An upgrade to the next format drains every group and then seals it. While a group drains, its log time stands still and
// its steps are void, so the work in progress is finite. Draining changes no outcome, and a group can serve again until
// group 0 has committed the upgrade.

// The phases of an upgrade.
const (
	PhaseServing   = enginepb.UpgradePhase_UPGRADE_PHASE_SERVING
	PhaseDraining  = enginepb.UpgradePhase_UPGRADE_PHASE_DRAINING
	PhaseSealed    = enginepb.UpgradePhase_UPGRADE_PHASE_SEALED
	PhaseCommitted = enginepb.UpgradePhase_UPGRADE_PHASE_COMMITTED
)

const (
	// settlingBudget is the timer budget and the wake budget of an entry of SealCut.
	settlingBudget = 1 << 16
	// maxSettlingRounds exceeds what the largest state needs at one work budget per round.
	maxSettlingRounds = 1 << 17
)

// GetUpgrade returns nil unless the log has a PhaseChange. The caller must not modify it.
func (s *State) GetUpgrade() *enginepb.UpgradeState { return s.root.Upgrade }

func (s *State) getUpgradePhase() enginepb.UpgradePhase { return s.root.Upgrade.GetChange().GetPhase() }

// IsQuiesced reports whether an upgrade has stopped the steps and the log time.
func (s *State) IsQuiesced() bool { return s.getUpgradePhase() != PhaseServing }

// IsSealed reports whether entries must be passed to ApplyPhaseChange instead of Apply.
func (s *State) IsSealed() bool { return s.getUpgradePhase() >= PhaseSealed }

// ApplyPhaseChange ignores the other commands of entry. It reports false if the change is absent or void.
func (s *State) ApplyPhaseChange(entry *enginepb.Entry) (isApplied bool) {
	change := entry.PhaseChange
	if change == nil || !s.canEnterPhase(change) {
		return false
	}
	s.root.Upgrade = &enginepb.UpgradeState{Change: proto.CloneOf(change), ExpiryTime: entry.Time + change.Timeout}
	return true
}

func (s *State) canEnterPhase(change *enginepb.PhaseChange) bool {
	phase, attempt := s.getUpgradePhase(), s.root.Upgrade.GetChange().GetAttempt()
	switch {
	case phase == PhaseCommitted || change.Attempt < attempt:
		return false
	case change.Attempt > attempt:
		return change.Phase == PhaseDraining
	case change.Phase == PhaseSealed:
		return phase == PhaseDraining && s.DescribeUnsettledWork() == ""
	case change.Phase == PhaseCommitted:
		return phase == PhaseSealed && s.group == 0
	default:
		return change.Phase == PhaseServing || change.Phase == PhaseDraining && phase == PhaseDraining
	}
}

// advanceTime first ends a drain whose timeout has passed.
func (s *State) advanceTime(entry *enginepb.Entry) {
	if s.getUpgradePhase() == PhaseDraining && entry.Time >= s.root.Upgrade.ExpiryTime {
		s.root.Upgrade = &enginepb.UpgradeState{Change: &enginepb.PhaseChange{Attempt: s.root.Upgrade.Change.Attempt}}
	}
	if s.IsQuiesced() {
		s.timerMargin = 0
		return
	}
	s.root.Time = max(s.root.Time, entry.Time)
	s.advanceMonotonicTime(entry)
}

// advanceUpgrade follows the other commands and the timers of entry.
func (s *State) advanceUpgrade(entry *enginepb.Entry) {
	if s.ApplyPhaseChange(entry) && s.getUpgradePhase() == PhaseDraining {
		for _, timer := range s.listSweepTimers() {
			s.fireTimer(timer)
		}
	}
}

// listSweepTimers returns the only timers that continue unfinished work, and that the stopped log time does not reach.
func (s *State) listSweepTimers() (timers []memory.Item) {
	last := newTimer(s.root.Time+sweepInterval.Microseconds(), timerSweep, 0, 0)
	timer, exists := s.timers.Seek(newTimer(0, timerSweep, 0, 0))
	for ; exists && timer.Key <= last.Key; timer, exists = s.timers.Seek(getSuccessor(timer)) {
		if getKind(timer) == timerSweep {
			timers = append(timers, timer)
		}
	}
	return timers
}

// DescribeUnsettledWork returns "" if the state can be exported once no chunk is in flight.
func (s *State) DescribeUnsettledWork() string {
	switch {
	case s.HasDueTimer(s.root.Time) || s.GetMonotonicTimerDelay() <= 0 || len(s.listSweepTimers()) > 0:
		return "due timers"
	case s.HasWakeUps() || s.answers.messages.GetCount() > 0:
		return "undelivered messages"
	case len(s.ListStartChecks()) > 0:
		return "unchecked starts of child transactions"
	case s.fences.GetCount()+s.prepares.GetCount()+s.blockedWaiters.GetCount()+s.undecidedWaiters.GetCount() > 0:
		return "prepared transactions"
	}
	numbers, _ := s.ListLeaderWork()
	var storage Transaction
	if slices.ContainsFunc(numbers, func(number uint64) bool { return s.transactions.peekRecord(number, &storage).NeedsDecision() }) {
		return "transactions without a verdict"
	}
	return ""
}

// SealCut drains and seals the states of a backup, which are indexed by group. No worker can decide a finished transaction,
// so each becomes runnable again. handleResult follows each entry. The sealed states depend only on the backup.
func SealCut(states []*State, handleResult func(group int, result *Result) error) error {
	change := &enginepb.PhaseChange{Phase: PhaseDraining, Attempt: math.MaxUint64, Timeout: 1}
	revertedNumbers := make([][]uint64, len(states))
	for group, s := range states {
		s.flushRecords()
		scanSorted(&s.transactions, func(t *Transaction) {
			if t.Phase == phaseFinished {
				revertedNumbers[group] = append(revertedNumbers[group], t.Number)
			}
		})
		holdFinished := func(t *Transaction) { s.holdTransaction(t, nil, "") }
		if err := handleResult(group, s.modifyOutsideLog(revertedNumbers[group], holdFinished)); err != nil {
			return err
		}
	}
	for round := 0; round == 0 || !areSettled(states); round++ {
		if round == maxSettlingRounds {
			return fmt.Errorf("the groups have not settled after %d rounds", round)
		}
		for group, s := range states {
			if err := handleResult(group, s.Apply(s.newSettlingEntry(states, change))); err != nil {
				return err
			}
		}
	}
	for group, s := range states {
		if err := handleResult(group, s.modifyOutsideLog(revertedNumbers[group], s.resumeHeldTransaction)); err != nil {
			return err
		}
		s.ApplyPhaseChange(&enginepb.Entry{PhaseChange: &enginepb.PhaseChange{Phase: PhaseSealed, Attempt: change.Attempt}})
	}
	return nil
}

// modifyOutsideLog calls modify, as in one entry, for those of the transactions that are open and not aborted.
func (s *State) modifyOutsideLog(numbers []uint64, modify func(*Transaction)) *Result {
	s.beginEntry()
	s.resetScans()
	applyEach(s, numbers, func(number uint64) {
		if t := s.transactions.modifyRecord(number); t != nil && t.Phase != phaseAborting {
			modify(t)
		}
	})
	s.endEntry()
	return &s.result
}

// newSettlingEntry returns an entry with all chunks and acknowledgments that are in flight to this group.
func (s *State) newSettlingEntry(states []*State, change *enginepb.PhaseChange) *enginepb.Entry {
	entry := &enginepb.Entry{PhaseChange: change, TimerBudget: settlingBudget, WakeBudget: settlingBudget}
	for source, sender := range states {
		stream := sender.GetStream(s.group)
		entry.Acknowledgments = append(entry.Acknowledgments, &enginepb.Acknowledgment{Group: uint32(source), Sequence: stream.LastReceived})
		for sequence := s.GetStream(source).LastReceived + 1; sequence <= stream.LastSent; sequence++ {
			content := slices.Clone(sender.GetChunk(s.group, sequence))
			entry.Chunks = append(entry.Chunks, &enginepb.Chunk{Group: uint32(source), Sequence: sequence, Content: content})
		}
	}
	return entry
}

func areSettled(states []*State) bool {
	for group, s := range states {
		for source, sender := range states {
			if sender.GetStream(group).LastSent != s.GetStream(source).LastReceived {
				return false
			}
		}
		if s.DescribeUnsettledWork() != "" {
			return false
		}
	}
	return true
}
