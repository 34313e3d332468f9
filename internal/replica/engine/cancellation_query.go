package engine

import (
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// This file serves the leader's decision on when a cancellation enters the log.

// requestBarrier applies an element of Entry.barrier_groups.
func (s *State) requestBarrier(group uint32) {
	if int(group) == s.group || int(group) >= s.groupCount {
		return
	}
	if s.root.Streams[group].PendingBarrierTime == 0 {
		s.sendBarrier(int(group))
	}
}

// AwaitsInternalAnswer reports whether t waits for an answer that needs no further message, lock release or reply.
// A read or a reservation waits only for the outcomes of transactions whose programs have ended.
// Beside a contended lock of this group, only deferred answers and the reads and reservations of other groups count:
// while the cancellation of t waits, that of the holder could grant the lock.
func (s *State) AwaitsInternalAnswer(t *Transaction) bool {
	awaitsLocalLock := slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		return pending.Kind == operationLock && slices.Contains(pending.Groups, uint32(s.group))
	})
	isRemote := func(group uint32) bool { return int(group) != s.group }
	return s.answers.hasTransaction(newReference(s.group, t.Number)) ||
		slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
			isReadOrReservation := pending.Kind == operationRead || pending.Kind == operationReserve
			if awaitsLocalLock {
				return isReadOrReservation && slices.ContainsFunc(pending.Groups, isRemote)
			}
			return isReadOrReservation || s.isSelectExpired(t, pending)
		})
}

// isSelectExpired reports whether pending is a SELECT whose timer is due, or has fired and awaits its confirmation.
func (s *State) isSelectExpired(t *Transaction, pending *enginepb.PendingOperation) bool {
	if pending.Kind != operationSelect || pending.TimeoutTime == 0 || s.root.Restoration.GetHoldsTimers() {
		return false
	}
	// After(0) has a timeout of 1 µs.
	scan := OverdueScan{time: s.root.Time + 1, monotonicTime: s.root.MonotonicTime + 1}
	return len(pending.UnconfirmedGroups) > 0 ||
		s.isOverdue(&scan, newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
}

// ListMessageOwners returns the other groups that own a channel or topic key on which t waits.
func (s *State) ListMessageOwners(t *Transaction) (owners []uint32) {
	for _, pending := range t.Pending {
		if pending.Kind == operationSelect {
			owners = append(owners, s.listKeyOwners(t, pending)...)
		}
	}
	slices.Sort(owners)
	return slices.DeleteFunc(slices.Compact(owners), func(owner uint32) bool { return int(owner) == s.group })
}

// ListAwaitedLockOwners returns the other groups whose lock a message may have led t to request. The grant of a free
// lock precedes the answer to a barrier. The result is empty if t also waits for a lock of this group, which is
// contended, or for a fetch that is not suspendable, and while a restore holds the timers: cancelAtContendedLock covers
// none of these cases.
func (s *State) ListAwaitedLockOwners(t *Transaction) (owners []uint32) {
	for _, pending := range t.Pending {
		if pending.Kind == operationLock {
			owners = append(owners, pending.Groups...)
		} else if IsFetch(pending) && !s.isSuspendable(pending) {
			return nil
		}
	}
	if len(owners) == 0 || slices.Contains(owners, uint32(s.group)) || s.root.Restoration.GetHoldsTimers() ||
		GetMessagePhase(t.Record) == NoMessage {
		return nil
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// FindAwaitedFence returns the sequence of the first fence on a key for which t waits in this group, or zero.
// Every later fence has a sequence above lastSequence.
func (s *State) FindAwaitedFence(t *Transaction) (fenceSequence, lastSequence uint64) {
	fenceSequence = math.MaxUint64
	for _, h := range t.local.holds {
		if h.kind == operationSelect && h.position != 0 {
			for c := range h.visitCases {
				fenceSequence = min(fenceSequence, getFirstRank(&s.fences, s.hashAddress(c.address)))
			}
		}
	}
	if fenceSequence == math.MaxUint64 {
		fenceSequence = 0
	}
	return fenceSequence, s.root.Sequence
}

// MessagePhase describes what follows the last message or publication in a record. Later constants are closer to it.
type MessagePhase uint8

const (
	// NoMessage means that the record has none.
	NoMessage MessagePhase = iota
	// AfterFirstReply means that a fetch has been answered since.
	AfterFirstReply
	// BeforeFirstReply means that no fetch has been answered since.
	BeforeFirstReply
)

// GetMessagePhase returns the MessagePhase at the end of record. It ignores sleeps and timeouts, which may belong to
// another branch than the message.
func GetMessagePhase(record []byte) (phase MessagePhase) {
	var choice programpb.Choice
	for reader := wire.NewReader(record); reader.Next(); {
		choice = programpb.Choice{}
		switch {
		case choice.UnmarshalVTUnsafe(reader.Bytes) != nil:
			return NoMessage // A damaged record exempts no request.
		case isMessageChoice(&choice):
			phase = BeforeFirstReply
		case choice.Kind == programpb.OperationKind_OPERATION_KIND_FETCH:
			phase = min(phase, AfterFirstReply)
		}
	}
	return phase
}

func isMessageChoice(choice *programpb.Choice) bool {
	return choice.Kind == operationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
}

// GetAbortTime returns when t has aborted, or zero.
func (t *Transaction) GetAbortTime() int64 {
	if t.Phase != phaseAborting {
		return 0
	}
	return t.Ending.ReleaseTimeoutTime - releaseTimeout.Microseconds()
}
