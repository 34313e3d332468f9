package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// exportMachine seals the only group of a cluster.
func (g *lossyGroup) exportMachine(machine stateMachine) *exportpb.Batch {
	return g.exportCheckpoint(&LoadedCheckpoint{machine: machine, lostValues: &lostValueHandler{}})
}

func (g *lossyGroup) exportCheckpoint(checkpoint *LoadedCheckpoint) *exportpb.Batch {
	rows := &exportpb.Batch{}
	testkit.RequireNoError(g, SealCheckpoints([]*LoadedCheckpoint{checkpoint}, nil))
	testkit.RequireNoError(g, checkpoint.Export(func(batch *exportpb.Batch) error { return rows.UnmarshalVT(wire.Encode(batch)) }))
	return rows
}

// exportBackup takes blocks as the history.
func (g *lossyGroup) exportBackup(blocks ...[]byte) *exportpb.Batch {
	checkpoint, err := LoadCheckpoint(g.config, g.writeDamagedSnapshot())
	testkit.RequireNoError(g, err)
	testkit.RequireNoError(g, checkpoint.CompleteRepair(func(visit func([]byte) error) (err error) {
		for _, block := range blocks {
			err = errors.Join(err, visit(block))
		}
		return err
	}))
	return g.exportCheckpoint(checkpoint)
}

func requireQuarantinedKeys(t *testing.T, rows *exportpb.Batch, expected ...string) {
	t.Helper()
	var keys []string
	for _, key := range rows.QuarantinedKeys {
		_, keyParts := keyspace.SplitAddress(key.Address)
		keys = append(keys, keyParts[0])
	}
	if !slices.Equal(keys, expected) {
		t.Errorf("the quarantined keys are %q, expected %q", keys, expected)
	}
}

func requireReaders(t *testing.T, rows *exportpb.Batch, expected ...uint64) {
	t.Helper()
	var numbers []uint64
	for _, transaction := range rows.Transactions {
		if transaction.MayHaveReadDamagedKey {
			numbers = append(numbers, transaction.Number)
		}
	}
	if !slices.Equal(numbers, expected) {
		t.Errorf("the held transactions are %v, expected %v", numbers, expected)
	}
}

func TestExactlyTheUnprovenKeysAreQuarantined(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost", 10, 200)
	requireQuarantinedKeys(t, g.exportMachine(g.loadReplica(g.writeDamagedSnapshot())), "lost")
	requireQuarantinedKeys(t, g.exportBackup(g.blocks...))
	requireQuarantinedKeys(t, g.exportMachine(g.requireReplay()))

	g = newLossyGroup(t)
	g.data.isIntact = true
	g.writeValues("grown", 10, 200, 20)
	requireQuarantinedKeys(t, g.exportMachine(g.requireReplay()))

	for key, byteCounts := range map[string][]int{"deleted": {10, 200, 0}, "replaced": {10, 200, 20}, "lost-twice": {10, 200, 20, 201}} {
		g := newLossyGroup(t)
		g.writeValues("intact", 300)
		g.writeValues(key, byteCounts...)
		requireQuarantinedKeys(t, g.exportMachine(g.loadReplica(g.writeDamagedSnapshot())), key)
		requireQuarantinedKeys(t, g.exportBackup(), key)
		requireQuarantinedKeys(t, g.exportBackup(g.blocks...), key)
		requireQuarantinedKeys(t, g.exportMachine(g.requireReplay()), key)
	}
}

func TestOverwrittenCounterIsQuarantined(t *testing.T) {
	g := newLossyGroup(t)
	g.fundPayer()
	isCounter := func(key *exportpb.QuarantinedKey) bool { return slices.Equal(key.Address, payerAddress) }
	if keys := g.exportBackup().QuarantinedKeys; !slices.ContainsFunc(keys, isCounter) {
		t.Errorf("the quarantined keys are %v, expected the counter", keys)
	}
}

func (g *lossyGroup) suspendInSleep(number uint64, sleepMicroseconds int64) uint64 {
	reader := g.state.FindTransaction(number)
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{newSleep(1, sleepMicroseconds)}}),
	}}})
	return number
}

func TestExactlyTheWrongReadersAreHeld(t *testing.T) {
	g := newLossyGroup(t)
	keys := g.writeLargeValues(3, 0, 2)
	suspended := g.suspendInSleep(g.startReader(keys[:1]), 1000)
	g.suspendInSleep(g.startReader(keys[1:2]), 1000)
	finished := g.lockEntry(keys[2])
	g.finishTransaction(finished, newWrite(keys[2], 20))
	for _, rows := range []*exportpb.Batch{
		g.exportMachine(g.requireReplay()), g.exportMachine(g.loadReplica(g.writeDamagedSnapshot())), g.exportBackup(g.blocks...),
	} {
		requireReaders(t, rows, suspended, finished)
		if !slices.ContainsFunc(rows.Values, func(value *exportpb.Value) bool { return slices.Equal(value.Content, newValue(202)) }) {
			t.Error("the key of the undecided transaction lacks its committed value")
		}
	}
}

func TestHeldGroupRunsNoTimerStepOrCommit(t *testing.T) {
	g := newLossyGroup(t)
	keys := g.writeLargeValues(2, 0, 1)
	suspended, runnable, finished := g.suspendInSleep(g.startReader(keys[:1]), 1000), g.startReader(keys[:1]), g.lockEntry(keys[1])
	g.finishTransaction(finished, newWrite(keys[1], 20))
	g.state, g.version = g.requireReplay().state, formatversion.Version4
	for _, entry := range g.state.NewHoldEntries() {
		g.state.Apply(entry)
	}
	g.finishTransaction(runnable)
	g.state.Apply(&enginepb.Entry{
		FormatVersion: g.version, Time: g.state.GetTime() + 1_000_000, TimerBudget: 10,
		Decisions: []*enginepb.Decision{{Transaction: finished, Attesters: 0b111}},
	})
	if !g.state.FindTransaction(suspended).IsSuspended() || !g.state.FindTransaction(runnable).IsRunnable() || g.state.FindTransaction(finished) == nil {
		t.Fatal("a transaction has advanced during the hold")
	}
	g.state.Apply(&enginepb.Entry{FormatVersion: g.version, Time: g.state.GetTime() + 1_000_000, TimerBudget: 10, UpgradeHold: &enginepb.UpgradeHold{}})
	if !g.state.FindTransaction(suspended).IsRunnable() || g.state.FindTransaction(finished) != nil {
		t.Error("the timer or the commit has not followed the end of the hold")
	}
}

func TestHoldUnifiesReplicasThatHaveRepairedDifferently(t *testing.T) {
	for leader := range 3 {
		g := newLossyGroup(t)
		g.writeValues("deleted", 10, 200, 0)
		earlier, snapshotIndex := g.loadReplica(g.writeDamagedSnapshot()), len(g.log)
		g.writeValues("deleted-later", 10, 201, 0)
		if failure := g.replayEntries(earlier, snapshotIndex, len(g.log)); failure != nil {
			t.Fatal(failure)
		}
		machines := []stateMachine{g.requireReplay(), earlier, g.loadReplica(g.writeDamagedSnapshot())}
		entries, hashes := machines[leader].state.NewHoldEntries(), map[uint64]bool{}
		for _, machine := range machines {
			for _, entry := range entries {
				machine.state.Apply(entry)
			}
			hashes[machine.state.GetHash()] = true
		}
		if len(hashes) != 1 {
			t.Errorf("after the entries of replica %d there are %d states, expected 1", leader, len(hashes))
		}
	}
}

func TestUnprovenLogIsRefused(t *testing.T) {
	inOneGroup := func(writeLog func(*lossyGroup)) *lossyGroup {
		g := newLossyGroup(t)
		writeLog(g)
		return g
	}
	reserving := newClusterAfterReads(t, 6, 200, largeValueBytes)
	reserving.startReservation()
	for name, g := range map[string]*lossyGroup{
		"unanswered fetch":     inOneGroup(func(g *lossyGroup) { g.fetchAfterUnderivableMisread() }),
		"mispredicted failure": inOneGroup(func(g *lossyGroup) { g.logMispredictedFailure() }),
		"underivable failure": inOneGroup(func(g *lossyGroup) {
			_, id := g.logUnderivableFailure()
			g.applyEntry(&enginepb.Entry{Cancellations: []string{id}})
			g.state = g.loadReplica("").state
			_ = g.compareOutcomes(g.state, 0) // The replica has the cancellation as the outcome.
			if g.state.CheckLogProven() == nil {
				t.Error("a log with an unverified failure before a cancellation is accepted")
			}
			g.log = g.log[:len(g.log)-1]
		}),
		"record with a longer value": inOneGroup(func(g *lossyGroup) {
			g.writeValues("lost", largeValueBytes, 10, 200)
			g.data.visible[string(getOrderAddress("lost"))] = newValue(largeValueBytes)
			g.startOversizedReader()
			g.blocks[len(g.blocks)-1] = nil // The replica cannot derive the abort.
		}),
		"answers with a longer value": newClusterWithLongerMisreads(t).groups[0],
		"refusal in flight":           reserving.groups[0],
	} {
		if err := g.requireReplay().state.CheckLogProven(); err == nil || !strings.Contains(err.Error(), "restore a backup") {
			t.Errorf("%s: the check returns %v, expected a refusal with the remedy", name, err)
		}
	}
}

func TestLogWithDerivedMisreadsIsProven(t *testing.T) {
	g := newLossyGroup(t)
	g.writeLossSequences()
	g.lockEntry("lost")
	testkit.RequireNoError(t, g.requireReplay().state.CheckLogProven())
}
