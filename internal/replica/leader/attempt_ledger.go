package leader

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// claimantSlotBits is the number of low bits of a claimant that hold the leader's slot. The others are random.
	claimantSlotBits = 3
	// ledgerRetention is how long a node answers for an earlier term, after that and its last attempt have ended.
	ledgerRetention = time.Hour
)

func getClaimantSlot(claimant uint64) int { return int(claimant % (1 << claimantSlotBits)) }

// attemptLedger records what became of the claims of one term. It outlives the term, but not the process.
//
// Invariant: while an operation is pending, attempts has its last claimed attempt that was passed to the Fetcher.
type attemptLedger struct {
	claimant uint64
	attempts map[stateview.FetchKey]*ledgerEntry
	// lastDeadline is the time of the loop by which every attempt ends.
	lastDeadline time.Duration
}

type ledgerEntry struct {
	// claimCount identifies the attempt. result is nil while that is in flight.
	claimCount uint32
	result     *platform.FetchResult
}

func (f *fetchScheduler) ensureLedger() *attemptLedger {
	if f.ledger == nil {
		claimant := (f.loop.Random().Uint64()|1)<<claimantSlotBits | uint64(f.self.Slot)
		f.ledger = &attemptLedger{claimant: claimant, attempts: map[stateview.FetchKey]*ledgerEntry{}}
	}
	return f.ledger
}

func (l *attemptLedger) addAttempt(job *fetchJob, deadline time.Duration) *ledgerEntry {
	entry := &ledgerEntry{claimCount: job.ClaimCount}
	l.attempts[job.GetKey()], l.lastDeadline = entry, max(l.lastDeadline, deadline)
	return entry
}

// ledgerArchive holds the ledgers of a replica's ended terms.
type ledgerArchive struct {
	loop    platform.Loop
	ledgers []*attemptLedger
}

// addLedger ignores nil.
func (a *ledgerArchive) addLedger(ledger *attemptLedger) {
	if ledger == nil {
		return
	}
	a.ledgers = append(a.ledgers, ledger)
	a.loop.After(max(0, ledger.lastDeadline-a.loop.Now())+ledgerRetention, func() {
		a.ledgers = slices.DeleteFunc(a.ledgers, func(other *attemptLedger) bool { return other == ledger })
	})
}

func (a *ledgerArchive) reportAttempt(attempt *peerpb.AttemptReference) *peerpb.AttemptReport {
	result := &platform.FetchResult{Status: platform.FetchNotSent, Detail: "the leader changed before the request was sent"}
	index := slices.IndexFunc(a.ledgers, func(ledger *attemptLedger) bool { return ledger.claimant == attempt.Claimant })
	if index < 0 {
		result = &lostWithLeader
	} else if entry := a.ledgers[index].attempts[getFetchKey(attempt)]; entry != nil && entry.claimCount == attempt.ClaimCount {
		result = entry.result
	}
	if result == nil {
		return &peerpb.AttemptReport{Attempt: attempt, IsInFlight: true}
	}
	return &peerpb.AttemptReport{
		Attempt: attempt, Status: uint32(result.Status), HttpStatus: uint32(result.HTTPStatus), Detail: result.Detail,
		Body: result.Body, Signature: result.Signature, SignedBody: result.SignedBody, RetryAfter: int64(result.RetryAfter),
	}
}

func convertReport(report *peerpb.AttemptReport) platform.FetchResult {
	return platform.FetchResult{
		Status: platform.FetchStatus(report.Status), HTTPStatus: int(report.HttpStatus), Detail: report.Detail,
		Body: report.Body, Signature: report.Signature, SignedBody: report.SignedBody, RetryAfter: time.Duration(report.RetryAfter),
	}
}

func getFetchKey(attempt *peerpb.AttemptReference) stateview.FetchKey {
	return stateview.FetchKey{Transaction: attempt.GetTransaction(), Operation: attempt.GetOperation()}
}
