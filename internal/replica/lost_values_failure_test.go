package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// logMispredictedFailure leaves an intact log, which differs from that of logUnderivableFailure only in the step's hash.
func (g *lossyGroup) logMispredictedFailure() (number uint64) {
	const keyCount = 30
	number = g.startReader(g.regrowValues(keyCount))
	g.logFailure(number, engine.AppendChoice(newLockRecord(keyCount), &programpb.Choice{Operation: keyCount}))
	return number
}

func (g *lossyGroup) logUnderivableFailure() (number uint64, id string) {
	number = g.startReader(g.regrowValues(30, 0, 7, 15, 22, 29))
	reader := g.state.FindTransaction(number)
	id = strings.Clone(reader.Id)
	g.logFailure(number, reader.Record)
	g.blocks[len(g.blocks)-1] = nil // The replica cannot derive the abort.
	return number, id
}

func (g *lossyGroup) requireReplay() stateMachine {
	g.Helper()
	machine := g.loadReplica("")
	if failure := g.replayEntries(machine, 0, len(g.log)); failure != nil {
		g.Fatal(failure)
	}
	return machine
}

func TestLeaderChangeOrAbortAfterMispredictedFailureDoesNotStopIntactLog(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		g := newLossyGroup(t)
		number := g.logMispredictedFailure()
		if isCancelled {
			g.cancelTransaction(number)
		} else {
			g.term++
			g.finishTransaction(number)
			g.decideTransaction(number)
		}
		machine := g.loadReplica("")
		g.requireEqualReplay(machine, 0, len(g.log))
		if failures := machine.state.GetUnverifiedFailures(); len(failures) > 0 {
			t.Errorf("with isCancelled=%t the unverified failures are %v, expected none", isCancelled, failures)
		}
	}
}

// A step with a Failure aborts without a Decision, which would be the evidence that a void step was once accepted.
func TestFailureAfterUnderivableMisreadIsLeftToNextLeader(t *testing.T) {
	g := newLossyGroup(t)
	number, _ := g.logUnderivableFailure()
	machine := g.requireReplay()
	state := g.loadReplica(g.writeSnapshot(machine.state, machine.data)).state
	g.state = state
	g.logFailure(number, newLockRecord(29)) // This repetition is stale.
	if failure := state.GetUnverifiedFailures()[number]; failure.GetCode() != abortcode.WorkerCrash {
		t.Fatalf("the unverified failure is %v, expected %s", failure, abortcode.WorkerCrash)
	}
	g.logFailure(number, newLockRecord(30))
	if state.FindTransaction(number) != nil || len(state.GetUnverifiedFailures()) > 0 {
		t.Error("the repeated failure has not ended the transaction")
	}
}

func TestOtherAbortAfterUnderivableFailureStopsDamagedGroup(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost", 10, 200)
	g.readValue("lost")
	_, id := g.logUnderivableFailure()
	g.applyEntry(&enginepb.Entry{Cancellations: []string{id}})
	g.requireStop("may have aborted")
}

// Each of the two logs equals, up to one record hash, a log for which the replica's result is right.
func TestKnownIssueUnverifiedFailureGetsWrongAbort(t *testing.T) {
	t.Run("intact log", func(t *testing.T) {
		g := newLossyGroup(t)
		number := g.logMispredictedFailure()
		var violation error
		if failure := g.requireReplay().state.GetUnverifiedFailures()[number]; failure != nil {
			violation = fmt.Errorf("the next leader aborts with %s, although that step was void", failure.Code)
		}
		testkit.ExpectFailure(t, violation)
	})
	t.Run("damaged log", func(t *testing.T) {
		g := newLossyGroup(t)
		_, id := g.logUnderivableFailure()
		g.applyEntry(&enginepb.Entry{Cancellations: []string{id}})
		testkit.ExpectFailure(t, g.compareOutcomes(g.loadReplica("").state, 0))
	})
}
