package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/maprepair"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startReader locks keys in one step. Each of timeouts adds a sleep for that number of entries.
func (g *lossyGroup) startReader(keys []string, timeouts ...int64) (number uint64) {
	var operations []*programpb.Operation
	for _, key := range keys {
		operations = append(operations, &programpb.Operation{
			Id: uint32(len(operations)), Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: getOrderAddress(key),
		})
	}
	for _, timeout := range timeouts {
		operations = append(operations, newSleep(len(operations), timeout))
	}
	return g.startTransaction(operations...)
}

func newSleep(id int, timeout int64) *programpb.Operation {
	return &programpb.Operation{Id: uint32(id), Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Timeout: timeout}
}

// writeLargeValues creates keyCount entries. Those at lostIndexes lose their value.
func (g *lossyGroup) writeLargeValues(keyCount int, lostIndexes ...int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("key-", index))
		if slices.Contains(lostIndexes, index) {
			g.writeValues(keys[index], 10)
		}
		g.writeValues(keys[index], 200+index)
	}
	return keys
}

// newLockRecord returns the record of startReader for the keys of writeLargeValues.
func newLockRecord(keyCount int, lostIndexes ...int) (record []byte) {
	for index := range keyCount {
		choice := &programpb.Choice{Operation: uint32(index), Kind: programpb.OperationKind_OPERATION_KIND_LOCK}
		if !slices.Contains(lostIndexes, index) {
			choice.Value = newValue(200 + index)
		}
		record = engine.AppendChoice(record, choice)
	}
	return record
}

func (g *lossyGroup) expireSleeps(number uint64) {
	for range 100 {
		g.applyEntry(&enginepb.Entry{TimerBudget: 10})
	}
	if count := len(g.state.FindTransaction(number).Pending); count > 0 {
		g.Fatalf("%d operations are still pending", count)
	}
}

func (g *lossyGroup) requireRestart() {
	g.Helper()
	failure := g.replayEntries(g.loadReplica(""), 0, len(g.log))
	if err, _ := failure.(error); !errors.Is(err, platform.ErrDamagedMemory) {
		g.Fatalf("the replay ends with %v, expected a restart", failure)
	}
}

func (g *lossyGroup) requireStop(expectedCause string) {
	g.Helper()
	message := fmt.Sprint(g.replayEntries(g.loadReplica(""), 0, len(g.log)))
	if !strings.Contains(message, expectedCause) || !strings.Contains(message, "restore a backup") {
		g.Fatalf("the replay ends with %q, expected %q and the remedy", message, expectedCause)
	}
}

// compareOutcomes applies the log from firstIndex to state, and returns an error at the first changed outcome.
func (g *lossyGroup) compareOutcomes(state *engine.State, firstIndex int) error {
	for index := firstIndex; index < len(g.log); index++ {
		var entry enginepb.Entry
		testkit.RequireNoError(g, engine.DecodeEntry(&entry, g.log[index]))
		state.SetLogTerm(g.terms[index])
		if !bytes.Equal(state.Apply(&entry).EncodedBlock, g.blocks[index]) {
			return fmt.Errorf("entry %d has other outcomes than on the leader", index)
		}
	}
	return nil
}

func TestOutvotedStepsAreVoidAfterTheRecordHasGrown(t *testing.T) {
	for _, isMajorityIntact := range []bool{false, true} {
		g := newLossyGroup(t)
		g.data.isIntact = isMajorityIntact
		keys, outvotedRecord := g.writeLargeValues(14, 0), newLockRecord(1)
		if isMajorityIntact {
			outvotedRecord = newLockRecord(1, 0)
		}
		number := g.startReader(keys[:1], 5, 10)
		g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
			Transaction: number, RecordHash: g.state.FindTransaction(number).HashRecord(outvotedRecord),
		}}})
		readLength := len(g.state.FindTransaction(number).Record)
		g.expireSleeps(number)
		g.logLastStep(number, append(outvotedRecord, g.state.FindTransaction(number).Record[readLength:]...))
		for range 20 {
			g.finishTransaction(g.startReader(keys[1:]))
		}
		g.term++
		g.finishTransaction(number)
		g.decideTransaction(number)
		g.requireRestart()
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

// The majority's step covers a timer that the outvoted step has cancelled, so no variant has its hash.
func TestUnexplainedStepOfLaterLeaderStopsReplay(t *testing.T) {
	g := newLossyGroup(t)
	g.data.isIntact = true
	number := g.startReader(g.writeLargeValues(1, 0), 5)
	g.logLastStep(number, newLockRecord(1, 0))
	g.expireSleeps(number)
	g.term++
	g.finishTransaction(number)
	g.decideTransaction(number)
	g.requireStop("competing steps")
}

// The second of three leaders is the outvoted one.
func TestCompetingStepsWithDecisionOfThirdLeaderStopReplay(t *testing.T) {
	g := newLossyGroup(t)
	g.data.isIntact = true
	number := g.startReader(g.writeLargeValues(1, 0))
	g.finishTransaction(number)
	g.term++
	g.logLastStep(number, newLockRecord(1, 0))
	g.term++
	g.decideTransaction(number)
	g.requireRestart()
	g.requireStop("competing steps")
}

func TestVoidStepsAndLeaderChangesDoNotStopIntactLog(t *testing.T) {
	g := newLossyGroup(t)
	number := g.startReader(g.writeLargeValues(3), 5)
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: g.state.FindTransaction(number).HashRecord(newLockRecord(3)),
	}}})
	g.expireSleeps(number)
	mispredicted := engine.AppendChoice(newLockRecord(3), &programpb.Choice{Operation: 3})
	g.term++
	g.logLastStep(number, mispredicted)
	g.logLastStep(number, newLockRecord(3))
	g.finishTransaction(number)
	g.logLastStep(number, mispredicted)
	g.term++
	g.decideTransaction(number)
	g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
}

func TestMisreadsAmongManyIntactValuesAreDerived(t *testing.T) {
	for _, lostIndexes := range [][]int{{0}, {29}, {0, 15}, {0, 15, 29}, {0, 7, 15, 22, 29}, {1, 2, 3, 5, 8, 9, 11, 13, 17, 19, 21, 23}} {
		g := newLossyGroup(t)
		number := g.startReader(g.writeLargeValues(30, lostIndexes...))
		g.finishTransaction(number)
		g.decideTransaction(number)
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

// regrowValues creates keyCount entries whose values all grow. Only those at lostIndexes are lost.
func (g *lossyGroup) regrowValues(keyCount int, lostIndexes ...int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("key-", index))
		g.data.isIntact = !slices.Contains(lostIndexes, index)
		g.writeValues(keys[index], 10, 200+index)
	}
	return keys
}

func TestKnownIssueManyMisreadsInOneStepStopReplay(t *testing.T) {
	g := newLossyGroup(t)
	number := g.startReader(g.regrowValues(30, 0, 7, 15, 22, 29))
	g.finishTransaction(number)
	g.decideTransaction(number)
	var violation error
	if failure := g.replayEntries(g.loadReplica(""), 0, len(g.log)); failure != nil {
		g.requireStop("cannot derive the values")
		violation = fmt.Errorf("the replay stops: %v", failure)
	}
	testkit.ExpectFailure(t, violation)
}

func (g *lossyGroup) logFailure(number uint64, record []byte) {
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: g.state.FindTransaction(number).HashRecord(record),
		Failure: &enginepb.Failure{Code: abortcode.WorkerCrash},
	}}})
}

func TestFailureAfterManyMisreadsIsKept(t *testing.T) {
	g := newLossyGroup(t)
	number := g.startReader(g.writeLargeValues(30, 0, 7, 15, 22, 29))
	g.logFailure(number, g.state.FindTransaction(number).Record)
	g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
}

func TestMispredictedFailureDoesNotStopIntactLog(t *testing.T) {
	for keyCount, termIncrement := range map[int]uint64{3: 1, 30: 0} {
		g := newLossyGroup(t)
		number := g.startReader(g.regrowValues(keyCount))
		g.logFailure(number, engine.AppendChoice(newLockRecord(keyCount), &programpb.Choice{Operation: uint32(keyCount)}))
		g.term += termIncrement
		g.finishTransaction(number)
		g.term++
		g.decideTransaction(number)
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

func TestSnapshotWithOutvotedStepStopsReplay(t *testing.T) {
	for _, isMajorityIntact := range []bool{false, true} {
		g, outvotedRecord := newLossyGroup(t), newLockRecord(1)
		g.data.isIntact = isMajorityIntact
		if isMajorityIntact {
			outvotedRecord = newLockRecord(1, 0)
		}
		number := g.startReader(g.writeLargeValues(1, 0))
		g.logLastStep(number, outvotedRecord)
		g.term++
		g.applyEntry(&enginepb.Entry{})
		machine, snapshotIndex := g.loadReplica(""), len(g.log)
		if failure := g.replayEntries(machine, 0, snapshotIndex); failure != nil {
			t.Fatal(failure)
		}
		directory := g.writeSnapshot(machine.state, machine.data)
		g.finishTransaction(number)
		g.decideTransaction(number)
		for _, expected := range []string{"the log repeats a step", "restore a backup"} {
			if message := fmt.Sprint(g.replayEntries(g.loadReplica(directory), snapshotIndex, len(g.log))); !strings.Contains(message, expected) {
				t.Errorf("the replay ends with %q, expected %q", message, expected)
			}
		}
	}
}

func TestRestoreDerivesOverwrittenCounterFromHistory(t *testing.T) {
	for _, isHistoryComplete := range []bool{true, false} {
		g := newLossyGroup(t)
		number := g.lockEntry("payer")
		g.finishTransaction(number, &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: payerAddress, Delta: 7})
		g.decideTransaction(number)
		firstIndex, expectedAmount, expectedStatus := 0, int64(57), maprepair.StatusCounterRestored
		if !isHistoryComplete {
			firstIndex, expectedAmount, expectedStatus = len(g.blocks), 5, maprepair.StatusCounterLost
		}
		g.startTransaction(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: payerAddress, Amount: 5})
		g.fundPayer()
		machine, statuses := g.restoreBackup(g.blocks[firstIndex:]...)
		if amount := engine.DecodeCounter(machine.state.GetValue(payerAddress)); amount != expectedAmount || statuses["payer"] != expectedStatus {
			t.Errorf("the counter has amount=%d and status=%s, expected %d and %s", amount, statuses["payer"], expectedAmount, expectedStatus)
		}
	}
}

// The backup has no history, as after its expiry.
func TestKnownIssueOverwrittenCounterLosesItsBalance(t *testing.T) {
	g := newLossyGroup(t)
	g.fundPayer()
	machine, _ := g.restoreBackup()
	var violation error
	if amount := engine.DecodeCounter(machine.state.GetValue(payerAddress)); amount != 50 {
		violation = fmt.Errorf("the restored counter has amount=%d, expected 50", amount)
	}
	testkit.ExpectFailure(t, violation)
}

var payerAddress = keyspace.NewAddress(keyspace.Counter, "orders", "payer")

// fundPayer deposits 50, and writes a map value whose loss would overwrite that counter.
func (g *lossyGroup) fundPayer() {
	number := g.lockEntry("payer")
	g.finishTransaction(number, &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: payerAddress, Delta: 50})
	g.decideTransaction(number)
	g.writeValues("payer", 10, 12700)
}

func TestReservationOfOverwrittenCounterStopsReplay(t *testing.T) {
	for name, test := range map[string]struct {
		balance, amount       byte
		isPredicted, hasSleep bool
		expectedCause         string
	}{
		"intact grant":        {balance: 50, amount: 30, isPredicted: true},
		"intact refusal":      {balance: 50, amount: 70, isPredicted: true},
		"predicted grant":     {balance: 10, amount: 30, isPredicted: true, expectedCause: "has overwritten a counter"},
		"refusal":             {balance: 10, amount: 30, expectedCause: "has overwritten a counter"},
		"refusal after sleep": {balance: 10, amount: 30, isPredicted: true, hasSleep: true, expectedCause: "competing steps"},
	} {
		t.Run(name, func(t *testing.T) {
			g := newLossyGroup(t)
			g.fundPayer()
			g.data.visible[string(payerAddress)] = []byte{test.balance}
			kind := programpb.OperationKind_OPERATION_KIND_RESERVE
			operations := []*programpb.Operation{{Kind: kind, Address: payerAddress, Amount: int64(test.amount)}}
			if test.hasSleep {
				operations = append(operations, newSleep(1, 5))
			}
			number := g.startTransaction(operations...)
			if test.isPredicted {
				g.logLastStep(number, engine.AppendChoice(nil, &programpb.Choice{Kind: kind}))
			}
			g.expireSleeps(number)
			g.finishTransaction(number)
			g.decideTransaction(number)
			if test.expectedCause == "" {
				g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
			} else {
				g.requireStop(test.expectedCause)
			}
		})
	}
}

func TestSupersededStepDiscardsOnlyEarlierConfirmedHashes(t *testing.T) {
	g := newLossyGroup(t)
	openCheck := func() *replayCheck {
		check, err := openReplayCheck(environment{}, g.config.FileSystem, g.config.Directory)
		testkit.RequireNoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(check.path), 0o700)))
		return check
	}
	confirmHash := func(check *replayCheck, index, hash uint64) {
		testkit.RequireNoError(t, check.checkEntry(index, hash))
		check.recordPeerHash(check.getLatestHash())
		testkit.RequireNoError(t, check.storeLastHash())
	}
	number := g.startReader(g.writeLargeValues(1, 0))
	g.logLastStep(number, newLockRecord(1))
	g.term++
	g.finishTransaction(number)

	first := openCheck()
	confirmHash(first, 8, 100)
	g.requireRestart()
	confirmHash(first, 9, 101)
	confirmHash(openCheck(), 8, 200)
	if err := openCheck().checkEntry(8, 100); !errors.Is(err, platform.ErrIrreproducibleState) {
		t.Errorf("another hash than that of the second replay returns %v, expected ErrIrreproducibleState", err)
	}
}

// A follower cannot distinguish a leader that alone has lost a value from a majority that has acknowledged the misread.
// Only its attestation refuses it, which three old nodes may not await.
func TestKnownIssueFollowerAdoptsMisreadOfOldLeader(t *testing.T) {
	g := newLossyGroup(t)
	number := g.startReader(g.writeLargeValues(1, 0))
	g.finishTransaction(number)
	machine := g.loadReplica("")
	g.requireEqualReplay(machine, 0, len(g.log))
	var violation error
	if !bytes.Equal(machine.state.FindTransaction(number).Record, newLockRecord(1)) {
		violation = errors.New("the follower's record lacks the committed value")
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueDowngradeLosesRegrownMapValue(t *testing.T) {
	upgraded, downgraded := newLossyGroup(t), newLossyGroup(t)
	upgraded.data.isIntact = true
	upgraded.writeValues("regrown", 10, 200)
	upgraded.readValue("regrown")
	testkit.ExpectFailure(t, upgraded.compareOutcomes(downgraded.state, 0))
}
