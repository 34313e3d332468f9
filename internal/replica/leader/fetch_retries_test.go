package leader

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// singleTimerLoop keeps only the last timer.
type singleTimerLoop struct {
	manualLoop
	fireTimer func()
}

func (*singleTimerLoop) Random() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

func (l *singleTimerLoop) After(delay time.Duration, callback func()) {
	l.fireTimer = func() {
		l.now += delay
		callback()
	}
}

type idempotentFetcher struct{ platform.Fetcher }

func (idempotentFetcher) GetEndpoint(string) (platform.Endpoint, bool) {
	return platform.Endpoint{Idempotent: true, MaxConcurrency: 1}, true
}

func newSchedulerWithJob() (*fetchScheduler, *fetchJob, *singleTimerLoop) {
	loop := &singleTimerLoop{}
	f := &fetchScheduler{
		fetchConfig: fetchConfig{
			loop: loop, term: newTerm(loop), fetcher: idempotentFetcher{},
			state: &stateview.Summary{}, logger: slog.New(slog.DiscardHandler),
		},
		configuration: &enginepb.Configuration{},
	}
	return f, &fetchJob{queue: f.ensureQueue("bank")}, loop
}

func TestJobEntersBacklogOnlyAfterRetryAfter(t *testing.T) {
	f, job, loop := newSchedulerWithJob()
	f.ensureRetry(job).earliestTime = time.Minute
	f.postponeJob(job)
	for !f.hasBacklog() && loop.now < time.Hour {
		loop.fireTimer()
	}
	if loop.now < time.Minute || loop.now > time.Minute+maxRetryDelay {
		t.Errorf("the job enters the backlog after %v, expected within %v after 1m", loop.now, maxRetryDelay)
	}
}

func TestEndedJobDoesNotWaitForRetryAfter(t *testing.T) {
	f, job, loop := newSchedulerWithJob()
	f.ensureRetry(job).earliestTime = time.Minute
	f.postponeJob(job)
	job.isOperationEnded = true
	loop.fireTimer()
	if !f.hasBacklog() {
		t.Errorf("the ended job is not in the backlog after %v", loop.now)
	}
}

func TestLeadersFileAlonePermitsNoRequest(t *testing.T) {
	for _, configuration := range []*enginepb.Configuration{nil, {}} {
		f := &fetchScheduler{fetchConfig: fetchConfig{fetcher: idempotentFetcher{}}, configuration: configuration}
		if problem := f.getEndpoint("bank").Problem; (problem == "") != (configuration != nil) {
			t.Errorf("with the configuration %v the problem is %q", configuration, problem)
		}
	}
}
