package engine

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// An upgrade drains every group and then seals it. While a group drains or is held, its log time stands still and its
// steps are void, so the work in progress is finite. Draining changes no outcome, and a group can serve again at any time.
//
// A held group also defers its outcomes. If it drains, it reverts its undecided transactions instead, and never serves
// again under this format.

// The phases of an upgrade.
const (
	PhaseServing   = enginepb.UpgradePhase_UPGRADE_PHASE_SERVING
	PhaseDraining  = enginepb.UpgradePhase_UPGRADE_PHASE_DRAINING
	PhaseSealed    = enginepb.UpgradePhase_UPGRADE_PHASE_SEALED
	PhaseCommitted = enginepb.UpgradePhase_UPGRADE_PHASE_COMMITTED
)

const (
	kindUnprepare   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNPREPARE
	kindWaitTimeout = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_WAIT_TIMEOUT
	kindWaitDropped = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_WAIT_DROPPED
)

// GetUpgrade returns nil unless the log has an upgrade command. The caller must not modify it.
func (s *State) GetUpgrade() *enginepb.UpgradeState { return s.root.Upgrade }

func (s *State) getUpgradePhase() enginepb.UpgradePhase { return s.root.Upgrade.GetChange().GetPhase() }

// IsQuiesced reports whether an upgrade has stopped the steps and the log time.
func (s *State) IsQuiesced() bool {
	return s.root.Upgrade.GetIsHeld() || s.getUpgradePhase() != PhaseServing
}

// IsSealed reports whether entries must be passed to ApplyPhaseChange instead of Apply.
func (s *State) IsSealed() bool { return s.getUpgradePhase() >= PhaseSealed }

func (s *State) modifyUpgrade() *enginepb.UpgradeState {
	if s.root.Upgrade == nil {
		s.root.Upgrade = &enginepb.UpgradeState{}
	}
	return s.root.Upgrade
}

// ApplyPhaseChange ignores the other commands of entry. It reports false if the change is absent or void.
func (s *State) ApplyPhaseChange(entry *enginepb.Entry) (isApplied bool) {
	if entry.PhaseChange == nil || !s.canEnterPhase(entry.PhaseChange) {
		return false
	}
	upgrade := s.modifyUpgrade()
	if entry.PhaseChange.Phase == PhaseCommitted {
		// A replica may still have to export with the arguments of the seal.
		upgrade.Change = proto.CloneOf(upgrade.Change)
		upgrade.Change.Phase, upgrade.Change.ConvertedHashes = PhaseCommitted, slices.Clone(entry.PhaseChange.ConvertedHashes)
		return true
	}
	upgrade.Change, upgrade.ExpiryTime = proto.CloneOf(entry.PhaseChange), entry.Time+entry.PhaseChange.Timeout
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

// expireDrain precedes the commands of entry.
func (s *State) expireDrain(entry *enginepb.Entry) {
	if s.getUpgradePhase() == PhaseDraining && entry.Time >= s.root.Upgrade.ExpiryTime {
		s.root.Upgrade.Change = &enginepb.PhaseChange{Attempt: s.root.Upgrade.Change.Attempt}
	}
}

// advanceUpgrade follows the other commands and the timers of entry.
func (s *State) advanceUpgrade(entry *enginepb.Entry) {
	previous, change := s.root.Upgrade.GetChange(), entry.PhaseChange
	if !s.ApplyPhaseChange(entry) || change.Phase != PhaseDraining {
		return
	}
	isNewAttempt := change.Attempt != previous.GetAttempt()
	if isNewAttempt {
		s.revertUndecided()
	}
	if change.IsClusterDraining && (isNewAttempt || !previous.IsClusterDraining) {
		s.sendWaitTimeouts()
	}
	// A confirmation must follow every earlier grant.
	if !s.hasContinuations() && !s.HasWakeUps() {
		for _, timer := range s.listSettlingTimers() {
			if containsItem(&s.timers, timer) {
				s.fireTimer(timer)
			}
		}
	}
}

// listSettlingTimers returns the timers that continue unfinished work, and that the stopped log time does not reach.
func (s *State) listSettlingTimers() (timers []memory.Item) {
	lastTime := s.root.Time + max(maxTimeoutDeferral, sweepInterval).Microseconds()
	var deferrals []memory.Item
	timer, exists := s.timers.Seek(memory.Item{})
	for ; exists && int64(timer.Key) <= lastTime; timer, exists = s.timers.Seek(getSuccessor(timer)) {
		switch timerKind(timer.Rank >> 32) {
		case timerConfirmation, timerSweep, timerOutcome:
			timers = append(timers, timer)
		case timerDeferral:
			deferrals = append(deferrals, timer)
		}
	}
	if len(timers) == 0 {
		return nil
	}
	return append(deferrals, timers...)
}

// DescribeUnsettledWork returns "" if the state can be exported once no chunk is in flight.
func (s *State) DescribeUnsettledWork() string {
	switch {
	case s.HasDueTimer(math.MaxInt64-1) || len(s.listSettlingTimers()) > 0:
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

// modifyTransactions calls modify for each transaction that matches, in ascending order.
func (s *State) modifyTransactions(matches func(*Transaction) bool, modify func(*Transaction)) {
	s.flushRecords()
	var numbers []uint64
	s.transactions.scanRecords(func(t *Transaction) {
		if matches(t) {
			numbers = append(numbers, t.Number)
		}
	})
	slices.Sort(numbers)
	for _, number := range numbers {
		// An earlier call may have ended the transaction.
		if t := s.transactions.modifyRecord(number); t != nil && matches(t) {
			modify(t)
		}
		s.finishCommand()
	}
}

// sendWaitTimeouts gives each remote wait a hold with its timeout, or ends it. Format version 2 has not sent timeouts, a
// restore has cleared them, and the owner of a lock drops a waiter without an answer.
func (s *State) sendWaitTimeouts() {
	var lastNumber uint64
	if !s.root.Upgrade.HasSentTimeouts {
		lastNumber = max(s.root.LastVersion2Sequence, s.root.Restoration.GetLastSequence())
	}
	s.root.Upgrade.HasSentTimeouts = !s.root.Restoration.GetHoldsTimers()
	isRemote := func(group uint32) bool { return int(group) != s.group }
	s.modifyTransactions(func(t *Transaction) bool {
		return slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
			return pending.TimeoutTime != 0 && (pending.Kind == operationLock || t.Number <= lastNumber) && slices.ContainsFunc(pending.Groups, isRemote)
		})
	}, func(t *Transaction) {
		for _, pending := range t.Pending {
			message := s.newGroupMessage(kindWaitTimeout, t.Number)
			message.operationID, message.timestamp = pending.Id, s.getTimeoutTime(t, pending)
			for _, group := range pending.Groups {
				if isRemote(group) && pending.TimeoutTime != 0 {
					s.sendMessage(int(group), message)
				}
			}
		}
	})
}

// setWaitTimeout handles WAIT_TIMEOUT.
func (s *State) setWaitTimeout(transaction reference, message *groupMessage) {
	p := s.modifyParticipation(transaction)
	if h := p.findHold(message.operationID); h == nil {
		s.reportDroppedWait(transaction, message.operationID)
	} else if h.position != 0 && h.timeoutTime == 0 && message.timestamp != 0 {
		h.timeoutTime = message.timestamp + clockSkewMargin.Microseconds()
		s.updateLockWaitTimer(p, h, (*memory.Set).Insert)
	}
}

func (s *State) reportDroppedWait(transaction reference, operationID uint32) {
	if home, number := splitReference(transaction); s.getUpgradePhase() == PhaseDraining {
		s.sendOperationMessage(home, kindWaitDropped, number, operationID)
	}
}

// handleDroppedWait leaves a SELECT whose timeout is being confirmed to its other owners, which may have an earlier message.
func (s *State) handleDroppedWait(number uint64, operationID uint32) {
	if t, pending := s.expireOrModifyPending(number, operationID); pending != nil && (pending.Kind == operationLock || len(pending.UnconfirmedGroups) == 0) {
		s.recordTimeout(t, pending, "")
	}
}

// newDeferredOutcome returns a timer that fires as soon as the log time runs again.
func (s *State) newDeferredOutcome(t *Transaction) memory.Item {
	return newTimer(s.root.Time+1, timerOutcome, 0, t.Number)
}

// revertUndecided makes each finished transaction of a held group runnable again. Its next step ends as the last one did.
func (s *State) revertUndecided() {
	if !s.root.Upgrade.IsHeld {
		return
	}
	s.modifyTransactions(func(t *Transaction) bool { return t.Phase == phaseFinished }, func(t *Transaction) {
		s.stopWithdrawalTimer(t)
		s.sendOutcome(t, s.newGroupMessage(kindUnprepare, t.Number))
		s.discardEffects(&t.local)
		s.unmarkUndecided(t)
		t.Phase, t.Ending, t.Runnable, t.local.effects = phaseRunning, nil, true, nil
	})
}

// handleUnprepare undoes handlePrepare, and keeps the holds.
func (s *State) handleUnprepare(transaction reference) {
	p := s.participations.modifyRecord(transaction)
	if p == nil || p.prepareTimestamp == 0 {
		return
	}
	s.timers.Delete(newTimer(0, timerPositions, positionsWithdrawal, transaction))
	s.timers.Delete(newTimer(0, timerPositions, positionsRenewal, transaction))
	s.discardEffects(&p.participation)
	s.removePrepare(&p.participation)
	addresses := slices.Collect(p.visitPreparedAddresses)
	for _, address := range addresses {
		s.accounts.getAccount(address).removePrepared(p.prepareTimestamp)
	}
	p.prepareTimestamp, p.effects = 0, nil
	for _, address := range addresses {
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
	}
}
