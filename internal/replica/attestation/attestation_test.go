package attestation

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	leaderStateHash = 42
	testTimeout     = 50 * time.Millisecond
)

// The results of a replay. A replica with noResult never answers.
var (
	loggedResult = newTaskResult("logged")
	otherResult  = newTaskResult("other")
	limitResult  = &programpb.TaskResult{FailureCode: abortcode.CPULimit}
	noResult     = &programpb.TaskResult{}
)

// newTaskResult returns a step whose completion and whose fetch request both have content.
func newTaskResult(content string) *programpb.TaskResult {
	fetch := &programpb.Operation{
		Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: "quotes", Body: []byte(content),
	}
	step := &programpb.Step{Completion: []byte(content), Operations: []*programpb.Operation{fetch}}
	return &programpb.TaskResult{Step: wire.Encode(step)}
}

// fakeState has one open transaction with one fetch. It is also the job of that fetch.
type fakeState struct {
	stateview.Summary
	fetch     stateview.Fetch
	isPending bool
}

func (s *fakeState) FindFetch(stateview.FetchKey) (stateview.Fetch, bool) {
	return s.fetch, s.isPending
}
func (s *fakeState) GetDeploymentDigest(uint32) []byte { return nil }
func (s *fakeState) IsUndecided(uint64) bool           { return true }
func (s *fakeState) GetFetch() *stateview.Fetch        { return &s.fetch }
func (s *fakeState) GetRequestHash() uint64            { return s.fetch.HashRequest() }
func (s *fakeState) IsPending() bool                   { return s.isPending }

// fakePlatform is a loop whose time a test sets, and an executor that answers at once with result.
type fakePlatform struct {
	platform.Loop
	platform.Executor
	now    *time.Duration
	result *programpb.TaskResult
}

func (p fakePlatform) Now() time.Duration { return *p.now }

func (p fakePlatform) Execute(_ string, _ []byte, deliver func([]*programpb.TaskResult, error)) {
	deliver([]*programpb.TaskResult{p.result}, nil)
}

// replayResults is indexed by slot. nil stands for loggedResult.
type replayResults [platform.GroupSize]*programpb.TaskResult

// fixture connects the Replayers of a group to the Collector and the gates of its leader in slot 0.
type fixture struct {
	now       time.Duration
	index     uint64
	state     fakeState
	replayers [platform.GroupSize]*Replayer
	collector *Collector
	outputs   *OutputGate
	fetches   *FetchGate[*fakeState]
	// entry collects the proposed commands.
	entry                    enginepb.Entry
	startedJobs, endedJobs   []string
	alarmedSlots, askedSlots slotSet
}

func newFixture(results replayResults) *fixture {
	f := &fixture{}
	f.state.isPending = true
	f.state.fetch = stateview.Fetch{
		Transaction: stateview.Transaction{Completion: []byte("logged")}, Endpoint: "quotes", Body: []byte("logged"),
	}
	f.collector = NewCollector(CollectorConfig{
		ProposeDecision:    func(decision *enginepb.Decision, _ int) { f.entry.Decisions = append(f.entry.Decisions, decision) },
		AttestationTimeout: testTimeout, Loop: fakePlatform{now: &f.now}, State: &f.state.Summary,
		RequestReplay:            func(number uint64, _ int) { f.entry.ReplayRequests = append(f.entry.ReplayRequests, number) },
		Logger:                   slog.New(slog.DiscardHandler),
		DescribeMember:           func(int) Member { return Member{} },
		ReserveEntry:             func(int) *enginepb.Entry { return &f.entry },
		ReserveEntryWithCallback: func(func(bool)) *enginepb.Entry { return &f.entry },
	})
	f.outputs = NewOutputGate(8, func() uint64 { return 0 })
	f.fetches = NewFetchGate(FetchGateConfig[*fakeState]{
		Collector: f.collector, Outputs: f.outputs, Peers: f,
		StartJob: func(job *fakeState) { f.startedJobs = append(f.startedJobs, job.fetch.Endpoint) },
		EndJob:   func(job *fakeState) { f.endedJobs = append(f.endedJobs, job.fetch.Endpoint) },
	})
	for slot, result := range results {
		machine := fakePlatform{now: &f.now, result: cmp.Or(result, loggedResult)}
		f.replayers[slot] = NewReplayer(ReplayerConfig{
			Tasks: taskqueue.New(taskqueue.Config{
				Loop: machine, Executor: machine, IsRemoved: func(uint32) bool { return false },
				FindExecutable: func(uint32) (string, bool) { return "program", true },
			}),
			State:          &f.state,
			GetNow:         machine.Now,
			IsBehindLog:    func() bool { return result == noResult },
			SendToLeader:   func(frame *peerpb.Frame) { f.deliverToLeader(slot, frame) },
			ReportMismatch: func(string, string) { f.alarmedSlots |= 1 << slot },
		})
	}
	return f
}

func (f *fixture) deliverToLeader(slot int, frame *peerpb.Frame) {
	for _, attestation := range frame.Attestations {
		f.collector.ReceiveAttestation(slot, attestation)
	}
	for _, attestation := range frame.FetchAttestations {
		f.fetches.ReceiveAttestation(slot, attestation)
	}
}

func (f *fixture) Send(to platform.NodeID, frame *peerpb.Frame) {
	f.askedSlots |= 1 << to.Slot
	f.replayers[to.Slot].ReplayRequestedFetches(f.index, frame.FetchReplayRequests)
}

func (f *fixture) advanceTime(duration time.Duration) {
	for endTime := f.now + duration; f.now < endTime; f.now += 10 * time.Millisecond {
		for _, replayer := range f.replayers {
			replayer.config.Tasks.Flush()
		}
		f.collector.HandleTick(f.now)
		f.fetches.HandleTick(f.now)
	}
}

// finishTransaction applies an entry that ends the program, with followerStateHash on each follower.
func (f *fixture) finishTransaction(followerStateHash uint64) {
	f.index++
	replays := []stateview.Transaction{f.state.fetch.Transaction}
	replays[0].Number = f.index
	applied := &stateview.AppliedEntry{Index: f.index, StateHash: leaderStateHash, Replays: replays}
	f.collector.HandleApplied(&enginepb.Entry{}, applied)
	for _, replayer := range f.replayers[1:] {
		replayer.ReplayTransactions(f.index, followerStateHash, len(replays), slices.All(replays))
	}
	f.advanceTime(2 * testTimeout)
}

// issueFetch applies an entry that issues the fetch.
func (f *fixture) issueFetch() {
	f.index++
	f.outputs.HandleApplied(f.index, leaderStateHash)
	attesters := f.fetches.SelectAttester()
	f.fetches.BeginEntry(f.index)
	f.fetches.HoldNewFetch(&f.state, attesters)
	f.replayers[slotSet(attesters).getFirstSlot()].ReplayFetches(f.index, []stateview.FetchKey{{}})
}

func TestDecisionNeedsAMajorityAndNoMismatch(t *testing.T) {
	for name, test := range map[string]struct {
		results replayResults
		// attesters is zero if no decision is expected.
		attesters    uint32
		alarmedSlots slotSet
	}{
		"all match":            {replayResults{}, 0b11111, 0},
		"two are silent":       {replayResults{3: noResult, 4: noResult}, 0b00111, 0},
		"one abstains":         {replayResults{1: limitResult}, 0b11101, 0},
		"the last one differs": {replayResults{4: otherResult}, 0b01111, 0b10000},
		"no majority":          {replayResults{2: limitResult, 3: noResult, 4: noResult}, 0, 0},
	} {
		f := newFixture(test.results)
		f.finishTransaction(leaderStateHash)
		decision := cmp.Or(f.entry.Decisions...)
		if decision.GetAttesters() != test.attesters || f.alarmedSlots != test.alarmedSlots ||
			strings.Contains(decision.GetMismatch(), "replica 0/4") != (test.alarmedSlots != 0) {
			t.Errorf("%s: the decision is %v with alarms on %05b, expected attesters %05b and alarms on %05b",
				name, decision, f.alarmedSlots, test.attesters, test.alarmedSlots)
		}
	}
}

func TestAttestationsOnAnotherStateLeadToAReplayRequest(t *testing.T) {
	f := newFixture(replayResults{})
	f.finishTransaction(leaderStateHash + 1)
	f.advanceTime(replayRequestDelay)
	if len(f.entry.Decisions) != 0 || len(f.entry.ReplayRequests) != 1 {
		t.Errorf("the leader proposes %v, expected only a replay request", &f.entry)
	}
}

func TestRepeatedSoleMismatchExcludesTheReplica(t *testing.T) {
	f := newFixture(replayResults{4: otherResult})
	for count := range maxSoleMismatches {
		if f.entry.Exclusion != nil {
			t.Fatalf("the replica is excluded after %d mismatches, expected %d", count, maxSoleMismatches)
		}
		f.finishTransaction(leaderStateHash)
	}
	f.state.Exclusion = f.entry.Exclusion
	f.finishTransaction(leaderStateHash)
	if decision := f.entry.Decisions[maxSoleMismatches]; decision.Mismatch != "" || decision.Attesters != 0b01111 {
		t.Errorf("the decision is %v under the exclusion %v, expected four attesters", decision, f.state.Exclusion)
	}
}

func TestFetchStartsAfterASecondReplicaHasIssuedIt(t *testing.T) {
	// The selected follower is in slot 1.
	for _, selectedResult := range []*programpb.TaskResult{loggedResult, otherResult, noResult} {
		f := newFixture(replayResults{1: selectedResult})
		f.issueFetch()
		f.advanceTime(hedgeDelay)
		if isStarted := len(f.startedJobs) > 0; isStarted != (selectedResult == loggedResult) {
			t.Errorf("result %v: isStarted is %t before the other replicas are asked", selectedResult, isStarted)
		}
		f.advanceTime(2 * hedgeDelay)
		if isStarted := len(f.startedJobs) > 0; isStarted != (selectedResult != otherResult) {
			t.Errorf("result %v: isStarted is %t after hedgeDelay", selectedResult, isStarted)
		}
		f.advanceTime(time.Second)
		if len(f.startedJobs) != 1 || len(f.endedJobs) != 0 {
			t.Errorf("result %v: started %q and ended %q, expected one start",
				selectedResult, f.startedJobs, f.endedJobs)
		}
	}
}

func TestLateFetchAsksOneFurtherFollowerPerTimeoutBeforeAllReplicas(t *testing.T) {
	f := newFixture(replayResults{noResult, noResult, noResult, noResult})
	f.issueFetch()
	f.advanceTime(fetchReplayInterval)
	if expected := slotSet(1<<2 | 1<<3); f.askedSlots != expected || len(f.startedJobs) != 0 {
		t.Fatalf("asked the slots %05b and started %q, expected %05b and none", f.askedSlots, f.startedJobs, expected)
	}
	f.advanceTime(fetchReplayInterval)
	if len(f.startedJobs) != 1 {
		t.Errorf("started %q after asking the slots %05b, expected one start", f.startedJobs, f.askedSlots)
	}
}

func TestRefutedFetchAbortsOnceTheStateIsConfirmed(t *testing.T) {
	f := newFixture(replayResults{nil, otherResult, otherResult, otherResult, otherResult})
	f.issueFetch()
	f.advanceTime(time.Second)
	if len(f.startedJobs) != 0 || len(f.endedJobs) != 1 || len(f.entry.Decisions) != 0 {
		t.Fatalf("started %q, ended %q and proposed %v, expected only an end", f.startedJobs, f.endedJobs, &f.entry)
	}
	f.outputs.ReceiveConfirmation(f.index, leaderStateHash)
	if decision := cmp.Or(f.entry.Decisions...); !strings.Contains(decision.GetMismatch(), `endpoint "quotes"`) {
		t.Errorf("the decision is %v, expected a mismatch that names the endpoint", decision)
	}
}

func TestOutputWaitsForTheSameStateHash(t *testing.T) {
	gate := NewOutputGate(8, func() uint64 { return 0 })
	var results []bool
	recordResult := func(isConfirmed bool) { results = append(results, isConfirmed) }
	expectResults := func(expected ...bool) {
		t.Helper()
		if !slices.Equal(results, expected) {
			t.Fatalf("the results are %v, expected %v", results, expected)
		}
	}
	gate.HandleApplied(1, 11)
	gate.AwaitConfirmation(recordResult)
	gate.ReceiveConfirmation(1, 99)
	gate.ReceiveConfirmation(2, 22)
	expectResults()
	gate.HandleApplied(2, 22)
	expectResults(true)
	gate.HandleApplied(3, 33)
	gate.AwaitConfirmation(recordResult)
	gate.Close()
	expectResults(true, false)
}

func TestReplayRequestWithoutPendingFetchRunsNoProgram(t *testing.T) {
	f := newFixture(replayResults{})
	f.state.isPending = false
	f.replayers[1].ReplayRequestedFetches(1, []*peerpb.FetchReference{{}})
	if taskCount, _ := f.replayers[1].config.Tasks.GetBacklog(); taskCount != 0 {
		t.Errorf("the replayer has queued %d tasks, expected 0", taskCount)
	}
}
