// Package schema holds the names and value types that the deployed programs, the workload, the feed
// and the checker share.
package schema

import (
	"encoding/json"
	"strconv"
	"strings"
)

// The programs.
const (
	// SettleProgram reserves an escrow, waits for a proof, an arrival or a timeout, fetches a quote,
	// confirms it with a second request, and pays the carrier.
	SettleProgram = "settle"
	// DepositProgram adds Amount to the account Payee.
	DepositProgram = "deposit"
	// ReserveProgram reserves Amount of the account Payer, and then always aborts with CodeRequested.
	ReserveProgram = "reserve"
	// IncrementProgram increments the map entries Keys under exclusive locks.
	IncrementProgram = "increment"
	// ConsumeProgram receives one message from the queue Keys[0].
	ConsumeProgram = "consume"
	// RelayProgram sends the message GetRelayedID(ID) to the queue Keys[0], and starts a deposit of Amount to Payee under
	// the ID Keys[1].
	RelayProgram = "relay"
	// ExpireProgram waits until its deadline.
	ExpireProgram = "expire"
	// DivergeProgram computes another result and other effects on the nodes in DivergingSlots.
	DivergeProgram = "diverge"
	// MisbehaveProgram provokes the abort ExpectedCode.
	MisbehaveProgram = "misbehave"
)

// The shared objects.
const (
	AccountsCounter = "accounts"
	// MarksCounter has one key per transaction, to which each program adds 1 before it first suspends.
	MarksCounter    = "marks"
	SequencesMap    = "sequences"
	ProofsChannel   = "proofs"
	QueuesChannel   = "queues"
	ArrivalsTopic   = "arrivals"
	IdempotentFeed  = "idempotent"
	AtMostOnceFeed  = "at-most-once"
	ConfirmFeed     = "confirm"
	CodeRequested   = "requested"
	CodeOverEscrow  = "escrow_exceeded"
	TimeoutChoice   = "timeout"
	DivergentChoice = "divergent"
)

// LifetimeMillis is the deadline and TTL of everything that is not meant to expire. It is longer than a run and shorter
// than an injected clock jump.
const LifetimeMillis = 50 * 60 * 1000

// ShortRetentionMillis is the retention with which outcomes expire during a run.
const ShortRetentionMillis = 10_000

// OverloadIDPrefix begins the IDs of the deposits that overload the cluster.
const OverloadIDPrefix = "overload"

// GetRelayedID returns the ID of the message that the RelayProgram transaction relayID sends.
func GetRelayedID(relayID string) string { return "message-of-" + relayID }

// MaxPrice is the highest price that the feed quotes, and twice the lowest.
const MaxPrice = 200

// FeedSecret is the Authorization header of every endpoint. It protects nothing.
const FeedSecret = "promise-check-endpoint-secret"

// Behavior selects how the feed answers a request.
type Behavior string

// The behaviors of the feed. The zero value is a correct reply after 5 ms.
const (
	Slow          Behavior = "slow"         // A correct reply after 400 ms.
	Unavailable   Behavior = "unavailable"  // Status 503 for the first request, with a body that quotes FeedSecret.
	Disconnected  Behavior = "disconnected" // The connection of the first request is closed without a reply.
	Forged        Behavior = "forged"       // Signed with another key.
	Replayed      Behavior = "replayed"     // The body and the valid signature of another request's reply.
	Altered       Behavior = "altered"      // The price is changed after signing.
	Unsigned      Behavior = "unsigned"
	Throttled     Behavior = "throttled"      // Status 429 for the first request.
	Unauthorized  Behavior = "unauthorized"   // Status 401 for the first request.
	Rejected      Behavior = "rejected"       // Status 422 for every request.
	RetryRejected Behavior = "retry-rejected" // Like Disconnected, and then status 422.
)

// HasInvalidSignature reports whether a node must reject the reply.
func (b Behavior) HasInvalidSignature() bool {
	return b == Forged || b == Replayed || b == Altered || b == Unsigned
}

// Input is the input of every program. Each program uses the fields that its description names.
type Input struct {
	// Attempt is shared only by identical retries of a start, so the audit shows which request took effect.
	Attempt int64  `json:"attempt,omitempty"`
	Payer   string `json:"payer,omitempty"`
	Payee   string `json:"payee,omitempty"`
	// Amount is the deposit, the reservation or the escrow.
	Amount   int64    `json:"amount,omitempty"`
	Litres   int64    `json:"litres,omitempty"`
	Voyage   string   `json:"voyage,omitempty"`
	Endpoint string   `json:"endpoint,omitempty"`
	Behavior Behavior `json:"behavior,omitempty"`
	// TimeoutMillis, if positive, adds a timeout to the wait for a proof.
	TimeoutMillis int64 `json:"timeout_ms,omitempty"`
	// FetchTimeoutMillis, if positive, limits the wait for the quote.
	FetchTimeoutMillis int64 `json:"fetch_timeout_ms,omitempty"`
	// StepMillis is the time that each execution of SettleProgram takes once it has its proof or arrival.
	StepMillis int64 `json:"step_ms,omitempty"`
	// SleepMillis, if positive, suspends the program once more after it has made its choices.
	SleepMillis    int64    `json:"sleep_ms,omitempty"`
	Keys           []string `json:"keys,omitempty"`
	DivergingSlots []int    `json:"diverging_slots,omitempty"`
	// DisablesCancellation makes a contract disable cancellation before its first request.
	DisablesCancellation bool `json:"disables_cancellation,omitempty"`
	// ForbidsAbort makes a contract omit AllowAbort. The previous release's program rejects it.
	ForbidsAbort bool `json:"forbids_abort,omitempty"`
	// PadsValues makes IncrementProgram store values from NewSequence, which the previous release's program cannot read.
	PadsValues bool `json:"pads_values,omitempty"`
	// ExpectedCode, if not empty, is the only correct way for the transaction to end.
	ExpectedCode string `json:"expected_code,omitempty"`
}

// Result is the result of every program.
type Result struct {
	// Choice is the ID of the received message, TimeoutChoice or DivergentChoice.
	Choice string `json:"choice,omitempty"`
	// Nonce is a recorded random number, and NowMicros a recorded time.
	Nonce     int64 `json:"nonce,omitempty"`
	NowMicros int64 `json:"now_us,omitempty"`
	// Serial identifies the feed's reply.
	Serial int64 `json:"serial,omitempty"`
	Payout int64 `json:"payout,omitempty"`
	// Previous holds the values of Input.Keys before the increment.
	Previous []int64 `json:"previous,omitempty"`
}

// Note is the payload of every message.
type Note struct {
	Text string `json:"text,omitempty"`
}

// QuoteRequest discloses to the feed every choice that the transaction has made so far.
type QuoteRequest struct {
	Contract  string   `json:"contract"`
	Choice    string   `json:"choice"`
	Nonce     int64    `json:"nonce"`
	NowMicros int64    `json:"now_us"`
	Behavior  Behavior `json:"behavior,omitempty"`
	// Serial is set in a request to ConfirmFeed: it identifies the quote that the program received.
	Serial int64 `json:"serial,omitempty"`
}

// Quote is the feed's reply. Serial differs in every reply, also for a repeated idempotency key.
type Quote struct {
	Price  int64 `json:"price"`
	Serial int64 `json:"serial"`
}

// Key names a counter key or a map entry.
type Key struct {
	Object string `json:"object"`
	Name   string `json:"name"`
}

// String implements fmt.Stringer.
func (k Key) String() string { return k.Object + "[" + strconv.Quote(k.Name) + "]" }

// Sequence is a value of SequencesMap.
type Sequence struct {
	Count   int64  `json:"count"`
	Padding string `json:"padding"`
}

// sequenceObject has the default JSON encoding of a Sequence.
type sequenceObject Sequence

// MarshalJSON writes a value without padding as its count, as the previous release's program does.
func (s Sequence) MarshalJSON() ([]byte, error) {
	if s.Padding == "" {
		return json.Marshal(s.Count)
	}
	return json.Marshal(sequenceObject(s))
}

// UnmarshalJSON reads both encodings of MarshalJSON.
func (s *Sequence) UnmarshalJSON(data []byte) error {
	if data[0] == '{' {
		return json.Unmarshal(data, (*sequenceObject)(s))
	}
	return json.Unmarshal(data, &s.Count)
}

// NewSequence returns a value whose size changes with count, up and down across 128 bytes and 16 KiB.
func NewSequence(count int64) Sequence {
	paddingLengths := [...]int{200, 0, 130, 100, 108, 112, 16_400, 16_300, 16_380, 0, 16_400, 10, 0}
	return Sequence{count, strings.Repeat("x", paddingLengths[count%int64(len(paddingLengths))])}
}
