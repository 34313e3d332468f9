package intents

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	homeGroup, ownerGroup = 0, 1
	tickInterval          = 10 * time.Millisecond
)

// fixture has the Requester of homeGroup, with what it has sent and queued.
type fixture struct {
	t          *testing.T
	loop       leadertest.ManualLoop
	state      stateview.Summary
	config     Config
	requester  *Requester
	sent       peerpb.Frame
	probeCount int
	lastNumber uint64
	// decisions and floor come from the entries that flushOutputs has taken.
	decisions []*enginepb.Decision
	floor     uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, loop: leadertest.ManualLoop{Time: time.Second}}
	f.state = stateview.Summary{
		ShardMap: engine.New(homeGroup, 2).GetShardMap(), Streams: make([]stateview.StreamPosition, 2), MayRequestIntents: true,
	}
	f.config = Config{
		Group: homeGroup, Loop: &f.loop, State: &f.state, Proposals: proposals.NewQueue(&f.loop, 0), ProbeGroup: func(int) { f.probeCount++ },
		SendFrame: func(_ int, frame *peerpb.Frame) {
			encoded, _ := frame.MarshalVT()
			f.require(f.sent.UnmarshalVT(encoded) == nil, "a frame does not decode")
		},
	}
	f.requester = NewRequester(f.config)
	f.requester.HandleApplied(nil, &stateview.AppliedEntry{})
	return f
}

func (f *fixture) require(condition bool, format string, arguments ...any) {
	f.t.Helper()
	if !condition {
		f.t.Fatalf(format, arguments...)
	}
}

// newAddress returns an unused counter of ownerGroup.
func (f *fixture) newAddress() []byte {
	for {
		f.lastNumber++
		if address := keyspace.NewAddress(keyspace.Counter, "accounts", fmt.Sprint(f.lastNumber)); f.state.ShardMap.GetOwner(address) == ownerGroup {
			return address
		}
	}
}

// finishTransaction applies the last step of a new transaction, and returns its number.
func (f *fixture) finishTransaction(addresses ...[]byte) (number uint64) {
	f.lastNumber++
	f.requester.HandleApplied(nil, &stateview.AppliedEntry{Replays: []stateview.Transaction{{Number: f.lastNumber, IntentAddresses: addresses}}})
	return f.lastNumber
}

func (f *fixture) certifyTransaction(number uint64) {
	f.requester.ProposeDecision(&enginepb.Decision{Transaction: number}, 0)
}

// flushOutputs takes the commands out of the open entry. It requires that no decision names an ID below an earlier floor.
func (f *fixture) flushOutputs() {
	f.t.Helper()
	f.requester.FlushRequests()
	if entry := f.config.Proposals.GetOpenEntry(); entry != nil {
		for _, decision := range entry.Decisions {
			f.require(len(decision.IntentIds) == 0 || decision.IntentIds[0] >= f.floor, "the decision {%v} follows the floor %d", decision, f.floor)
		}
		f.decisions = append(f.decisions, entry.Decisions...)
		for _, raised := range entry.IntentFloors {
			f.floor = raised.Floor
		}
		*f.config.Proposals = *proposals.NewQueue(&f.loop, 0)
	}
}

func (f *fixture) takeRequests() (requests []*enginepb.IntentRequest) {
	f.t.Helper()
	f.flushOutputs()
	requests, f.sent.IntentRequests = f.sent.IntentRequests, nil
	return requests
}

func (f *fixture) takeDecisions() (decisions []*enginepb.Decision) {
	f.t.Helper()
	f.flushOutputs()
	decisions, f.decisions = f.decisions, nil
	return decisions
}

func (f *fixture) receiveAnswers(answers ...*enginepb.IntentAnswer) {
	f.requester.ReceiveFrame(ownerGroup, &peerpb.Frame{IntentAnswers: answers}, false)
}

func (f *fixture) grantRequests() {
	for _, sent := range f.takeRequests() {
		f.receiveAnswers(&enginepb.IntentAnswer{Id: sent.Id})
	}
}

func (f *fixture) runTick() {
	f.t.Helper()
	f.loop.Time += tickInterval
	f.requester.HandleTick(f.loop.Time)
	f.flushOutputs()
}

// commitTransaction requires that a transaction on address gets a decision at once, after the owner has granted all requests.
func (f *fixture) commitTransaction(address []byte) *enginepb.Decision {
	f.t.Helper()
	number := f.finishTransaction(address)
	f.grantRequests()
	f.certifyTransaction(number)
	decisions := f.takeDecisions()
	f.require(len(decisions) == 1 && len(decisions[0].IntentIds) == 1, "the decisions are %v, expected one with an intent", decisions)
	return decisions[0]
}

func (f *fixture) requirePlainDecisions(expectedCount int) {
	f.t.Helper()
	decisions := f.takeDecisions()
	f.require(len(decisions) == expectedCount, "%d decisions are queued, expected %d", len(decisions), expectedCount)
	for _, decision := range decisions {
		f.require(len(decision.IntentGroups) == 0, "the decision {%v} names intents", decision)
	}
}
