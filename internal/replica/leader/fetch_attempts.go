package leader

import (
	"fmt"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// fetchAttempt is one call of Fetcher.Fetch.
type fetchAttempt struct {
	job fetchJob
	// sendTime is a log time before the call, and publicKeys the endpoint's value at the call.
	sendTime   int64
	publicKeys string
	// Only isRevoked and configurationCount are read off the loop. isRevoked is set once the operation has ended.
	isRevoked          atomic.Bool
	configurationCount uint64
	// maySend and done are reused with the attempt.
	maySend func() bool
	done    func(platform.FetchResult)
}

// attemptSet grows to the highest number of concurrent attempts, which the endpoints' MaxConcurrency bounds.
type attemptSet struct {
	inFlight map[fetchKey]*fetchAttempt
	idle     []*fetchAttempt
	// configurationCount counts the changes of the configuration. Each revokes the attempts that are not yet written,
	// because the new declarations may not permit them.
	configurationCount atomic.Uint64
}

// revokeAttempt keeps a request that still waits for its connection from being written.
func (s *attemptSet) revokeAttempt(key fetchKey) {
	if attempt := s.inFlight[key]; attempt != nil {
		attempt.isRevoked.Store(true)
	}
}

func (f *fetchScheduler) newRequest(
	t *engine.Transaction, operation *enginepb.PendingOperation, job fetchJob,
) platform.FetchRequest {
	if (engine.Fetch{Transaction: t, Operation: operation}).HashRequest() != job.requestHash {
		panic(fmt.Errorf("%w: the request of fetch %+v has changed", platform.ErrDamagedMemory, job.fetchKey))
	}
	return platform.FetchRequest{
		Endpoint:       job.queue.name,
		IdempotencyKey: signing.NewIdempotencyKey(f.clusterID, t.Id, job.operation),
		Body:           f.bodies.Clone(operation.Body),
	}
}

func (f *fetchScheduler) sendAttempt(job fetchJob, request platform.FetchRequest, endpoint *platform.Endpoint) {
	attempt := f.takeAttempt()
	attempt.job, attempt.sendTime, attempt.publicKeys = job, f.state.GetTime(), endpoint.PublicKeys
	attempt.isRevoked.Store(false)
	attempt.configurationCount = f.attempts.configurationCount.Load()
	f.attempts.inFlight[job.fetchKey] = attempt
	job.queue.usedSlotCount++
	request.MaySend = attempt.maySend
	f.fetcher.Fetch(request, attempt.done)
}

func (f *fetchScheduler) takeAttempt() (attempt *fetchAttempt) {
	attempts := &f.attempts
	if last := len(attempts.idle) - 1; last >= 0 {
		attempt, attempts.idle = attempts.idle[last], attempts.idle[:last]
		return attempt
	}
	return f.newAttempt(f.lease)
}

func (f *fetchScheduler) newAttempt(lease *platform.Lease) *fetchAttempt {
	attempt := &fetchAttempt{}
	attempt.maySend = func() bool {
		isCurrent := attempt.configurationCount == f.attempts.configurationCount.Load()
		return isCurrent && !attempt.isRevoked.Load() && lease.IsValid()
	}
	attempt.done = func(result platform.FetchResult) {
		if f.term.hasEnded() {
			return
		}
		delete(f.attempts.inFlight, attempt.job.fetchKey)
		attempt.job.queue.usedSlotCount--
		f.handleResult(attempt, result)
		f.recordResult(attempt.job.queue, result)
		f.attempts.idle = append(f.attempts.idle, attempt)
	}
	return attempt
}

// confirmedFetcher sends a request once the state that it was built from is confirmed.
type confirmedFetcher struct {
	platform.Fetcher
	awaitConfirmation func(done func(isConfirmed bool))
}

func (f confirmedFetcher) Fetch(request platform.FetchRequest, done func(platform.FetchResult)) {
	f.awaitConfirmation(func(isConfirmed bool) {
		if isConfirmed {
			f.Fetcher.Fetch(request, done)
		}
	})
}
