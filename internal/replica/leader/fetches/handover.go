package fetches

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A node finishes its attempts after its term has ended. A later leader that finds a claim asks that node for the result,
// and logs it like one of its own. The attempt is lost only if the node has restarted or stays silent.
const (
	attemptQueryInterval = 50 * time.Millisecond
	// minClaimantTimeout is the silence after which an attempt counts as lost. If no retry can replace the attempt, the
	// leader waits for the endpoint's timeout.
	minClaimantTimeout = 500 * time.Millisecond
	// maxAttemptQueries bounds the size of the answer to one round of queries.
	maxAttemptQueries = 128
)

var lostWithLeader = platform.FetchResult{
	Status: platform.FetchLost, Detail: "the leader changed while the request may have been in flight",
}

// inheritedClaims holds the jobs whose attempts one earlier leader has claimed, in the order of their next queries.
type inheritedClaims struct {
	jobs []*Job
	// lastContactTime is that of the node's last report, or of the last job's arrival.
	lastContactTime, nextQueryTime time.Duration
}

func (f *Scheduler) inheritClaim(job *Job) {
	f.ownClaim(job)
	f.assumeInheritedAttempt(job.queue, getClaimantSlot(job.Claimant))
	claims := &f.inherited[getClaimantSlot(job.Claimant)]
	claims.jobs, claims.lastContactTime, job.awaitsReport = append(claims.jobs, job), f.Loop.Now(), true
}

// GetClaimantSlots returns a bit for each node whose reports this leader waits for.
func (f *Scheduler) GetClaimantSlots() (slots uint32) {
	for slot := range f.inherited {
		if len(f.inherited[slot].jobs) > 0 {
			slots |= 1 << slot
		}
	}
	return slots
}

func (f *Scheduler) queryClaimants() {
	for slot := range f.inherited {
		if claims := &f.inherited[slot]; len(claims.jobs) > 0 && f.Loop.Now() >= claims.nextQueryTime {
			claims.nextQueryTime = f.Loop.Now() + attemptQueryInterval
			f.expireClaims(claims)
			f.queryClaimant(slot, claims)
		}
	}
}

func (f *Scheduler) expireClaims(claims *inheritedClaims) {
	silence := f.Loop.Now() - claims.lastContactTime
	claims.jobs = slices.DeleteFunc(claims.jobs, func(job *Job) bool {
		if job.awaitsReport && (job.isOperationEnded || silence >= minClaimantTimeout) {
			if endpoint := f.getEndpoint(job.queue.name); job.isOperationEnded || endpoint.Idempotent || silence >= endpoint.Timeout {
				f.completeInheritedAttempt(job, lostWithLeader)
			}
		}
		return !job.awaitsReport
	})
}

func (f *Scheduler) queryClaimant(slot int, claims *inheritedClaims) {
	queried := claims.jobs[:min(len(claims.jobs), maxAttemptQueries)]
	claims.jobs = append(claims.jobs[len(queried):], queried...)
	frame := &peerpb.Frame{}
	for _, job := range queried {
		attempt := &peerpb.AttemptReference{
			Transaction: job.Transaction.Number, Operation: job.Operation, Claimant: job.Claimant, ClaimCount: job.ClaimCount,
		}
		if slot == f.Self.Slot {
			f.ReceiveReport(f.Archive.ReportAttempt(attempt))
		} else {
			frame.AttemptQueries = append(frame.AttemptQueries, attempt)
		}
	}
	if len(frame.AttemptQueries) > 0 {
		f.SendFrame(platform.NodeID{Group: f.Self.Group, Slot: slot}, frame)
	}
}

// ReceiveReport handles an earlier leader's answer about an inherited claim.
func (f *Scheduler) ReceiveReport(report *peerpb.AttemptReport) {
	job := f.findJob(getFetchKey(report.Attempt))
	if job == nil || !job.awaitsReport || job.Claimant != report.Attempt.Claimant || job.ClaimCount != report.Attempt.ClaimCount {
		return
	}
	f.inherited[getClaimantSlot(job.Claimant)].lastContactTime = f.Loop.Now()
	if !report.IsInFlight {
		f.completeInheritedAttempt(job, convertReport(report))
	}
}

func (f *Scheduler) completeInheritedAttempt(job *Job, result platform.FetchResult) {
	job.awaitsReport = false
	f.handleResult(job, result, "")
}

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

func (f *Scheduler) ensureLedger() *attemptLedger {
	if f.ledger == nil {
		claimant := (f.Loop.Random().Uint64()|1)<<claimantSlotBits | uint64(f.Self.Slot)
		f.ledger = &attemptLedger{claimant: claimant, attempts: map[stateview.FetchKey]*ledgerEntry{}}
	}
	return f.ledger
}

// IsClaimant reports whether claimant identifies the claims of this term.
func (f *Scheduler) IsClaimant(claimant uint64) bool {
	return f.ledger != nil && f.ledger.claimant == claimant
}

func (l *attemptLedger) addAttempt(job *Job, deadline time.Duration) *ledgerEntry {
	entry := &ledgerEntry{claimCount: job.ClaimCount}
	l.attempts[job.GetKey()], l.lastDeadline = entry, max(l.lastDeadline, deadline)
	return entry
}

// LedgerArchive holds what a replica knows about the attempts of ended terms.
type LedgerArchive struct {
	loop    platform.Loop
	ledgers []*attemptLedger
	// attemptCounts has the replica's own that are in flight.
	attemptCounts []*peerpb.AttemptCounts_Endpoint
	// lastLeaderSlot is platform.NoSlot unless another node has led last.
	lastLeaderSlot int
	// isStopped is set for each slot whose process has ended since it last led.
	isStopped [platform.GroupSize]bool
}

// NewLedgerArchive returns an empty archive.
func NewLedgerArchive(loop platform.Loop) *LedgerArchive {
	return &LedgerArchive{loop: loop, lastLeaderSlot: platform.NoSlot}
}

// addLedger ignores nil.
func (a *LedgerArchive) addLedger(ledger *attemptLedger) {
	if ledger == nil {
		return
	}
	a.ledgers = append(a.ledgers, ledger)
	a.loop.After(max(0, ledger.lastDeadline-a.loop.Now())+ledgerRetention, func() {
		a.ledgers = slices.DeleteFunc(a.ledgers, func(other *attemptLedger) bool { return other == ledger })
	})
}

// ReportAttempt answers a later leader's query about attempt.
func (a *LedgerArchive) ReportAttempt(attempt *peerpb.AttemptReference) *peerpb.AttemptReport {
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
		Headers: result.Headers,
	}
}

func convertReport(report *peerpb.AttemptReport) platform.FetchResult {
	return platform.FetchResult{
		Status: platform.FetchStatus(report.Status), HTTPStatus: int(report.HttpStatus), Detail: report.Detail,
		Body: report.Body, Signature: report.Signature, SignedBody: report.SignedBody, RetryAfter: time.Duration(report.RetryAfter),
		Headers: report.Headers,
	}
}

func getFetchKey(attempt *peerpb.AttemptReference) stateview.FetchKey {
	return stateview.FetchKey{Transaction: attempt.GetTransaction(), Operation: attempt.GetOperation()}
}
