package admission

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// fakeHistory keeps the callback of the last look-up.
type fakeHistory struct {
	HistoryReader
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
	run                      steps.Run
	isConfirmed, isDiscarded bool
}

func (*fakePredictor) GetExpectedWait(uint32, string) time.Duration { return 0 }

func (*fakePredictor) DeferIfLarge(steps.Source, *enginepb.Step, func()) bool { return false }

func (*fakePredictor) HasLargeBacklog(steps.Source) bool { return false }

func (*fakePredictor) HasSlowBacklog(uint32, string) bool { return false }

func (p *fakePredictor) PredictStep(*stateview.Transaction, bool) *steps.Run { return &p.run }
func (p *fakePredictor) ConfirmRun(run *steps.Run)                           { p.isConfirmed = p.isConfirmed || run != nil }
func (p *fakePredictor) DiscardRun(run *steps.Run)                           { p.isDiscarded = p.isDiscarded || run != nil }

// admissionFixture is an admission without a Leader, in a group that has the channel "proofs".
type admissionFixture struct {
	admission *Controller
	proposals *proposals.Queue
	scheduler *scheduler.Scheduler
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

func (emptyData) ListAddresses(*keyspace.ShardSet) [][]byte { return nil }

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
	return submitWrites(state, OverloadStatus{}, writes)
}

// newDirectLink returns a term.StateLink that answers at once.
func newDirectLink(copier *stateview.Copier) term.StateLink {
	return term.StateLink{
		PostToState:      func(callback func(*stateview.Copier)) { callback(copier) },
		PostToScheduling: func(callback func()) { callback() },
	}
}

// submitWrites is submitProofs for any writes. The first one has a predicted run.
func submitWrites(state *engine.State, overload OverloadStatus, writes []request.Write) *admissionFixture {
	loop, copier := &leadertest.ManualLoop{}, stateview.NewCopier(state)
	f := &admissionFixture{proposals: proposals.NewQueue(loop, time.Millisecond)}
	tasks := taskqueue.New(taskqueue.Config{
		Loop: loop, Executor: &f.executor, IsRemoved: func(uint32) bool { return false },
		FindExecutable: func(uint32) (string, bool) { return "", true },
	})
	f.scheduler = scheduler.New(0, 100)
	f.admission = New(Config{
		Scheduler: f.scheduler, MaxBacklog: 100, Refusals: new(atomic.Pointer[Refusals]),
		Loop: inlineLoop{loop}, Term: term.New(loop), State: new(copier.GetSummary()), Link: newDirectLink(copier),
		History: &f.history, Tasks: tasks,
		Proposals: f.proposals, Steps: &f.predictor, RequestIntents: func(*enginepb.Entry, []byte, *enginepb.Step) {},
		GetTime: func() int64 { return 0 }, PredictBacklogAllowance: func() int { return 0 },
		MeasureLoad: func(Backlog) OverloadStatus { return overload },
	})
	batch := NewRequest(writes, nil)
	batch.writes[0].prediction, f.contentDigest = &f.predictor.run, batch.writes[0].contentDigest
	f.admission.AdmitRequest(batch, func(results []request.WriteResult) { f.results = results })
	f.scheduler.Dispatch(0, 0)
	f.admission.FlushLookups()
	tasks.Flush()
	return f
}

func (f *admissionFixture) completeChecks(receipt history.Receipt, lookupErr error, rejection string) {
	f.executor.answerTasks([]*programpb.TaskResult{{Rejection: rejection}}, nil)
	f.history.answerLookup(nil, []history.Receipt{receipt}, lookupErr)
	f.admission.FlushLookups()
}

func TestMessageIsProposedOnceAndAcknowledgedWithItsEntry(t *testing.T) {
	f := submitProofs(2)
	f.proposals.ReserveEntry(proposals.EntryTargetBytes)
	f.completeChecks(history.Receipt{}, nil, "")
	entries := takeEntries(f.proposals)
	if len(entries) != 2 || len(entries[1].Messages) != 1 {
		t.Fatalf("the entries are %v, expected one message in the second", entries)
	}
	f.admission.HandleApplied(entries[0], &stateview.AppliedEntry{})
	if f.results != nil {
		t.Fatalf("the results are %v before the message is applied, expected none", f.results)
	}
	f.admission.HandleApplied(entries[1], &stateview.AppliedEntry{})
	if expected := []request.WriteResult{{}, {Duplicate: true}}; !slices.Equal(f.results, expected) {
		t.Errorf("the results are %v, expected %v", f.results, expected)
	}
	if !f.predictor.isConfirmed || f.predictor.isDiscarded {
		t.Error("the predicted step is not confirmed, or is discarded")
	}
	if backlog := f.admission.GetBacklog(); backlog != (Backlog{}) {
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
		if !f.proposals.IsEmpty() || !f.predictor.isDiscarded {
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
		f.admission.FailRequests()
		if code := f.results[0].Error.GetCode(); code != expected {
			t.Errorf("with isProposed %t the code is %d, expected %d", isProposed, code, expected)
		}
	}
}

// repeatExpiredStart returns the result of a start of program whose ID has only a tombstone with startDigest.
func repeatExpiredStart(program string, startDigest uint64) request.WriteResult {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	f := submitWrites(state, OverloadStatus{}, []request.Write{{Kind: request.Start, ID: "t", Name: program}})
	w := f.admission.starts.Get(maphash.String(idHashSeed, "t"), "t")
	f.admission.compareWithOutcome(w, history.Entry{Outcome: &historypb.Outcome{Id: "t", Timestamp: 1, StartDigest: startDigest}})
	f.admission.FlushLookups()
	return f.results[0]
}

// inlineLoop runs each job and its completion within Submit.
type inlineLoop struct{ platform.Loop }

func (inlineLoop) Submit(_ platform.Queue, job func() func()) { job()() }

func TestExpiredIDRefusesOtherStart(t *testing.T) {
	digest := deduplication.HashStart("program", nil)
	if result := repeatExpiredStart("other program", digest); result.Error.GetCode() != request.Conflict {
		t.Errorf("another program has the result %+v, expected a conflict", result)
	}
	if result := repeatExpiredStart("program", digest); !result.Duplicate || !result.Expired {
		t.Errorf("a retry has the result %+v, expected an expired duplicate", result)
	}
}

func TestExpiredIDWithoutDigestIsRefused(t *testing.T) {
	if result := repeatExpiredStart("other program", 0); result.Error.GetCode() != request.AlreadyUsed {
		t.Errorf("the start has the result %+v, expected already_used", result)
	}
}

func submitJSONProof(t *testing.T, text string) *admissionFixture {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Channels: []string{"proofs"}}
	state.Apply(&enginepb.Entry{
		FormatVersion:     formatversion.Latest,
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
	})
	data, err := payload.FromJSON([]byte(text))
	testkit.RequireNoError(t, err)
	return submitWrites(state, OverloadStatus{}, []request.Write{{Kind: request.Send, ID: "proof", Name: "proofs", Payload: payload.Split(data)}})
}

func TestMessageIsLoggedWithItsExactValue(t *testing.T) {
	for _, text := range []string{`{"Count":2.0}`, `{"Price":0.12345678901234567890123}`} {
		f := submitJSONProof(t, text)
		f.completeChecks(history.Receipt{}, nil, "")
		if logged, _ := payload.ToJSON(takeEntries(f.proposals)[0].Messages[0].Content.Payload); string(logged) != text {
			t.Errorf("the logged payload is %s, expected %s", logged, text)
		}
	}
}

// A receipt of format version 2 has no content digest.
func TestMessageIDWithoutDigestIsRefused(t *testing.T) {
	f := submitJSONProof(t, `"other content"`)
	f.completeChecks(history.Receipt{Exists: true}, nil, "")
	if result := f.results[0]; result.Error.GetCode() != request.AlreadyUsed {
		t.Errorf("the message has the result %+v, expected already_used", result)
	}
}

// takeEntries proposes the entries that are due, and returns them.
func takeEntries(q *proposals.Queue) (entries []*enginepb.Entry) {
	q.FlushEntries(func(entry *enginepb.Entry, _ int, _ time.Duration) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}
