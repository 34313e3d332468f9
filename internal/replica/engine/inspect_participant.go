package engine

import (
	"bytes"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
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
	p := s.peekParticipation(newReference(transaction.Home, transaction.Number))
	copied := ParticipationCopy{Time: s.root.Time, PrepareTimestamp: p.prepareTimestamp}
	copied.Holds = make([]HoldCopy, len(p.holds))
	grantedCount, waitingCount, messageBudget := 0, 0, maxCopiedMessages
	for i, h := range p.holds {
		target, hold := &copied.Holds[i], h.copyFields()
		target.Hold = hold
		if hold.Message != 0 && !hold.IsRejected && grantedCount < maxCopiedMessages {
			grantedCount++
			target.Granted = s.copyGrantedContent(h)
		}
		if hold.Position != 0 && waitingCount < maxExplainedHolds {
			waitingCount++
			s.explainWaiter(target, &messageBudget)
		}
	}
	return copied
}

// peekParticipation is findParticipation without an effect on the caches. It returns an empty one instead of nil.
func (s *State) peekParticipation(transaction reference) *participation {
	if home, number := splitReference(transaction); home == s.group {
		if t := s.transactions.peekRecord(number, &Transaction{}); t != nil {
			return &t.local
		}
	} else if p := s.participations.peekRecord(transaction, &remoteParticipation{}); p != nil {
		return &p.participation
	}
	return &participation{}
}

func (h *hold) copyFields() *enginepb.Hold {
	const operationTag = 1*wire.TagStride + wire.BytesTag
	copied := &enginepb.Hold{
		Position: h.position, BlockingTimestamp: h.blockingTimestamp, Message: h.message, TimeoutTime: h.timeoutTime,
		IsRejected: h.isRejected,
	}
	decodeMessage(h.appendField(nil, operationTag), copied)
	return copied
}

func (s *State) copyMessage(sequence uint64) *enginepb.StoredMessage {
	copied := &enginepb.StoredMessage{}
	decodeMessage(wire.Encode(s.messages.peekRecord(sequence, &storedMessage{})), copied)
	return copied
}

func (s *State) copyGrantedContent(h *hold) *enginepb.MessageContent {
	if h.owned.content == nil {
		return s.copyMessage(h.message).Content
	}
	copied := &enginepb.MessageContent{}
	decodeMessage(wire.Encode(h.owned.content), copied)
	return copied
}

func (s *State) explainWaiter(hold *HoldCopy, messageBudget *int) {
	switch operation := hold.Operation; operation.Kind {
	case operationLock:
		var lock enginepb.LockState
		loadRecord(&s.locks, operation.Address, &lock)
		hold.LockHoldCount = int(lock.HoldCount)
		hold.PrecedingWaiterCount = s.countPrecedingWaiters(&s.lockWaiters, operation.Address, hold.Position)
	case operationReserve, operationRead:
		if transaction, exists := s.accounts.findPrepared(operation.Address, math.MaxInt64, s.mayCommitBy); exists {
			hold.Prepared = new(newTransactionReference(transaction))
		}
	case operationSelect:
		for _, selectCase := range operation.Cases {
			s.copyListedMessages(hold, selectCase, messageBudget)
			if !isTopic(selectCase.Address) && hold.PrecedingWaiterCount < maxCountedWaiters {
				count := s.countPrecedingWaiters(&s.indexes.waiters.byAddress, selectCase.Address, hold.Position)
				hold.PrecedingWaiterCount = max(hold.PrecedingWaiterCount, count)
			}
		}
	}
}

// orderedIndex is a memory.Set or a memory.Multimap.
type orderedIndex interface {
	SeekKey(key, minimumRank uint64) (memory.Item, bool)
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
	index, addressHash := s.indexes.messages.getReceivable(selectCase.Address), s.hashAddress(selectCase.Address)
	// The publications up to AfterSequence have been received.
	item, exists := index.SeekKey(addressHash, uint64(selectCase.AfterSequence)+1)
	for count := 0; exists && count < maxCopiedMessagesPerKey && *messageBudget > 0; count++ {
		*messageBudget--
		message := s.copyMessage(item.Value)
		isAvailable := !message.IsPrepared && (message.RemainingCount > 0 || isTopic(selectCase.Address))
		if isAvailable && bytes.Equal(message.Content.Address, selectCase.Address) {
			hold.Listed = append(hold.Listed, ListedMessage{message, item.Value, selectCase})
		}
		item, exists = index.Seek(getSuccessor(item))
	}
	hold.HasMoreListed = hold.HasMoreListed || exists
}
