package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
)

func TestStartsOfTheHeaviestProgramAreRefusedFirstAndBeforeHashing(t *testing.T) {
	state, digest := engine.New(0, 1), []byte("digest")
	state.AttachData(emptyData{})
	manifest := &programpb.Manifest{Programs: []string{"heavy", "light"}, Channels: []string{"proofs"}}
	state.Apply(&enginepb.Entry{DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}}})
	f := submitWrites(state, OverloadStatus{}, []request.Write{{Kind: request.Start, ID: "first", Name: "light"}})
	var waiting []request.Write
	for i := range 50 {
		id := fmt.Sprint(i)
		waiting = append(waiting, request.Write{Kind: request.Start, ID: id, Name: "heavy"},
			request.Write{Kind: request.Send, ID: id, Name: "proofs"}, request.Write{Kind: request.Cancellation, ID: "other " + id})
	}
	f.admission.AdmitRequest(NewRequest(waiting, nil), func([]request.WriteResult) { t.Error("a waiting write is answered") })
	probes := []request.Write{waiting[0], waiting[1], waiting[2], {Kind: request.Start, ID: "new", Name: "light"}}
	for refusedCount, wait := range []time.Duration{100, 101, 251, 1001} {
		f.scheduler.Dispatch(wait*time.Millisecond, f.scheduler.GetWindow())
		f.admission.HandleTick()
		r := NewRequest(probes, f.admission.Refusals.Load())
		if len(r.writes) != len(probes)-refusedCount {
			t.Fatalf("after %d ms, %d writes are hashed, expected %d", wait, len(r.writes), len(probes)-refusedCount)
		}
		for _, result := range r.results[:refusedCount] {
			if err := result.Error; err.GetCode() != request.Overloaded || err.Scope == request.ScopeWrite || err.RetryAfter <= 0 {
				t.Errorf("after %d ms the refusal is %+v, expected one with a scope and a delay", wait, err)
			}
		}
	}
	f.admission.AdmitRequest(NewRequest(probes[:1], f.admission.Refusals.Load()), func([]request.WriteResult) {})
	if count := f.admission.GetRefusalCount(scheduler.ClassStart); count != 1 {
		t.Errorf("%d refused starts are counted, expected 1", count)
	}
}

func TestAnsweredWriteCausesNoRefusal(t *testing.T) {
	f := submitProofs(1)
	f.admission.MeasureLoad = func(backlog Backlog) OverloadStatus {
		return OverloadStatus{start: (&LoadMeter{}).checkGauges(1, gauge{"writes", backlog.WriteCount, 1})}
	}
	checkStart := func() *request.Error {
		return f.admission.Refusals.Load().checkWrite(&request.Write{Kind: request.Start})
	}
	f.admission.HandleTick()
	if checkStart() == nil {
		t.Fatal("a start is admitted at the limit")
	}
	f.completeChecks(history.Receipt{}, nil, "malformed")
	if err := checkStart(); f.results == nil || err != nil {
		t.Errorf("the results are %v and the refusal is %v, expected an answer and no refusal", f.results, err)
	}
}

func TestStartChecksThatWaitForMemoryHoldBackNoParent(t *testing.T) {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	a := submitWrites(state, OverloadStatus{}, []request.Write{{Kind: request.Cancellation, ID: "unknown"}}).admission
	a.AddChildStarts([]uint64{1, 2, 3}, nil)
	if count := a.CountStartChecks(); count != 3 {
		t.Errorf("with free memory, %d checks count, expected 3", count)
	}
	a.childByteCount = maxUnfinishedBytes / 2
	if count := a.CountStartChecks(); count != 0 {
		t.Errorf("without free memory, %d checks count, expected 0", count)
	}
}
