package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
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

// The log is intact. One leader logs the mispredicted failure, the raise and the step that proves the misprediction.
func TestStepAfterRaiseClearsUnverifiedFailure(t *testing.T) {
	g := newLossyGroup(t)
	number := g.logMispredictedFailure()
	g.state, g.version = g.requireReplay().state, formatversion.Version4
	g.applyEntry(&enginepb.Entry{})
	g.logLastStep(number, newLockRecord(29))
	if g.state.GetUnverifiedFailures()[number] == nil {
		t.Fatal("the raise or a void step has cleared the unverified failure")
	}
	g.finishTransaction(number)
	if !g.state.FindTransaction(number).NeedsDecision() {
		t.Fatal("the step after the raise was void")
	}
	if failure := g.state.GetUnverifiedFailures()[number]; failure != nil {
		t.Errorf("the next leader inherits the failure %s, although a later step was accepted", failure.Code)
	}
}

func TestSummaryOfNewLeaderHasUnverifiedFailure(t *testing.T) {
	g := newLossyGroup(t)
	number, _ := g.logUnderivableFailure()
	summary := stateview.NewCopier(g.requireReplay().state, 1).GetSummary()
	if failure := summary.InheritedFailures[number]; failure.GetCode() != abortcode.WorkerCrash {
		t.Errorf("the inherited failure is %v, expected %s", failure, abortcode.WorkerCrash)
	}
}

// A prediction is a prefix of the record and one more choice. A misread in that prefix leaves the failure unverified.
func TestFailureOnPredictedRecordIsNotInherited(t *testing.T) {
	const keyCount, prefixCount = 30, 20
	for name, logPrediction := range map[string]func(g *lossyGroup, number uint64, prefix []byte){
		"reordered answer": func(g *lossyGroup, number uint64, prefix []byte) {
			g.logFailure(number, append(prefix, newLockRecord(keyCount)[len(newLockRecord(keyCount-1)):]...))
		},
		"grant after a stale step": func(g *lossyGroup, number uint64, prefix []byte) {
			reservation := &programpb.Operation{
				Id: keyCount, Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Amount: 1, Digest: 7,
				Address: keyspace.NewAddress(keyspace.Counter, "orders", "account"),
			}
			granted := engine.AppendChoice(prefix, &programpb.Choice{Operation: keyCount, Kind: reservation.Kind, Digest: 7})
			g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
				Transaction: number, RecordHash: g.state.FindTransaction(number).HashRecord(prefix),
				Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{reservation}}),
			}, {
				Transaction: number, RecordHash: engine.HashTask(&programpb.Task{Record: granted, KnownOperationCount: keyCount + 1}),
				Failure: &enginepb.Failure{Code: abortcode.WorkerCrash},
			}}})
		},
	} {
		for _, lostIndexes := range [][]int{nil, {0, 7, 15}} {
			g := newLossyGroup(t)
			number := g.startReader(g.regrowValues(keyCount, lostIndexes...))
			logPrediction(g, number, newLockRecord(prefixCount, lostIndexes...))
			if failure := g.requireReplay().state.GetUnverifiedFailures()[number]; (failure == nil) != (lostIndexes == nil) {
				t.Errorf("%s: with lostIndexes=%v the unverified failure is %v", name, lostIndexes, failure)
			}
		}
	}
}

// A paused deployment delays the repetition of the failure beyond the raise.
func TestSnapshotAfterRaiseKeepsUnverifiedFailure(t *testing.T) {
	g := newLossyGroup(t)
	number, _ := g.logUnderivableFailure()
	machine := g.requireReplay()
	g.state, g.version = machine.state, formatversion.Version4
	g.applyEntry(&enginepb.Entry{})
	g.state = g.loadReplica(g.writeSnapshot(machine.state, machine.data)).state
	if failure := g.state.GetUnverifiedFailures()[number]; failure.GetCode() != abortcode.WorkerCrash {
		t.Fatalf("the unverified failure is %v, expected %s", failure, abortcode.WorkerCrash)
	}
	g.logFailure(number, newLockRecord(30))
	if encoded := g.state.EncodeStepHistories(); encoded != nil {
		t.Errorf("the step histories have %d bytes after the abort, expected none", len(encoded))
	}
}

// discardingLoop runs no job.
type discardingLoop struct{ manualLoop }

func (*discardingLoop) Submit(platform.Queue, func() func()) {}

// The old leader has reported the abort. A backup has no step histories, so its restore would run the step again.
func TestCheckpointIsRefusedUntilUnverifiedFailureIsRepeated(t *testing.T) {
	for _, version := range []uint32{formatversion.MinActive, formatversion.Version4} {
		g := newLossyGroup(t)
		g.config.Loop = &discardingLoop{}
		number, id := g.logUnderivableFailure()
		machine := g.requireReplay()
		if g.state.FindTransaction(number) != nil || machine.state.GetUnverifiedFailures()[number] == nil {
			t.Fatal("expected an abort on the old leader, and an unverified failure on the upgraded replica")
		}
		g.state, g.version = machine.state, version
		g.applyEntry(&enginepb.Entry{})
		checkpoints := newCheckpointer(environment{loop: g.config.Loop, logger: g.config.Logger},
			g.config.FileSystem, g.config.Directory, &machine, nil, nil, nil)

		checkpoints.handleCut(1, &enginepb.Entry{BackupCut: &enginepb.BackupCut{Epoch: 1}}, 0, 0)
		if _, err := checkpoints.findCheckpoint(1, false); err == nil || !strings.Contains(err.Message, id) {
			t.Fatalf("under version %d findCheckpoint returns %v, expected an error that names %q", version, err, id)
		}
		g.logFailure(number, newLockRecord(30))
		checkpoints.handleCut(2, &enginepb.Entry{BackupCut: &enginepb.BackupCut{Epoch: 2}}, 0, 0)
		if _, err := checkpoints.findCheckpoint(2, false); err != nil {
			t.Errorf("under version %d findCheckpoint returns %v after the abort", version, err)
		}
		g.restoreState(machine)
		g.applyEntry(&enginepb.Entry{Resumption: &enginepb.Resumption{}})
		if g.state.FindTransaction(number) != nil {
			t.Errorf("under version %d transaction %q is open after the restore, although it aborted before the backup", version, id)
		}
	}
}

// suspendReader leaves a transaction that has run a step on the values of keys. That step issues operations.
func (g *lossyGroup) suspendReader(keys []string, operations ...*programpb.Operation) (number uint64) {
	number = g.startReader(keys)
	reader := g.state.FindTransaction(number)
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Operations: operations}),
	}}})
	return number
}

// A snapshot of the previous release has no step histories, which would show that a step has run on the large values.
func TestFailureIsNotInheritedForValuesReadBeforeSuspension(t *testing.T) {
	const keyCount = 30
	g := newLossyGroup(t)
	number := g.suspendReader(g.regrowValues(keyCount), newSleep(keyCount, 50))
	machine, firstIndex := g.loadReplica(g.writeDamagedSnapshot()), len(g.log)
	g.writeValues("unrelated", 200)
	g.expireSleeps(number)
	g.logFailure(number, engine.AppendChoice(newLockRecord(keyCount), &programpb.Choice{
		Operation: keyCount, Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Value: []byte("late message"),
	}))
	g.requireEqualReplay(machine, firstIndex, len(g.log))
	if failure := machine.state.GetUnverifiedFailures()[number]; failure != nil {
		t.Errorf("the next leader aborts with %s, although that step was void", failure.Code)
	}
}

func TestFailureIsInheritedForValuesReadAfterSuspension(t *testing.T) {
	const keyCount = 30
	g := newLossyGroup(t)
	keys := g.regrowValues(2*keyCount, 30, 37, 45, 52, 59)
	var locks []*programpb.Operation
	for index := keyCount; index < len(keys); index++ {
		locks = append(locks, &programpb.Operation{
			Id: uint32(index), Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: getOrderAddress(keys[index]), Exclusive: true,
		})
	}
	holder := g.startTransaction(locks...)
	number := g.suspendReader(keys[:keyCount], append(locks, newSleep(len(keys), 1))...)
	g.applyEntry(&enginepb.Entry{TimerBudget: 10})
	g.applyEntry(&enginepb.Entry{TimerBudget: 10})
	if reader := g.state.FindTransaction(number); !reader.IsRunnable() || len(reader.Pending) != keyCount {
		t.Fatalf("%d operations are pending, expected only the %d locks", len(reader.Pending), keyCount)
	}
	g.cancelTransaction(holder)
	g.logFailure(number, g.state.FindTransaction(number).Record)
	state := g.loadReplica("").state
	for _, encoded := range g.log {
		var entry enginepb.Entry
		testkit.RequireNoError(t, engine.DecodeEntry(&entry, encoded))
		state.Apply(&entry)
	}
	if failure := state.GetUnverifiedFailures()[number]; failure.GetCode() != abortcode.WorkerCrash {
		t.Errorf("the unverified failure is %v, expected %s", failure, abortcode.WorkerCrash)
	}
}

// No step has run on the large values, so the choice that follows them does not verify the record.
func TestFailureIsInheritedIfAbsentValueFollowsMisreads(t *testing.T) {
	g := newLossyGroup(t)
	number := g.startReader(append(g.regrowValues(30, 0, 7, 15, 22, 29), "absent"))
	g.logFailure(number, g.state.FindTransaction(number).Record)
	g.blocks[len(g.blocks)-1] = nil // The replica cannot derive the abort.
	if failure := g.requireReplay().state.GetUnverifiedFailures()[number]; failure.GetCode() != abortcode.WorkerCrash {
		t.Errorf("the unverified failure is %v, expected %s", failure, abortcode.WorkerCrash)
	}
}
