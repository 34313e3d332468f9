// Package schema has the types that the bank check shares with its program.
package schema

import (
	"fmt"
	"time"
)

// Policy is what a payment declares about aborts and lost replies.
type Policy string

// The policies are named after their SDK calls.
const (
	Default      Policy = "default"
	WithTimeout  Policy = "with-timeout"
	AllowAbort   Policy = "allow-abort"
	StartOnAbort Policy = "start-on-abort"
)

// Schedule is how a payment issues its transfers.
type Schedule string

const (
	// Sequential issues each transfer after the reply to the previous one.
	Sequential Schedule = "sequential"
	// Concurrent issues each transfer in a branch. One that fails cancels the others.
	Concurrent Schedule = "concurrent"
	// Abandoning issues the transfers in a branch, and fails with AbandonedCode if they take longer than Payment.Timeout.
	Abandoning Schedule = "abandoning"
)

// Ending is what a payment does after its transfers.
type Ending string

// ReadAndCommit first needs a quote, a free lock, a read and a reservation. The endings after Sleep are named after the
// code of their abort.
const (
	Commit        Ending = "commit"
	ReadAndCommit Ending = "read-and-commit"
	Sleep         Ending = "sleep"
	OwnError      Ending = "own_error"
	Panic         Ending = "panic"
	LimitExceeded Ending = "limit_exceeded"
	Overflow      Ending = "overflow"
)

// AbandonedCode is the error code of the schedule Abandoning.
const AbandonedCode = "abandoned"

// The names of the endpoints. Quotes is read-only.
const (
	Idempotent    = "idempotent"
	NonIdempotent = "non-idempotent"
	Quotes        = "quotes"
)

// Keys of the counter "ledger". FullAccount has the largest value.
const (
	FullAccount     = "full"
	FollowUpAccount = "follow-ups/"
)

// Payment is the input of the program "pay".
type Payment struct {
	Payer    string
	Policy   Policy
	Schedule Schedule
	Ending   Ending
	Timeout  time.Duration
	// IgnoresFailure makes the payment continue with its ending after a transfer has failed or is abandoned,
	// unless the error states that the bank has processed it.
	IgnoresFailure bool
	// The steps before the transfers, in this order. LockKey may be empty.
	AwaitsApproval bool
	FetchesQuote   bool
	LockKey        string
	Transfers      []Transfer
	// SetsIssueTime makes each request's body depend on the execution, so that a bank can detect a second one.
	SetsIssueTime bool
}

// Transfer is the body of a request, for one unit of money.
type Transfer struct {
	TransactionID string
	Index         int
	Endpoint      string
	// Behavior and Delay tell the bank how to answer.
	Behavior string
	Delay    time.Duration
	// IssueTime is zero unless Payment.SetsIssueTime is set.
	IssueTime time.Time `json:",omitzero"`
}

// GetAccount returns the key that the payment credits once the bank has confirmed the transfer.
func (t Transfer) GetAccount() string { return fmt.Sprintf("paid/%s/%d", t.TransactionID, t.Index) }

// Receipt is the reply to a Transfer.
type Receipt struct {
	Account string
	Issuer  string
}

// Abort is the result of the program "compensate".
type Abort struct {
	TransactionID, ErrorCode string
	IdempotencyKeys          []string
}
