package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// This file serves the leader's decision on when a cancellation enters the log.

// requestBarrier applies an element of Entry.barrier_groups.
func (s *State) requestBarrier(group uint32) {
	if !s.HasVersion4() || int(group) == s.group || int(group) >= s.groupCount {
		return
	}
	if stream := s.root.Streams[group]; stream.PendingBarrierTime == 0 {
		stream.PendingBarrierTime = s.root.Time
		s.sendOperationMessage(int(group), kindExpire, barrierTransaction, 0)
	}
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

// HasReceivedMessage reports whether a message or a publication has answered an operation of t.
func (t *Transaction) HasReceivedMessage() bool {
	var choice programpb.Choice
	for reader := wire.NewReader(t.Record); reader.Next(); {
		choice = programpb.Choice{}
		decodeMessage(reader.Bytes, &choice)
		if choice.Kind == operationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
			return true
		}
	}
	return false
}

// GetAbortTime returns when t has aborted, or zero.
func (t *Transaction) GetAbortTime() int64 {
	if t.Phase != phaseAborting {
		return 0
	}
	return t.Ending.ReleaseTimeoutTime - releaseTimeout.Microseconds()
}
