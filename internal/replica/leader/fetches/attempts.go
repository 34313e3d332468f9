package fetches

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/phases"
)

// fetchAttempt is one call of Fetcher.Fetch.
type fetchAttempt struct {
	job     *Job
	request platform.FetchRequest
	// publicKeys and timeout are the endpoint's values at the call.
	publicKeys string
	timeout    time.Duration
	// entry is nil unless the attempt has a claim.
	entry *ledgerEntry
	// Only the next five fields are read off the loop. isRevoked is set once the operation has ended.
	needsArchiveLease bool
	isRevoked         atomic.Bool
	revocationCount   uint64
	// maxWriteCount is the argument for writes, or zero without a rate limit.
	writes        *writeLimiter
	maxWriteCount int
	// maySend and done are reused with the attempt.
	maySend func() bool
	done    func(platform.FetchResult)
}

// attemptSet grows to the highest number of concurrent attempts, which the endpoints' MaxConcurrency bounds.
type attemptSet struct {
	idle []*fetchAttempt
	// revocationCount counts the calls of revokeAttempts.
	revocationCount atomic.Uint64
}

// revokeAttempts keeps the requests that still wait for their connection from being written.
func (f *Scheduler) revokeAttempts() { f.attempts.revocationCount.Add(1) }

func (f *Scheduler) newRequest(job *Job) platform.FetchRequest {
	if job.HashRequest() != job.requestHash {
		panic(fmt.Errorf("%w: the request of fetch %+v has changed", platform.ErrDamagedMemory, job.GetKey()))
	}
	return platform.FetchRequest{
		Endpoint:       job.queue.name,
		IdempotencyKey: signing.NewIdempotencyKey(f.ClusterID, job.Transaction.ID, job.Operation, job.KeyID),
		Body:           job.Body,
		DecodesReply:   job.DecodesReply,
	}
}

// sendAttempt sends request once the entries that permit it are confirmed. It need not wait for later ones.
func (f *Scheduler) sendAttempt(job *Job, endpoint *platform.Endpoint) {
	if job.ownsClaim && !job.MayBeProcessed {
		job.firstAttempt = attemptTimes{job.FirstSendTime, f.Loop.WallTime().UnixMicro(), f.Loop.Now()}
	}
	attempt := f.takeAttempt()
	attempt.job, attempt.publicKeys, attempt.timeout = job, endpoint.PublicKeys, endpoint.Timeout
	attempt.isRevoked.Store(false)
	attempt.needsArchiveLease = job.ownsClaim && f.State.HasArchive()
	attempt.revocationCount = f.attempts.revocationCount.Load()
	attempt.writes, attempt.maxWriteCount = &job.queue.writes, int(math.Ceil(endpoint.MaxRequestsPerSecond/float64(max(1, f.State.ShareCount))))
	job.attempt = attempt
	job.queue.usedSlotCount++
	attempt.request = f.newRequest(job)
	attempt.request.MaySend, attempt.request.NeedsOwnConnection = attempt.maySend, job.needsOwnConnection
	isReadOnly := endpoint.ReadOnly && !job.ownsClaim
	f.Outputs.ReleaseRequest(max(job.index, f.configurationIndex), isReadOnly, func() { f.beginAttempt(attempt) })
}

func (f *Scheduler) beginAttempt(attempt *fetchAttempt) {
	if job := attempt.job; job.ownsClaim && !job.isOperationEnded {
		attempt.entry = f.ledger.addAttempt(job, f.Loop.Now()+attempt.timeout)
	}
	attempt.job.queue.begunCount++
	f.Proposals.Phases.BeginPhase(attempt.job.Transaction.Number, phases.Fetch)
	f.Fetcher.Fetch(attempt.request, attempt.done)
}

func (f *Scheduler) takeAttempt() (attempt *fetchAttempt) {
	attempts := &f.attempts
	if last := len(attempts.idle) - 1; last >= 0 {
		attempt, attempts.idle = attempts.idle[last], attempts.idle[:last]
		return attempt
	}
	return f.newAttempt(f.Lease)
}

func (f *Scheduler) newAttempt(lease *platform.Lease) *fetchAttempt {
	attempt := &fetchAttempt{}
	attempt.maySend = func() bool {
		isCurrent := attempt.revocationCount == f.attempts.revocationCount.Load()
		return isCurrent && !attempt.isRevoked.Load() && lease.IsValid() && (!attempt.needsArchiveLease || f.ArchiveLease.IsValid()) &&
			(attempt.maxWriteCount == 0 || attempt.writes.admitWrite(f.Loop.Now(), attempt.maxWriteCount))
	}
	attempt.done = func(result platform.FetchResult) {
		if attempt.entry != nil {
			attempt.entry.result, attempt.entry = new(result), nil
		}
		if f.Term.HasEnded() {
			f.Archive.addAttemptCount(attempt.job.queue.name, -1)
			return
		}
		attempt.job.attempt = nil
		attempt.job.queue.begunCount--
		attempt.job.queue.usedSlotCount--
		f.updateGate(attempt.job, result)
		f.handleResult(attempt.job, result, attempt.publicKeys)
		f.recordResult(attempt.job.queue, result)
		attempt.job, attempt.request = nil, platform.FetchRequest{}
		f.attempts.idle = append(f.attempts.idle, attempt)
	}
	return attempt
}
