package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The bounds of CopyParticipation.
const (
	maxCopiedMessagesPerKey = 16
	maxCopiedMessages       = 64
	maxCountedWaiters       = 1000
	// maxExplainedHolds waiting holds get the details of HoldCopy.
	maxExplainedHolds = 16
)

// TransactionReference identifies a transaction in any group.
type TransactionReference struct {
	Home   int
	Number uint64
}

func newTransactionReference(r reference) TransactionReference {
	home, number := splitReference(r)
	return TransactionReference{home, number}
}

// ParticipationCopy is what one transaction holds or waits for in this group.
type ParticipationCopy struct {
	// Time is the time of the last entry.
	Time             int64
	PrepareTimestamp int64
	Holds            []HoldCopy
}

// HoldCopy is a hold with the reasons why it waits.
type HoldCopy struct {
	*enginepb.Hold
	// Granted is the message of a granted SELECT, for the first maxCopiedMessages of them.
	Granted *enginepb.MessageContent
	// Listed holds the oldest messages on the keys of a waiting SELECT.
	Listed        []ListedMessage
	HasMoreListed bool
	// PrecedingWaiterCount is the highest count of any of its map or channel keys.
	PrecedingWaiterCount int
	// LockHoldCount is the number of granted holds on the address of a waiting LOCK.
	LockHoldCount int
	// Prepared is the transaction for which a RESERVE or READ waits.
	Prepared *TransactionReference
}

// ListedMessage is a message on the key of Case.
type ListedMessage struct {
	*enginepb.StoredMessage
	Number uint64
	Case   *programpb.SelectCase
}

// CopyParticipation returns a transaction's holds in this group, which may be none.
func (s *State) CopyParticipation(transaction TransactionReference) ParticipationCopy {
	var stored enginepb.Participation
	s.participations.copyRecord(newReference(transaction.Home, transaction.Number), &stored)
	copied := ParticipationCopy{Time: s.root.Time, PrepareTimestamp: stored.PrepareTimestamp, Holds: make([]HoldCopy, len(stored.Holds))}
	grantedCount, waitingCount, messageBudget := 0, 0, maxCopiedMessages
	for i, hold := range stored.Holds {
		target := &copied.Holds[i]
		target.Hold = hold
		if hold.Message != 0 && !hold.IsRejected && grantedCount < maxCopiedMessages {
			grantedCount++
			var message enginepb.StoredMessage
			s.messages.copyRecord(hold.Message, &message)
			target.Granted = message.Content
		}
		if hold.Position != 0 && waitingCount < maxExplainedHolds {
			waitingCount++
			s.explainWaiter(target, &messageBudget)
		}
	}
	return copied
}

func (s *State) explainWaiter(hold *HoldCopy, messageBudget *int) {
	switch operation := hold.Operation; operation.Kind {
	case operationLock:
		var lock enginepb.LockState
		loadRecord(&s.locks, operation.Address, &lock)
		hold.LockHoldCount, hold.PrecedingWaiterCount = int(lock.HoldCount), s.countPrecedingWaiters(&s.lockWaiters, operation.Address, hold.Position)
	case operationReserve, operationRead:
		if item, exists := s.prepared.SeekKey(s.hashAddress(operation.Address), 0); exists {
			hold.Prepared = new(newTransactionReference(item.Value))
		}
	case operationSelect:
		for _, selectCase := range operation.Cases {
			s.copyListedMessages(hold, selectCase, messageBudget)
			if !isTopic(selectCase.Address) && hold.PrecedingWaiterCount < maxCountedWaiters {
				hold.PrecedingWaiterCount = max(hold.PrecedingWaiterCount, s.countPrecedingWaiters(&s.messageWaiters, selectCase.Address, hold.Position))
			}
		}
	}
}

func (s *State) countPrecedingWaiters(waiters orderedIndex, address []byte, position uint64) (count int) {
	addressHash := s.hashAddress(address)
	for item := (memory.Item{}); count < maxCountedWaiters; count++ {
		var exists bool
		item, exists = waiters.SeekKey(addressHash, item.Rank+1)
		if !exists || item.Rank >= position {
			break
		}
	}
	return count
}

func (s *State) copyListedMessages(hold *HoldCopy, selectCase *programpb.SelectCase, messageBudget *int) {
	index, addressHash := orderedIndex(&s.messageIndex), s.hashAddress(selectCase.Address)
	if isTopic(selectCase.Address) {
		index = &s.copyIndex
	}
	// The publications up to AfterSequence have been received.
	item, exists := index.SeekKey(addressHash, uint64(selectCase.AfterSequence)+1)
	for count := 0; exists && count < maxCopiedMessagesPerKey && *messageBudget > 0; count++ {
		*messageBudget--
		message := &enginepb.StoredMessage{}
		if s.messages.copyRecord(item.Value, message) && bytes.Equal(message.Content.Address, selectCase.Address) {
			hold.Listed = append(hold.Listed, ListedMessage{message, item.Value, selectCase})
		}
		item, exists = s.seekNextMessage(index, item)
	}
	hold.HasMoreListed = hold.HasMoreListed || exists
}
