package fetches

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// singleTimerLoop keeps only the last timer.
type singleTimerLoop struct {
	leadertest.ManualLoop
	fireTimer func()
}

func (*singleTimerLoop) Random() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

func (l *singleTimerLoop) After(delay time.Duration, callback func()) {
	l.fireTimer = func() {
		l.Time += delay
		callback()
	}
}

type idempotentFetcher struct{ platform.Fetcher }

func (idempotentFetcher) GetEndpoint(string) (platform.Endpoint, bool) {
	return platform.Endpoint{Idempotent: true, MaxConcurrency: 1}, true
}

func newSchedulerWithJob() (*Scheduler, *Job, *singleTimerLoop) {
	loop := &singleTimerLoop{}
	f := &Scheduler{
		Config: Config{
			Loop: loop, Term: term.New(loop), Fetcher: idempotentFetcher{},
			State: &stateview.Summary{}, Logger: slog.New(slog.DiscardHandler),
		},
		configuration: &enginepb.Configuration{},
	}
	return f, &Job{queue: f.ensureQueue("bank")}, loop
}

func TestJobEntersBacklogOnlyAfterRetryAfter(t *testing.T) {
	f, job, loop := newSchedulerWithJob()
	f.ensureRetry(job).earliestTime = time.Minute
	f.postponeJob(job)
	for f.CountBacklog() == 0 && loop.Time < time.Hour {
		loop.fireTimer()
	}
	if loop.Time < time.Minute || loop.Time > time.Minute+maxRetryDelay {
		t.Errorf("the job enters the backlog after %v, expected within %v after 1m", loop.Time, maxRetryDelay)
	}
}

func TestEndedJobDoesNotWaitForRetryAfter(t *testing.T) {
	f, job, loop := newSchedulerWithJob()
	f.ensureRetry(job).earliestTime = time.Minute
	f.postponeJob(job)
	job.isOperationEnded = true
	loop.fireTimer()
	if f.CountBacklog() == 0 {
		t.Errorf("the ended job is not in the backlog after %v", loop.Time)
	}
}

func TestLeadersFileAlonePermitsNoRequest(t *testing.T) {
	for _, configuration := range []*enginepb.Configuration{nil, {}} {
		f := &Scheduler{Config: Config{Fetcher: idempotentFetcher{}}, configuration: configuration}
		if problem := f.getEndpoint("bank").Problem; (problem == "") != (configuration != nil) {
			t.Errorf("with the configuration %v the problem is %q", configuration, problem)
		}
	}
}

func TestEndedFetchesLeaveTheBacklogWithoutAFreeSlot(t *testing.T) {
	queue := &endpointQueue{}
	f := &Scheduler{endpoints: []*endpointQueue{queue}}
	var keys []stateview.FetchKey
	for number := range uint64(100) {
		key, job := stateview.FetchKey{Transaction: number + 1}, &Job{queue: queue}
		f.jobs.Put(key.GetHash(), key, job)
		queue.backlog.Push(job)
		keys = append(keys, key)
	}
	for _, key := range keys[1:] {
		f.removeJob(key)
	}
	f.removeEndedJobs()
	if queue.backlog.Len() != 1 || queue.backlog.Pop().isOperationEnded {
		t.Errorf("the backlog has %d jobs, expected only the pending one", queue.backlog.Len())
	}
}
