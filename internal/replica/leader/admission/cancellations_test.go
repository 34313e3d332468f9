package admission

import (
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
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
	return stateview.NewCopier(state)
}

func TestBulkOfAbortWaitersAddsNoBacklogAndThrottlesQueries(t *testing.T) {
	loop, copier, queryCount := &leadertest.ManualLoop{}, newContractCopier(), 0
	link := newDirectLink(copier)
	link.PostToState = func(query func(*stateview.Copier)) {
		queryCount++
		query(copier)
	}
	a := New(Config{
		Loop: loop, Link: link, State: &stateview.Summary{}, Scheduler: scheduler.New(0, 1), Refusals: new(atomic.Pointer[Refusals]),
		MeasureLoad: func(Backlog) OverloadStatus { return OverloadStatus{} },
	})
	for range 100 {
		for range maxEntryCancellations {
			a.writeCount++
			a.awaitAbortReport(&write{cancelledID: "contract", cancelStatus: engine.CancelNotOpen})
		}
		a.queryAborts()
	}
	if writeCount := a.GetBacklog().WriteCount; writeCount != 0 || queryCount > 10 {
		t.Errorf("100 entries leave a backlog of %d writes after %d queries, expected 0 and at most 10", writeCount, queryCount)
	}
	loop.Time, queryCount = maxCancellationDelay/2, 0
	a.HandleTick()
	a.HandleTick()
	if queryCount != 1 {
		t.Errorf("two ticks run %d queries, expected the deferred one", queryCount)
	}
}
