// Package observation defines the files in which a player records what clients and the feed observed.
package observation

import "github.com/gendry-freight/reprise/internal/freight/trace"

// The files of an output directory.
const (
	OutcomesFile = "outcomes.jsonl"
	ReadsFile    = "reads.jsonl"
	BalancesFile = "balances.jsonl"
	FeedFile     = "feed.jsonl"
	SummaryFile  = "summary.json"
)

// The values of OutcomeLine.Outcome.
const (
	Committed = "committed"
	Suspended = "suspended"
	// AbortedPrefix is followed by the reason.
	AbortedPrefix = "aborted:"
	// NotFound means that the cluster did not know the contract at the end.
	NotFound = "not_found"
	// Unanswered means that no request for the contract was ever answered.
	Unanswered = "unanswered"
)

// OutcomeLine is a line of OutcomesFile.
type OutcomeLine struct {
	ID         string      `json:"id"`
	Group      int         `json:"group"`
	Outcome    string      `json:"outcome"`
	StartedAt  *trace.Time `json:"started_ms,omitzero"`
	FinishedAt *trace.Time `json:"finished_ms,omitzero"`
	Payout     *int64      `json:"payout,omitzero"`
	// Timestamp is the commit timestamp.
	Timestamp int64 `json:"timestamp,omitzero"`
	// CancelledAt is when a cancel was first acknowledged.
	CancelledAt *trace.Time `json:"cancel_acknowledged_ms,omitzero"`
	// IsReleasePending means that the abort was reported before the escrow was released.
	IsReleasePending bool `json:"release_pending,omitzero"`
	// Error is why the final query failed.
	Error string `json:"error,omitzero"`
}

// ReadLine is a line of ReadsFile.
type ReadLine struct {
	Index      int              `json:"index"`
	SentAt     trace.Time       `json:"sent_ms"`
	ReceivedAt trace.Time       `json:"received_ms"`
	Balances   map[string]int64 `json:"balances,omitzero"`
	// Timestamp is the timestamp of the snapshot.
	Timestamp int64  `json:"timestamp,omitzero"`
	Error     string `json:"error,omitzero"`
}

// BalanceLine is a line of BalancesFile.
type BalanceLine struct {
	Account string `json:"account"`
	Group   int    `json:"group"`
	Balance *int64 `json:"balance,omitzero"`
	Error   string `json:"error,omitzero"`
}

// FeedLine is a line of FeedFile.
type FeedLine struct {
	At             trace.Time `json:"at_ms"`
	Contract       string     `json:"contract"`
	IdempotencyKey string     `json:"idempotency_key"`
	// Price is zero if the request failed.
	Price int64 `json:"price,omitzero"`
	// HasInvalidSignature means that the feed deliberately signed the reply wrongly.
	HasInvalidSignature bool `json:"invalid_signature,omitzero"`
}
