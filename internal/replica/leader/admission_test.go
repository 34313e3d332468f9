package leader

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// fakeHistory keeps the callback of the last look-up.
type fakeHistory struct {
	historyReader
	answerLookup func([]bool, []history.Receipt, error)
}

func (h *fakeHistory) Lookup(_ []string, _ []messageDigest, _ int64, done func([]bool, []history.Receipt, error)) {
	h.answerLookup = done
}

// fakeExecutor keeps the callback of the last batch of tasks.
type fakeExecutor struct {
	platform.Executor
	answerTasks func([]*programpb.TaskResult, error)
}

func (e *fakeExecutor) Execute(_ string, _ []byte, done func([]*programpb.TaskResult, error)) {
	e.answerTasks = done
}

// fakePredictor predicts the same run for every message.
type fakePredictor struct {
	run                      stepRun
	isConfirmed, isDiscarded bool
}

func (*fakePredictor) hasSlowBacklog(uint32, string) bool { return false }

func (p *fakePredictor) predictStep(*stateview.Transaction, bool) *stepRun { return &p.run }
func (p *fakePredictor) confirmRun(run *stepRun)                           { p.isConfirmed = p.isConfirmed || run != nil }
func (p *fakePredictor) discardRun(run *stepRun)                           { p.isDiscarded = p.isDiscarded || run != nil }

// admissionFixture is an admission without a Leader, in a group that has the channel "proofs".
type admissionFixture struct {
	admission *admission
	proposals *proposalQueue
	history   fakeHistory
	executor  fakeExecutor
	predictor fakePredictor
	// results is nil until the request is answered.
	results []request.WriteResult
	// contentDigest is that of the first write.
	contentDigest uint64
}

// emptyData is a data store without values.
type emptyData struct{ engine.Data }

func (emptyData) GetHash() uint64 { return 0 }

// submitProofs submits one request with copyCount copies of a message, and starts its look-up and its validation.
func submitProofs(copyCount int) *admissionFixture {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Channels: []string{"proofs"}}
	state.Apply(&enginepb.Entry{
		FormatVersion:     formatversion.Latest,
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
	})
	writes := slices.Repeat([]request.Write{{Kind: request.Send, ID: "proof", Name: "proofs"}}, copyCount)
	return submitWrites(state, overloadStatus{}, writes)
}

// newDirectLink returns a stateLink that answers at once.
func newDirectLink(copier *stateview.Copier) stateLink {
	return stateLink{
		postToState:      func(callback func(*stateview.Copier)) { callback(copier) },
		postToScheduling: func(callback func()) { callback() },
	}
}

// submitWrites is submitProofs for any writes. The first one has a predicted run.
func submitWrites(state *engine.State, overload overloadStatus, writes []request.Write) *admissionFixture {
	loop, copier := &manualLoop{}, stateview.NewCopier(state, 1)
	f := &admissionFixture{proposals: newProposalQueue(loop, time.Millisecond)}
	tasks := taskqueue.New(taskqueue.Config{
		Loop: loop, Executor: &f.executor, IsRemoved: func(uint32) bool { return false },
		FindExecutable: func(uint32) (string, bool) { return "", true },
	})
	f.admission = newAdmission(admissionConfig{
		term: newTerm(loop), state: new(copier.GetSummary()), link: newDirectLink(copier),
		history: &f.history, tasks: tasks,
		proposals: f.proposals, steps: &f.predictor,
		getTime: func() int64 { return 0 }, predictWakeBudget: func() int { return 0 },
		measureLoad: func(writeBacklog) overloadStatus { return overload },
	})
	batch := NewRequest(writes)
	batch.writes[0].prediction, f.contentDigest = &f.predictor.run, batch.writes[0].contentDigest
	f.admission.admitRequest(batch, func(results []request.WriteResult) { f.results = results })
	f.admission.flushLookups()
	tasks.Flush()
	return f
}

func (f *admissionFixture) completeChecks(receipt history.Receipt, lookupErr error, rejection string) {
	f.executor.answerTasks([]*programpb.TaskResult{{Rejection: rejection}}, nil)
	f.history.answerLookup(nil, []history.Receipt{receipt}, lookupErr)
}

func TestMessageIsProposedOnceAndAcknowledgedWithItsEntry(t *testing.T) {
	f := submitProofs(2)
	f.proposals.reserveEntry(entryTargetBytes)
	f.completeChecks(history.Receipt{}, nil, "")
	entries := takeEntries(f.proposals)
	if len(entries) != 2 || len(entries[1].Messages) != 1 {
		t.Fatalf("the entries are %v, expected one message in the second", entries)
	}
	f.admission.handleApplied(entries[0], &stateview.AppliedEntry{})
	if f.results != nil {
		t.Fatalf("the results are %v before the message is applied, expected none", f.results)
	}
	f.admission.handleApplied(entries[1], &stateview.AppliedEntry{})
	if expected := []request.WriteResult{{}, {Duplicate: true}}; !slices.Equal(f.results, expected) {
		t.Errorf("the results are %v, expected %v", f.results, expected)
	}
	if !f.predictor.isConfirmed || f.predictor.isDiscarded {
		t.Error("the predicted step is not confirmed, or is discarded")
	}
	if backlog := f.admission.getBacklog(); backlog != (writeBacklog{}) {
		t.Errorf("the backlog is %+v, expected none", backlog)
	}
}

func TestMessageWithFailedCheckIsNotProposed(t *testing.T) {
	for name, test := range map[string]struct {
		receipt   history.Receipt
		lookupErr error
		rejection string
		// expected is zero for a duplicate.
		expected request.Code
	}{
		"invalid payload":    {rejection: "payload: invalid", expected: request.InvalidArgument},
		"invalid duplicate":  {rejection: "payload: invalid", receipt: history.Receipt{Exists: true}},
		"other content":      {receipt: history.Receipt{Exists: true, ContentDigest: 1}, expected: request.Conflict},
		"unreadable history": {lookupErr: errors.New("read error"), expected: request.Unavailable},
	} {
		f := submitProofs(1)
		if test.expected == 0 {
			test.receipt.ContentDigest = f.contentDigest
		}
		f.completeChecks(test.receipt, test.lookupErr, test.rejection)
		if len(f.results) != 1 || f.results[0].Error.GetCode() != test.expected ||
			f.results[0].Duplicate != (test.expected == 0) {
			t.Errorf("%s: the results are %v, expected the code %d", name, f.results, test.expected)
		}
		if !f.proposals.isEmpty() || !f.predictor.isDiscarded {
			t.Errorf("%s: the message is proposed, or its predicted step is not discarded", name)
		}
	}
}

func TestEndOfTermReportsUnknownOutcomeOnlyForProposedWrite(t *testing.T) {
	for isProposed, expected := range map[bool]request.Code{false: request.NotLeader, true: request.OutcomeUnknown} {
		f := submitProofs(1)
		if isProposed {
			f.completeChecks(history.Receipt{}, nil, "")
		}
		f.admission.failRequests()
		if code := f.results[0].Error.GetCode(); code != expected {
			t.Errorf("with isProposed %t the code is %d, expected %d", isProposed, code, expected)
		}
	}
}
