package home

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// TransactionReport lists what an entry did to the group's transactions. A listed transaction may have moved on later
// in the same entry. If it has suspended, the list has its state as of that suspension.
type TransactionReport struct {
	// Cancellations has one status per cancellation of the entry, and then one per termination.
	Cancellations []CancelStatus
	// Resolutions has one status per resolution of the entry.
	Resolutions []ResolutionStatus
	// Runnable lists transactions whose record grew, or whose step was void, and that have taken no step since.
	Runnable []*Transaction
	// Resumed lists those of Runnable whose wait for a message, a publication or a timer has ended.
	Resumed []*Transaction
	// Fetches lists new fetch operations, and Claimed the successful claims.
	Fetches, Claimed []Fetch
	// EndedFetches lists the fetches that are no longer pending.
	EndedFetches []Fetch
	// ResumedFetches lists the pending fetches that a move has brought or has kept from changing, and those that a resolution has held.
	ResumedFetches []Fetch
	// Replays lists the transactions that each replica replays and attests, in the same order everywhere.
	Replays []*Transaction
	// Ended lists the numbers of the transactions whose outcomes are in the entry's history block.
	Ended []uint64
	// FullyAttestedCommitCount is the number of commits among them that every replica attested.
	FullyAttestedCommitCount int
	// The certified transactions that have awaited intents have either committed under them, or fallen back to a prepare.
	DirectCommitCount, IntentFallbackCount int
	// LastHeld is the last transaction that the entry put on hold, or nil.
	LastHeld *Transaction
}

// Fetch is a pending fetch operation.
type Fetch struct {
	Transaction *Transaction
	Operation   *enginepb.PendingOperation
}

// reportRunnable lists t once per entry, although one entry can answer thousands of its operations.
func (s *State) reportRunnable(t *Transaction) {
	if !s.isReportedRunnable(t) {
		t.runnableIndex, s.report.Runnable = uint32(len(s.report.Runnable)), append(s.report.Runnable, t)
	}
}

func (s *State) isReportedRunnable(t *Transaction) bool {
	return int(t.runnableIndex) < len(s.report.Runnable) && s.report.Runnable[t.runnableIndex] == t
}

// reportFetch adds a fetch to a list of the Result, and its request to the output hash.
func (s *State) reportFetch(fetches *[]Fetch, t *Transaction, request *enginepb.PendingOperation) {
	*fetches = append(*fetches, Fetch{t, request})
	s.requestsHash += HashRequest(t.Id, request.Id, request.Endpoint, request.Body) + request.FetchId
}

// HashRequest returns a hash of everything but the fetch ID that determines a request of the transaction id.
func HashRequest(id string, operationID uint32, endpoint string, body []byte) uint64 {
	return xxh3.HashSeed(body, xxh3.HashStringSeed(endpoint, xxh3.HashStringSeed(id, uint64(operationID))))
}

// SummarizeEntry returns the number of the entry's steps that were not void, and a hash of the requests that it permits.
func (s *State) SummarizeEntry() (stepCount int, requestsHash uint64) {
	return s.acceptedStepCount, s.requestsHash
}
