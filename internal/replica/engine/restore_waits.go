package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A restore delays the holder of a lock and the sender of a message, because it holds their sleeps and requests. A wait
// for a lock or a message therefore has a ResumedTimeout, which counts from the resumption of the timers.
//
// The owner of the key cannot know that time in advance, so its hold has no timeout time, and recordTimedAnswer decides
// whether an answer is too late. The timer keeps its key until it fires, so that the resumption takes constant work.
//
// Once its timers run, the home group sends the timeout time of each wait for a lock to the owner. The owner can then end
// the wait while the home group is unreachable, instead of granting a lock that nobody releases.

// maxResumedMessageTimeout limits the ResumedTimeout of a wait for a message that began before the backup. Most senders are
// clients, and a timeout of days must not be postponed by the age of the backup.
const maxResumedMessageTimeout = time.Minute

// suspendsWaits is false below format version 4, because a restore that sets ChecksKeys also raises the version.
func (s *State) suspendsWaits() bool {
	return s.root.Restoration.GetHoldsTimers() && s.root.Restoration.ChecksKeys
}

// isTimeoutSuspended excludes a timeoutTime that had passed at the backup, or that handleExpire had set then.
func (s *State) isTimeoutSuspended(timeoutTime int64) bool {
	return s.suspendsWaits() && timeoutTime > s.root.Restoration.BackupTime+1
}

// suspendRestoredWaits sets the ResumedTimeout of the waits in a backup, and clears the timeout times of its holds.
func (s *State) suspendRestoredWaits() {
	s.flushRecords() // scanRecords visits only cells.
	var transactions []reference
	s.transactions.scanRecords(func(t *Transaction) { transactions = append(transactions, newReference(s.group, t.Number)) })
	s.participations.scanRecords(func(p *remoteParticipation) { transactions = append(transactions, p.Number) })
	slices.Sort(transactions)
	for _, transaction := range transactions {
		p := s.modifyParticipation(transaction)
		for _, h := range p.holds {
			if s.isTimeoutSuspended(h.timeoutTime) {
				s.updateLockWaitTimer(p, h, (*memory.Set).Delete)
				h.timeoutTime = 0
			}
		}
		if t := p.transaction; t != nil {
			s.setResumedTimeouts(t)
			t.markRestoredFetches()
		}
		s.releaseRecords()
		s.transactions.reuseRecords()
	}
	s.flushRecords()
}

func (s *State) setResumedTimeouts(t *Transaction) {
	backupTime := s.root.Restoration.BackupTime
	for _, pending := range t.Pending {
		if len(pending.Groups) > 0 && len(pending.UnconfirmedGroups) == 0 {
			pending.ResumedTimeout = cmp.Or(pending.ResumedTimeout, max(0, pending.TimeoutTime-backupTime))
			s.updateResumedLockWaitTimer(t, pending, (*memory.Set).Insert)
		}
	}
	for _, stopped := range t.StoppedTimers {
		stopped.ResumedTimeout = cmp.Or(stopped.ResumedTimeout, max(0, stopped.TimeoutTime-backupTime))
	}
}

// getResumedTimeoutTime returns the time before which pending must not time out, or zero. It returns math.MaxInt64 if
// that time is not yet known.
func (s *State) getResumedTimeoutTime(t *Transaction, pending *enginepb.PendingOperation) int64 {
	restoration, timeout := s.root.Restoration, pending.ResumedTimeout
	switch {
	case timeout == 0 || len(pending.Groups) == 0: // A sleep has no groups.
		return 0
	case restoration.HoldsTimers:
		return math.MaxInt64
	case pending.Kind == operationSelect && pending.TimeoutTime-timeout <= restoration.BackupTime:
		hadHoldPolicy := len(restoration.EndpointPolicies) > 0 || restoration.HasHeldUncertainKeys
		if !hadHoldPolicy || !s.mayHaveHeldRequests() {
			return 0
		}
		timeout = min(timeout, maxResumedMessageTimeout.Microseconds())
	}
	// The program needs time to handle the timeout before its deadline.
	return restoration.ResumptionTime + min(timeout, (t.getDeadline()-restoration.ResumptionTime)/2)
}

// getTimeoutTime returns the time with which an answer to pending is compared, or zero if none is too late.
func (s *State) getTimeoutTime(t *Transaction, pending *enginepb.PendingOperation) int64 {
	if pending == nil {
		return 0
	}
	if timeoutTime := max(pending.TimeoutTime, s.getResumedTimeoutTime(t, pending)); timeoutTime != math.MaxInt64 {
		return timeoutTime
	}
	return 0
}

// postponeTimeout is called when the timer of pending has fired. It reports whether it has started another.
func (s *State) postponeTimeout(t *Transaction, pending *enginepb.PendingOperation) bool {
	remainingTime := min(s.getResumedTimeoutTime(t, pending)-s.root.Time, pending.ResumedTimeout)
	if remainingTime > 0 {
		s.startOperationTimer(t, pending, &operation{timeout: remainingTime})
		return true
	}
	pending.TimeoutTime, pending.ResumedTimeout = s.getTimeoutTime(t, pending), 0
	return false
}

// updateResumedLockWaitTimer inserts or deletes the timerResumedLockWait of pending while the timers are held. It is due
// at their resumption.
func (s *State) updateResumedLockWaitTimer(t *Transaction, pending *enginepb.PendingOperation, update func(*memory.Set, memory.Item)) {
	if s.suspendsWaits() && pending.Kind == operationLock && pending.ResumedTimeout != 0 &&
		len(pending.Groups) > 0 && int(pending.Groups[0]) != s.group {
		update(&s.timers, newTimer(s.root.Restoration.BackupTime+1, timerResumedLockWait, pending.Id, t.Number))
	}
}

// sendLockTimeout is called when a timerResumedLockWait has fired. That of an earlier restore can fire while the timers
// are held.
func (s *State) sendLockTimeout(number uint64, operationID uint32) {
	t := s.transactions.findRecord(number)
	if t == nil || s.suspendsWaits() {
		return
	}
	pending := t.FindPending(operationID)
	if pending.GetKind() != operationLock {
		return
	}
	owner := int(pending.Groups[0])
	message := s.newGroupMessage(kindLockTimeout, number)
	message.operationID, message.restoreNumber = operationID, s.getRestoreNumber()
	// postponeTimeout adds timerMargin too.
	message.timestamp = max(pending.TimeoutTime, s.getResumedTimeoutTime(t, pending)+s.timerMargin) + s.getClockSkewMargin(owner)
	s.sendMessage(owner, message)
}

// setLockTimeout gives a suspended lock waiter the timeout time of message, unless message precedes the latest restore.
// While this group's timers are held, that time has no effect.
func (s *State) setLockTimeout(transaction reference, operationID uint32, message *groupMessage) {
	if !s.root.Restoration.GetChecksKeys() || message.restoreNumber != s.getRestoreNumber() || message.timestamp == 0 {
		return
	}
	p := s.modifyParticipation(transaction)
	if h := p.findHold(operationID); h != nil && h.kind == operationLock && h.position != 0 && h.timeoutTime == 0 {
		h.timeoutTime, h.blockingTimestamp = message.timestamp, h.blockingTimestamp&^(waiterIsRestarted|waiterDependsOnSkew)
		s.updateLockWaitTimer(p, h, (*memory.Set).Insert)
	}
}
