package replica

import (
	"bytes"
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueOpenTransactionKeepsItsMisreadAfterTheUpgrade(t *testing.T) {
	g := newLossyGroup(t)
	keys := g.writeLargeValues(1, 0)
	number := g.startReader(keys)
	reader := g.state.FindTransaction(number)
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{newSleep(1, 1000)}}),
	}}})
	g.version = formatversion.Version4
	g.applyEntry(&enginepb.Entry{})

	machine := g.loadReplica("")
	if failure := g.replayEntries(machine, 0, len(g.log)); failure != nil {
		t.Fatal(failure)
	}
	g.requireValue(machine, keys[0], 200)
	var violation error
	if open := machine.state.FindTransaction(number); open != nil && open.IsSuspended() && bytes.Equal(open.Record, newLockRecord(1, 0)) {
		violation = errors.New("the transaction will resume with an absent value, although its locked key has one")
	}
	testkit.ExpectFailure(t, violation)
}

// A cluster that is down accepts no pause, so the first entries of the upgraded leader precede every step of the operator.
func TestKnownIssueMisreadResumesBeforeAStoppedClusterCanBePaused(t *testing.T) {
	const sleepMicroseconds = 1_000_000
	g := newLossyGroup(t)
	number := g.startReader(g.writeLargeValues(1, 0))
	reader := g.state.FindTransaction(number)
	lastEntry := &enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{newSleep(1, sleepMicroseconds)}}),
	}}}
	g.applyEntry(lastEntry)

	machine := g.loadReplica("")
	if failure := g.replayEntries(machine, 0, len(g.log)); failure != nil {
		t.Fatal(failure)
	}
	machine.state.Apply(&enginepb.Entry{FormatVersion: g.version, Time: lastEntry.Time + 10*sleepMicroseconds, TimerBudget: 10})
	var violation error
	if open := machine.state.FindTransaction(number); open != nil && open.IsRunnable() && bytes.HasPrefix(open.Record, newLockRecord(1, 0)) {
		violation = errors.New("the first entry after the outage makes a transaction with a wrong read runnable")
	}
	testkit.ExpectFailure(t, violation)
}
