package leader

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// newContractCopier returns a copier for a state with deployment 1 and the open transaction "contract".
func newContractCopier() *stateview.Copier {
	state, digest := engine.New(0, 1), []byte("digest")
	state.AttachData(emptyData{})
	state.Apply(&enginepb.Entry{
		FormatVersion:     formatversion.Latest,
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: &programpb.Manifest{}}, {Digest: digest}},
		Starts:            []*enginepb.Start{{Id: "contract", Deployment: 1, Step: &enginepb.Step{}}},
	})
	return stateview.NewCopier(state, 1)
}

func newTestGate(loop *manualLoop) *cancellationGate {
	return &cancellationGate{cancellationGateConfig: cancellationGateConfig{
		getNow: loop.Now, state: new(newContractCopier().GetSummary()), steps: newStepScheduler(stepConfig{}),
		fetches: &fetchScheduler{},
	}}
}

func TestRetriedCancellationWaitsForRequestInFlight(t *testing.T) {
	loop := &manualLoop{}
	gate := newTestGate(loop)
	if gate.checkTarget(&cancellationTarget{number: 1, deployment: 1, status: stateview.Runnable}) {
		t.Fatal("the cancellation of a runnable transaction is admitted")
	}
	for _, requestAge := range []time.Duration{0, maxRequestWait / 2, maxRequestWait} {
		loop.now = 10*time.Second + requestAge
		gate.handleTick()
		isAdmitted := gate.checkTarget(&cancellationTarget{number: 1, deployment: 1, awaitsAnswer: true})
		if expected := requestAge == maxRequestWait; isAdmitted != expected {
			t.Errorf("at requestAge %v, isAdmitted is %t, expected %t", requestAge, isAdmitted, expected)
		}
	}
}

func TestFirstCancellationWaitsForRequestInFlight(t *testing.T) {
	if newTestGate(&manualLoop{}).checkTarget(&cancellationTarget{number: 1, deployment: 1, awaitsAnswer: true}) {
		t.Error("the cancellation is admitted without waiting for the answer of another group")
	}
}

func TestRestoredRequestIsCompletedOnlyOnceTimersRun(t *testing.T) {
	loop, completedCount := &manualLoop{}, 0
	gate := newTestGate(loop)
	gate.link, gate.fetches = newDirectLink(newContractCopier()), &fetchScheduler{suspendedClaims: map[string]time.Duration{}}
	gate.proposals, gate.completeRequest = &proposalQueue{}, func(string) { completedCount++ }
	gate.addRequest("contract")
	for expectedCount, holdsTimers := range []bool{true, false} {
		gate.state.Restoration = &enginepb.Restoration{HoldsTimers: holdsTimers}
		for range 3 {
			loop.now += claimSuspension
			gate.handleTick()
		}
		isSuspended := gate.fetches.suspendedClaims["contract"] > loop.now
		if completedCount != expectedCount || isSuspended != holdsTimers {
			t.Errorf("with holdsTimers %t, completedCount is %d and isSuspended is %t", holdsTimers, completedCount, isSuspended)
		}
	}
}

func TestBulkOfAbortWaitersAddsNoBacklogAndThrottlesQueries(t *testing.T) {
	loop, copier, queryCount := &manualLoop{}, newContractCopier(), 0
	link := newDirectLink(copier)
	link.postToState = func(query func(*stateview.Copier)) {
		queryCount++
		query(copier)
	}
	a := newAdmission(admissionConfig{loop: loop, link: link})
	for range 100 {
		for range maxEntryCancellations {
			a.writeCount++
			a.awaitAbortReport(&write{cancelledID: "contract"})
		}
		a.queryAborts()
	}
	if writeCount := a.getBacklog().writeCount; writeCount != 0 || queryCount > 10 {
		t.Errorf("100 entries leave a backlog of %d writes after %d queries, expected 0 and at most 10", writeCount, queryCount)
	}
	loop.now, queryCount = maxCancellationDelay/2, 0
	a.handleTick()
	a.handleTick()
	if queryCount != 1 {
		t.Errorf("two ticks run %d queries, expected the deferred one", queryCount)
	}
}

func TestCancellationWaitsOnlyForChunksBeforeItsBarrier(t *testing.T) {
	loop := &manualLoop{}
	gate := newTestGate(loop)
	gate.term, gate.chunks = &term{}, newChunkPacer(chunkPacerConfig{}, 2)
	gate.chunks.addChunk(&enginepb.Chunk{Group: 1})
	for _, passedTime := range []int64{0, 100, 101} {
		loop.now += 2 * maxRequestWait
		isAdmitted := gate.checkTarget(&cancellationTarget{
			number: 1, deployment: 1, status: stateview.Suspended, logTime: 100,
			participants: []barrierStream{{group: 1, pendingBarrierTime: passedTime + 1, passedBarrierTime: passedTime}},
		})
		if expected := passedTime > 100; isAdmitted != expected {
			t.Errorf("at passedTime %d, isAdmitted is %t, expected %t", passedTime, isAdmitted, expected)
		}
	}
}

func TestAttemptBehindProposedCancellationEndsNoRequest(t *testing.T) {
	gate := newTestGate(&manualLoop{})
	gate.term, gate.proposals = &term{}, &proposalQueue{}
	gate.fetches = &fetchScheduler{suspendedClaims: map[string]time.Duration{}}
	admittedCount, endedRequestCount := 0, 0
	for attemptIndex := range 2 {
		attempt := &gatedCancellation{
			id: "contract", maxDelay: maxCancellationDelay, onRequest: func() time.Duration { return maxCancellationDelay },
			done: func(isAdmitted, endsRequest bool) {
				if isAdmitted {
					admittedCount++
				}
				if endsRequest {
					endedRequestCount++
				}
			},
		}
		for _, status := range []stateview.Status{stateview.Runnable, stateview.Suspended} {
			if admittedCount == attemptIndex {
				gate.continueAttempt(attempt, &cancellationTarget{id: "contract", number: 1, deployment: 1, status: status})
			}
		}
	}
	if admittedCount != 2 || endedRequestCount != 1 {
		t.Errorf("admittedCount is %d and endedRequestCount is %d, expected 2 and 1", admittedCount, endedRequestCount)
	}
}
