package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// moveRowsToDisk attaches a cell store to state, and spills all of its rows that are not in use.
func moveRowsToDisk(tb testing.TB, state *State, directory string, submitReads func(func())) *memory.CellStore {
	store := memory.NewCellStore(memory.CellStoreConfig{Files: rowstore.New(disk.OS{}, directory), CacheBytes: 1, SubmitReads: submitReads})
	tb.Cleanup(func() { testkit.RequireNoError(tb, store.GetFiles().Close()) })
	state.AttachCellStore(store)
	testkit.RequireNoError(tb, store.RunJobs())
	return store
}

// requireValidLoadFromSummaries fails if a derived index depends on the bodies of rows, which a restart does not read.
func requireValidLoadFromSummaries(t *testing.T, state *State) {
	fileSystem := simulation.NewDisk(1).Mount()
	attachStore := func(target *State) *memory.CellStore {
		store := memory.NewCellStore(memory.CellStoreConfig{Files: rowstore.New(fileSystem, "/rows"), CacheBytes: 1, KeepsAllSummaries: true})
		target.AttachCellStore(store)
		return store
	}
	spilled, loaded := reloadState(t, state), New(state.shared.Group, state.shared.GroupCount)
	testkit.RequireNoError(t, attachStore(spilled).RunJobs())
	copyParameters(loaded, spilled)
	loaded.AttachData(spilled.shared.Data)
	attachStore(loaded)
	var dump bytes.Buffer
	testkit.RequireNoError(t, spilled.Freeze().Dump(&dump))
	testkit.RequireNoError(t, loaded.Load(&dump))
	if err := loaded.CheckInvariants(); err != nil && fmt.Sprint(err) != fmt.Sprint(reloadState(t, state).CheckInvariants()) {
		t.Fatalf("a load from summaries violates an invariant, unlike one from memory: %v", err)
	}
}

func TestLaterStageIsIndexedAfterALoadFromSummaries(t *testing.T) {
	t.Parallel()
	c := newOrderingCluster(t, 1)
	c.executeStep = func(t *home.Transaction) []byte {
		if len(t.Pending) > 0 || t.GetCommittedStageCount() > 0 {
			return nil
		}
		completion := &programpb.Completion{Result: []byte("result"), Effects: []*programpb.Effect{{Kind: progress.EffectContinue}}}
		return wire.Encode(&programpb.Step{Completion: wire.Encode(completion)})
	}
	c.startWithOperations("id", repeatOperation(1, progress.OperationRead, keyspace.NewAddress(keyspace.Map, "name", "key"))...)
	c.runUntilIdle()
	if number, _ := c.states[0].home.FindTransactionNumber("id"); !c.states[0].HasContinued(number) {
		t.Fatal("the transaction has not reached its second stage")
	}
	requireValidLoadFromSummaries(t, c.states[0])
}

func countOwnReads(stores []*memory.CellStore) (ownCount, readAheadCount uint64) {
	for _, store := range stores {
		statistics := store.GetStatistics()
		ownCount, readAheadCount = ownCount+statistics.CachedReadCount+statistics.BlockingReadCount, readAheadCount+statistics.ReadAheadCount
	}
	return ownCount, readAheadCount
}

// newWorkloadOnDisk runs each read-ahead job at once.
func newWorkloadOnDisk(t *testing.T, groupCount int, load func(*standardWorkload)) (w *standardWorkload, stores []*memory.CellStore) {
	w = newStandardWorkload(t, groupCount, 4000)
	load(w)
	w.cluster.runUntilIdle()
	for _, state := range w.cluster.states {
		stores = append(stores, moveRowsToDisk(t, state, t.TempDir(), func(job func()) { job() }))
	}
	meter := &applyMeter{}
	w.cluster.applyEntry = func(state *State, encoded []byte) *Result {
		for length := range min(len(encoded), 300) {
			state.ReadAheadEntry(encoded[:length])
		}
		state.ReadAheadEntry(encoded)
		return meter.applyEntry(state, encoded)
	}
	return w, stores
}

func TestReadAheadCoversTheRowsOfSettlements(t *testing.T) {
	t.Parallel()
	for _, groupCount := range []int{1, 2} {
		w, stores := newWorkloadOnDisk(t, groupCount, func(*standardWorkload) {})
		for _, contract := range w.suspended[:2000] {
			w.cluster.sendProof(contract.getID(), contract.getCarrier())
		}
		w.cluster.runUntilIdle()
		if ownCount, readAheadCount := countOwnReads(stores); ownCount > 0 || readAheadCount < 2000 {
			t.Errorf("%d groups read %d rows in Apply and %d ahead, expected 0 and at least 2000", groupCount, ownCount, readAheadCount)
		}
	}
}

func TestReadAheadCoversALargeWakeUp(t *testing.T) {
	t.Parallel()
	const waiterCount = 2000
	var voyage benchmarkContract
	w, stores := newWorkloadOnDisk(t, 1, func(w *standardWorkload) {
		voyage = w.drawContract()
		w.runRounds(waiterCount, func(int) {
			w.startContract(benchmarkContract{w.random.Uint64(), voyage.carrier}, voyage.getID(), time.Hour)
		})
	})
	w.sendArrival(voyage)
	w.cluster.runUntilIdle()
	if ownCount, readAheadCount := countOwnReads(stores); ownCount > 64 || ownCount+readAheadCount < waiterCount {
		t.Errorf("the wake-up read %d rows in Apply and %d ahead, expected at most 64 of at least %d in Apply", ownCount, readAheadCount, waiterCount)
	}
}

// BenchmarkLoadFromSegments reports the time that a restart takes to load a snapshot whose rows are in the page cache.
func BenchmarkLoadFromSegments(b *testing.B) {
	state, directory := newStandardWorkload(b, 1, *benchmarkSuspendedCount).cluster.states[0], b.TempDir()
	moveRowsToDisk(b, state, directory, nil)
	var dump bytes.Buffer
	testkit.RequireNoError(b, state.Freeze().Dump(&dump))
	for b.Loop() {
		b.StopTimer()
		runtime.GC()
		loaded := New(0, 1)
		loaded.AttachData(state.shared.Data)
		moveRowsToDisk(b, loaded, directory, nil)
		b.StartTimer()
		testkit.RequireNoError(b, loaded.Load(bytes.NewReader(dump.Bytes())))
	}
}
