package participant

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// The bounds of CopyParticipation.
const (
	maxCopiedMessages = 64
	// maxExplainedHolds waiting holds get the details of HoldCopy.
	maxExplainedHolds = 16
)

// ParticipationCopy is what one transaction holds or waits for in this group.
type ParticipationCopy struct {
	// Time is the time of the last entry.
	Time              int64
	PrepareTimestamp  int64
	Holds             []HoldCopy
	HasDeferredAnswer bool
}

// HoldCopy is a hold with the reasons why it waits.
type HoldCopy struct {
	*enginepb.Hold
	// Granted is the message of a granted SELECT, for the first maxCopiedMessages of them.
	Granted *enginepb.MessageContent
	// Listed holds the oldest messages on the keys of a waiting SELECT.
	Listed        []channel.ListedMessage
	HasMoreListed bool
	// PrecedingWaiterCount is the highest count of any of its map or channel keys.
	PrecedingWaiterCount int
	// LockHoldCount is the number of granted holds on the address of a waiting LOCK.
	LockHoldCount int
	// Prepared is the transaction for which a RESERVE or READ waits.
	Prepared *core.TransactionReference
	// IntentHomes has the groups with an intent for whose answer to a barrier it waits.
	IntentHomes []uint32
}

// CopyParticipation returns a transaction's holds in this group, which may be none.
func (s *State) CopyParticipation(transaction core.TransactionReference) ParticipationCopy {
	p := s.holds.PeekParticipation(core.NewReference(transaction.Home, transaction.Number))
	copied := ParticipationCopy{Time: s.Root.Time, PrepareTimestamp: p.PrepareTimestamp, HasDeferredAnswer: s.holds.HasDeferredAnswer(p.GetReference())}
	copied.Holds = make([]HoldCopy, len(p.Holds))
	grantedCount, waitingCount, messageBudget := 0, 0, maxCopiedMessages
	for i, h := range p.Holds {
		target, hold := &copied.Holds[i], h.CopyFields()
		target.Hold = hold
		if hold.Message != 0 && !hold.IsRejected && grantedCount < maxCopiedMessages {
			grantedCount++
			target.Granted = s.channel.CopyGrantedContent(h)
		}
		if hold.Position != 0 && waitingCount < maxExplainedHolds {
			waitingCount++
			s.explainWaiter(target, &messageBudget)
		}
	}
	return copied
}

func (s *State) explainWaiter(copied *HoldCopy, messageBudget *int) {
	switch operation := copied.Operation; operation.Kind {
	case progress.OperationLock:
		copied.LockHoldCount, copied.PrecedingWaiterCount = s.lock.CountHoldsAndWaiters(operation.Address, copied.Position)
	case progress.OperationReserve, progress.OperationRead:
		if transaction, exists := s.accounts.FindPrepared(operation.Address, math.MaxInt64, s.exchange.MayCommitBy); exists {
			copied.Prepared = new(core.NewTransactionReference(transaction))
		}
		copied.IntentHomes = s.counter.ListAwaitedHomes(operation.Address, copied.BlockingTimestamp)
	case progress.OperationSelect:
		for _, c := range operation.Cases {
			listed, hasMore := s.channel.CopyListedMessages(c, messageBudget)
			copied.Listed, copied.HasMoreListed = append(copied.Listed, listed...), copied.HasMoreListed || hasMore
			if !progress.IsTopic(c.Address) && copied.PrecedingWaiterCount < holds.MaxCountedWaiters {
				copied.PrecedingWaiterCount = max(copied.PrecedingWaiterCount, s.channel.CountPrecedingReceivers(c.Address, copied.Position))
			}
		}
	}
}
