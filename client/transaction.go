package client

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// minWaitTimeout bounds the number of polls shortly before the deadline of a Wait.
const minWaitTimeout = 100 * time.Millisecond

// Value is an encoded value of a program's own type. An empty Value is absent.
type Value []byte

// Decode stores the value in the variable that target points to, ignoring unknown fields. An empty Value
// fails with ErrNoValue, and the result of an expired commit with ErrExpired.
func (v Value) Decode(target any) error {
	if len(v) == 0 {
		return ErrNoValue
	}
	if v.isExpired() {
		return ErrExpired
	}
	return payload.Unmarshal(v, target)
}

func (v Value) isExpired() bool { return string(v) == reprisev1.ExpiredResult }

// MarshalJSON implements json.Marshaler. Integers stay exact. Like Decode, it can fail with ErrExpired.
func (v Value) MarshalJSON() ([]byte, error) {
	if v.isExpired() {
		return nil, ErrExpired
	}
	return payload.ToJSON(v)
}

// String returns the value as JSON, or "(expired)".
func (v Value) String() string {
	if v.isExpired() {
		return "(expired)"
	}
	return programtext.FormatPayload(v)
}

// Status is the state of a transaction.
type Status string

// The states of a transaction.
const (
	StatusNotFound  Status = "not_found"
	StatusOpen      Status = "open"
	StatusCommitted Status = "committed"
	StatusAborted   Status = "aborted"
)

var statuses = map[reprisev1.TransactionStatus]Status{
	reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND: StatusNotFound,
	reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN:      StatusOpen,
	reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED: StatusCommitted,
	reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED:   StatusAborted,
}

// Transaction is the state of a transaction. An abort is a state, not an error of the call.
type Transaction struct {
	ID     string
	Status Status
	// Group is the home group.
	Group int
	// Result and Timestamp are set for a commit. An open or aborted transaction has the Result of its last committed stage.
	Result    Value
	Timestamp int64
	// A stage that commits with Continue has an outcome of its own, under the ID from [GetStageID]. StageOf is then the ID of
	// its transaction. Stage is the number of that stage, or of the present or aborted one of a transaction that has continued.
	StageOf string
	Stage   int
	// EndTimeMicros is the log time of the outcome. Labels and Interventions also belong to an outcome.
	EndTimeMicros int64
	Labels        map[string]string
	Interventions []Intervention
	// ErrorCode and ErrorMessage are set for an abort. Only tokens with the scope inspect get the part of a message that quotes a
	// panic, a worker's output or a replay mismatch.
	ErrorCode    string
	ErrorMessage string
	// ReleasePending means that an abort was reported before all its reservations were released.
	ReleasePending bool
	// SentRequests lists each request with effects that a service may have processed. A commit omits those with a reply.
	SentRequests []SentRequest
	// FollowUpID is the transaction that the abort has started, if the program has called StartOnAbort.
	FollowUpID string
	// CancellationPending means that the transaction is open, and that a Cancel is undecided.
	CancellationPending bool
	// Overdue means that the transaction is open after its deadline, because a request with effects may have been processed.
	Overdue bool
	// AwaitsArchive means that the transaction is open, and that its latest change has waited for the archive for over 5 s.
	AwaitsArchive bool
	// Held means that the transaction is open and waits for an operator, after a failure that must not abort it.
	// Diagnostic is then the cause, such as a panic's value and stack.
	Held       bool
	Diagnostic string
	// Deployment is the deployment of an open transaction. It is set if Held is, and by LookupWithAudit.
	Deployment string
	// Expired means that the retention period has passed. Status, ErrorCode and the times remain, and decoding the
	// Result of a commit fails with ErrExpired.
	Expired bool
	// Audit is set on request, until the retention period has passed.
	Audit *reprisev1.Audit
}

// GetStageID returns the ID under which a stage of a transaction has committed with Continue. stage counts from 1.
func GetStageID(transactionID string, stage int) string {
	return keyspace.NewStageID(transactionID, uint32(stage))
}

// SentRequest is a request to an endpoint that is not read-only.
type SentRequest struct {
	// Operation is the number of the request's operation in the choice record.
	Operation uint32 `json:"operation"`
	Endpoint  string `json:"endpoint"`
	// IdempotencyKey is the value of the request's Idempotency-Key header.
	IdempotencyKey string `json:"idempotency_key"`
	// HasReply means that the service has confirmed the request. Otherwise only the service knows whether it took effect.
	HasReply bool `json:"has_reply"`
}

// Intervention is a cancellation, a termination or a resolution that the cluster has accepted.
type Intervention struct {
	// Action is "cancel", "terminate", "extend", or "resolve_" followed by the action of a resolution.
	Action string `json:"action"`
	// Subject is that of the caller's token.
	Subject    string `json:"subject,omitempty"`
	TimeMicros int64  `json:"time_micros"`
	// IdempotencyKey identifies the request that a resolution has answered.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
}

func convertInterventions(sources []*reprisev1.Intervention) (interventions []Intervention) {
	for _, source := range sources {
		interventions = append(interventions, Intervention{source.Action, source.Subject, source.TimeMicros, source.IdempotencyKey})
	}
	return interventions
}

func convertSentRequests(sources []*reprisev1.SentRequest) (requests []SentRequest) {
	for _, source := range sources {
		requests = append(requests, SentRequest{source.Operation, source.Endpoint, source.IdempotencyKey, source.HasReply})
	}
	return requests
}

func convertTransaction(source *reprisev1.Transaction) Transaction {
	// Every program has a result. A leader of an earlier release omits an expired one without setting Expired.
	if source.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED && source.Result == nil {
		source.MarkExpired()
	}
	return Transaction{
		ID: source.Id, Status: statuses[source.Status], Group: int(source.Group),
		Result: apipayload.GetBytes(source.Result), Timestamp: source.Timestamp,
		ErrorCode: source.ErrorCode, ErrorMessage: source.ErrorMessage,
		ReleasePending: source.ReleasePending, Audit: source.Audit, Expired: source.Expired,
		Held: source.GetHeld(), Diagnostic: source.Diagnostic, Deployment: source.Deployment,
		SentRequests: convertSentRequests(source.SideEffects.GetSentRequests()), FollowUpID: source.SideEffects.GetFollowUpId(),
		StageOf: source.GetStageOf(), Stage: int(source.GetStage()),
		CancellationPending: source.GetCancellationPending(), Overdue: source.GetOverdue(), AwaitsArchive: source.GetAwaitsArchive(),
		EndTimeMicros: source.GetEndTimeMicros(), Labels: source.Labels, Interventions: convertInterventions(source.Interventions),
	}
}

func convertTransactions(sources []*reprisev1.Transaction) []Transaction {
	transactions := make([]Transaction, len(sources))
	for index, source := range sources {
		transactions[index] = convertTransaction(source)
	}
	return transactions
}

// Wait returns the transaction with the given id once it has committed or aborted. It fails with
// ErrNotFound at once if the transaction has not been started. If the deadline of ctx passes first, it returns
// the last open state that it has seen, which may be held, together with the error. It fails with ErrArchiveUnavailable
// once the outcome has waited for the archive for 5 s.
func (c *Client) Wait(ctx context.Context, id string) (Transaction, error) {
	if err := validation.CheckID(id); err != nil {
		return Transaction{}, newError(err, nil)
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	var last Transaction
	for {
		timeout, release := c.acquireLongPoll(ctx, id, &last)
		if deadline, exists := ctx.Deadline(); exists {
			timeout = min(timeout, max(minWaitTimeout, time.Until(deadline)*9/10))
		}
		transaction, err := c.router.Wait(ctx, id, timeout, false)
		release()
		if err != nil {
			return last, convertError(ctx, err)
		}
		last = convertTransaction(transaction)
		if last.Status != StatusOpen {
			return last, nil
		}
	}
}

// Lookup returns the current state of any number of transactions, in the order of ids. An unknown ID has
// StatusNotFound. Each state is linearizable, but together they are not a snapshot.
func (c *Client) Lookup(ctx context.Context, ids ...string) ([]Transaction, error) {
	return c.lookupTransactions(ctx, &reprisev1.LookupRequest{Ids: ids})
}

// LookupWithAudit is like Lookup, and also sets Transaction.Audit.
func (c *Client) LookupWithAudit(ctx context.Context, ids ...string) ([]Transaction, error) {
	return c.lookupTransactions(ctx, &reprisev1.LookupRequest{Ids: ids, IncludeAudit: true})
}

func (c *Client) lookupTransactions(ctx context.Context, request *reprisev1.LookupRequest) ([]Transaction, error) {
	if err := validation.CheckIDs(request.Ids); err != nil {
		return nil, newError(err, nil)
	}
	response, err := runCall(ctx, c, c.router.Lookup, request)
	if err != nil {
		return nil, err
	}
	return convertTransactions(response.Transactions), nil
}
