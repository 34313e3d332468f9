package replica

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (g *lossyGroup) fetchAfterUnderivableMisread() (number uint64) {
	g.writeValues("lost", 10, 200)
	g.data.visible[string(getOrderAddress("lost"))] = newValue(7)
	number = g.lockEntry("lost")
	reader := g.state.FindTransaction(number)
	fetch := &programpb.Operation{Id: 1, Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: "bank"}
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{fetch}}),
	}}})
	return number
}

// A request to an idempotent endpoint has no claim, so the log equals one with a mispredicted step.
func TestKnownIssueUnansweredFetchAfterUnderivableMisreadRunsAgain(t *testing.T) {
	g := newLossyGroup(t)
	number, machine := g.fetchAfterUnderivableMisread(), g.loadReplica("")
	var violation error
	if g.replayEntries(machine, 0, len(g.log)) == nil && machine.state.FindTransaction(number).IsRunnable() {
		violation = errors.New("the step that has issued the fetch runs again on another value")
	}
	testkit.ExpectFailure(t, violation)
}

// An open transaction has no Decision. Without the stop, the next leader would send its request again.
func TestFetchAfterUnderivableMisreadStopsReplay(t *testing.T) {
	for _, command := range []string{"claim", "update", "reply"} {
		t.Run(command, func(t *testing.T) {
			g := newLossyGroup(t)
			number := g.fetchAfterUnderivableMisread()
			g.applyEntry(map[string]*enginepb.Entry{
				"claim":  {FetchClaims: []*enginepb.FetchClaim{{Transaction: number, Operation: 1}}},
				"update": {FetchUpdates: []*enginepb.FetchUpdate{{Transaction: number, Operation: 1}}},
				"reply":  {FetchReplies: []*enginepb.FetchReply{{Transaction: number, Choice: &programpb.Choice{Operation: 1}}}},
			}[command])
			g.requireStop("has sent a request")
		})
	}
}

// An incomplete cache falls back to the database, which has the value of the last written batch.
func TestMisreadOfAnyEarlierValueIsDerived(t *testing.T) {
	for _, storedLength := range []int{1, 100, 126} {
		g := newLossyGroup(t)
		for length := 1; length <= 128; length++ {
			g.writeValues("growing", length)
		}
		g.data.visible[string(getOrderAddress("growing"))] = newValue(storedLength)
		g.readValue("growing")
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

func TestMisreadOfShortValueAfterUnverifiedRepairIsDerived(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost-twice", 10, 200, 20, 201)
	machine, snapshotIndex := g.loadReplica(g.writeDamagedSnapshot()), len(g.log)
	g.readValue("lost-twice")
	if failure := g.replayEntries(machine, snapshotIndex, len(g.log)); failure != nil {
		t.Error(failure)
	}
}
