package reprise

import (
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// AllowAbort accepts, from here on, an abort after a request to an endpoint that is not read-only.
//
// By default, once a service may have processed such a request, Cancel is refused,
// and any failure other than a returned error or a replay mismatch holds the transaction. A lost reply waits for an operator.
// After AllowAbort these cases abort, and a lost reply is [ErrOutcomeUnknown]. The outcome lists the requests.
//
// The call adds nothing to the choice record, so a migration can add it to open transactions.
func (tx *Tx) AllowAbort() { tx.execution.AllowAbort() }

// FollowUp describes a transaction for [Tx.StartOnAbort].
type FollowUp struct {
	// Program names a program of the same executable.
	Program string
	Input   any
	// Timeout is the time from the abort until the follow-up's deadline. Zero selects that of the [Program], by default none.
	Timeout time.Duration
	// Reservations stay reserved for the follow-up, which takes them with [Counter.Reserve]. The abort has undone their
	// transfers, so each has its whole amount. In a later stage, it has at most what [Tx.Continue] has kept of its key.
	Reservations []*Reservation
}

// StartOnAbort starts followUp exactly once if this transaction aborts for any cause, and implies [Tx.AllowAbort].
// Each call is recorded, and other branches may run meanwhile.
//
// The follow-up lasts, also across [Tx.Continue], until a later call or [Tx.ContinueWithFollowUp] replaces it. It
// permits aborts only in the stage that calls StartOnAbort. If the first recorded call of the next stage is StartOnAbort too,
// that call replaces it already at the commit, so no abort in between compensates the committed stage, unless the next
// stage fails in its first step, also in a branch.
//
// The follow-up runs on this transaction's deployment and with its labels, under an ID that the outcome names. That ID begins
// with the first 192 bytes of this transaction's and ends with ".reprise-abort." and a number, as no other ID may. The follow-up
// learns the cause from [Tx.GetParentAbort]. Before it gets any key, the abort releases the locks and the messages, and the
// reservations that followUp does not list.
// If the program is unknown or rejects the input, this transaction aborts with the code invalid_argument.
func (tx *Tx) StartOnAbort(followUp FollowUp) {
	request := tx.encodeFollowUp(&followUp)
	tx.execution.SetFollowUp(request, true)
	tx.execution.AwaitChoice(request)
}

func (tx *Tx) encodeFollowUp(followUp *FollowUp) *programpb.Operation {
	request := &programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_START_ON_ABORT, Endpoint: followUp.Program}
	request.Body, request.Reservations = tx.encodeInput(followUp.Input), tx.listKeptReservations(followUp.Reservations)
	if followUp.Timeout != 0 {
		request.Amount = tx.convertDuration("timeout", followUp.Timeout)
	}
	tx.execution.RequireValidInput(followUp.Program, request.Body)
	return request
}

func (tx *Tx) listKeptReservations(reservations []*Reservation) []*programpb.Effect {
	var amounts []execution.ReservedAmount
	isListed := map[*Reservation]bool{}
	for index, reservation := range reservations {
		if reservation == nil || reservation.tx != tx || isListed[reservation] {
			tx.execution.RequireNoError(Errorf(abortcode.InvalidArgument, "reservation %d of the follow-up is nil, repeated or of another execution", index))
		}
		isListed[reservation] = true
		amounts = append(amounts, execution.ReservedAmount{Address: reservation.address, Amount: reservation.reserved})
	}
	return execution.NewKeepEffects(amounts)
}

// Abort describes the aborted transaction whose [Tx.StartOnAbort] has started a follow-up.
type Abort struct {
	TransactionID string
	ErrorCode     string
	ErrorMessage  string
	// Stage is the result of [Tx.GetStage] in the aborted stage. All earlier ones have committed.
	Stage int
	// SentRequests lists each request with effects of that stage that a service may have processed, in the order of the calls.
	SentRequests []SentRequest
}

// SentRequest is a request to an endpoint that is not read-only.
type SentRequest struct {
	Endpoint string
	// IdempotencyKey is the value of the request's Idempotency-Key header.
	IdempotencyKey string
	// HasReply means that the service has confirmed the request. Otherwise only the service knows whether it took effect.
	HasReply bool
}

// GetParentAbort returns the abort that has started this transaction, in each of its stages. isFollowUp is false if a client or [Tx.Start] has
// started it. Each call is recorded, and other branches may run meanwhile.
func (tx *Tx) GetParentAbort() (abort Abort, isFollowUp bool) {
	choice := tx.execution.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_PARENT_ABORT})
	var recorded programpb.Abort
	tx.execution.RequireNoError(recorded.UnmarshalVT(choice.Value))
	abort = Abort{TransactionID: recorded.TransactionId, ErrorCode: recorded.ErrorCode, ErrorMessage: recorded.ErrorMessage}
	isFollowUp = len(choice.Value) > 0
	if isFollowUp {
		abort.Stage = int(recorded.CommittedStageCount) + 1
	}
	for _, request := range recorded.SentRequests {
		abort.SentRequests = append(abort.SentRequests, SentRequest{request.Endpoint, request.IdempotencyKey, request.HasReply})
	}
	return abort, isFollowUp
}
