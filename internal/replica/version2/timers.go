package version2

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// timerKind tells what the subject of a timer is. The values are part of the snapshot format.
type timerKind uint64

const (
	timerDeadline     timerKind = 0 // A transaction's deadline.
	timerOperation    timerKind = 1 // The timeout of a transaction's pending operation.
	timerRelease      timerKind = 2 // An aborted transaction's wait for its participants.
	timerMessage      timerKind = 3 // A listed message's expiry.
	timerSubscription timerKind = 4 // The end of an idle subscription, by generation.
)

func newTimer(dueTime int64, kind timerKind, operationID uint32, subject uint64) memory.Item {
	return memory.Item{Key: uint64(dueTime), Rank: uint64(kind)<<32 | uint64(operationID), Value: subject}
}

// getDuration returns microseconds, or fallback in microseconds if it is not positive.
func getDuration(microseconds int64, fallback time.Duration) int64 {
	if microseconds > 0 {
		return microseconds
	}
	return fallback.Microseconds()
}

// hasDueTimer reports whether the first ordinary timer is due.
func (s *State) hasDueTimer() bool {
	timer, exists := s.timers.Seek(memory.Item{})
	return exists && int64(timer.Key) <= s.getExpiryTime()
}

func (s *State) fireTimers(budget int) {
	for ; budget > 0 && s.hasDueMonotonicTimer(); budget-- {
		s.fireMonotonicTimer()
	}
	for ; budget > 0 && s.hasDueTimer(); budget-- {
		timer, _ := s.timers.Seek(memory.Item{})
		s.deleteTimer(timer)
		s.fireTimer(timer)
	}
}

func (s *State) fireTimer(timer memory.Item) {
	switch subject := timer.Value; timerKind(timer.Rank >> 32) {
	case timerDeadline:
		s.findUndecided(subject)
	case timerOperation:
		s.handleAnswer(noGroup, subject, &programpb.Choice{
			Operation: uint32(timer.Rank), Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT,
		})
	case timerRelease:
		s.reportAbort(s.transactions.findRecord(subject))
	case timerMessage:
		s.settleMessage(s.messages.findRecord(subject))
	case timerSubscription:
		s.endIdleSubscription(subject)
	}
	s.drainLocalQueue()
}
