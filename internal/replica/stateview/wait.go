package stateview

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Wait refines Status by what a transaction needs next.
type Wait uint8

// The values of Wait. A transaction with several pending operations has the highest one.
const (
	WaitExternal    Wait = iota // It waits only for a message, a publication, a timer or an operator, or is not open.
	WaitReservation             // It waits for the owner of a counter.
	WaitLock                    // It waits for a lock, or for the value of a map entry.
	WaitFetch                   // It waits for an endpoint.
	WaitStep                    // It is runnable.
	WaitAttestation             // Its program has ended, and the log has no decision.
	WaitPrepare                 // It is certified, and waits for its participants.
	WaitRelease                 // It is aborted, and waits for its participants.
	WaitCount
)

// GetWait returns what the transaction with the given number waits for.
func (r Reader) GetWait(number uint64) (wait Wait) {
	switch t := r.state.FindTransaction(number); {
	case t == nil || t.IsHeld():
	case t.IsRunnable():
		return WaitStep
	case t.NeedsDecision():
		return WaitAttestation
	case t.Ending.GetFailure() != nil:
		return WaitRelease
	case t.Ending.GetAttesters() != 0:
		return WaitPrepare
	default:
		for _, operation := range t.Pending {
			switch operation.Kind {
			case programpb.OperationKind_OPERATION_KIND_RESERVE:
				wait = max(wait, WaitReservation)
			case programpb.OperationKind_OPERATION_KIND_LOCK, programpb.OperationKind_OPERATION_KIND_READ:
				wait = max(wait, WaitLock)
			case programpb.OperationKind_OPERATION_KIND_FETCH:
				wait = max(wait, WaitFetch)
			}
		}
	}
	return wait
}

// CopyLastMessageID returns the ID of the message that has ended the last wait in the record of t, or "".
func (t *Transaction) CopyLastMessageID() string {
	var encodedChoices [][]byte
	for reader := wire.NewReader(t.Record); reader.Next(); {
		encodedChoices = append(encodedChoices, reader.Bytes)
	}
	for _, encoded := range slices.Backward(encodedChoices) {
		var choice programpb.Choice
		if choice.UnmarshalVTUnsafe(encoded) == nil && choice.Kind == programpb.OperationKind_OPERATION_KIND_SELECT {
			return strings.Clone(choice.MessageId)
		}
	}
	return ""
}

// FindTransactionNumber returns the number of the open transaction with the given ID.
func (r Reader) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	return r.state.FindTransactionNumber(id)
}

// VisitNumbers calls visit with the number of each of transactions, which is a list of an engine.Result.
func VisitNumbers(transactions []*engine.Transaction, visit func(number uint64)) {
	for _, t := range transactions {
		visit(t.Number)
	}
}
