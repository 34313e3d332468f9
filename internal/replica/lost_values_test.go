package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/maprepair"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// lossyData models the data store of the release of format version 3, with cache slots that fit every value.
type lossyData struct {
	// visible has what a read returns, and database what a checkpoint has.
	visible, database map[string][]byte
	hash              uint64
	// readsOlderValue models an incomplete cache, which falls back to the database.
	readsOlderValue bool
	isIntact        bool
}

func (d *lossyData) Get(address []byte) []byte                  { return d.visible[string(address)] }
func (d *lossyData) ViewHashed(address memory.HashedKey) []byte { return d.Get(address.Bytes) }
func (d *lossyData) Put(address, value []byte) {
	d.Replace(memory.HashKey(address), d.Get(address), value)
}
func (d *lossyData) Prefetch([]memory.HashedKey) {}
func (d *lossyData) Err() error                  { return nil }
func (d *lossyData) GetHash() uint64             { return d.hash }

func (d *lossyData) Replace(key memory.HashedKey, previous, value []byte) {
	address, value := string(key.Bytes), bytes.Clone(value)
	d.hash += datastore.HashItem(key.Bytes, value) - datastore.HashItem(key.Bytes, previous)
	length := binary.AppendUvarint(nil, uint64(len(value)))
	growth := len(length) - len(binary.AppendUvarint(nil, uint64(len(previous))))
	if d.isIntact || growth <= 0 || len(previous) == 0 {
		d.visible[address], d.database[address] = value, value
		return
	}
	d.database[string(length[len(length)-growth:])+address[growth:]] = value
	if !d.readsOlderValue {
		delete(d.visible, address)
	}
}

// lossyGroup writes a log as a leader of that release.
type lossyGroup struct {
	*testing.T
	data    *lossyData
	state   *engine.State
	version uint32
	term    uint64
	// log, blocks, hashes and terms have one element per entry.
	log, blocks   [][]byte
	hashes, terms []uint64
	config        Config
	messages      strings.Builder
}

func newLossyGroup(t *testing.T) *lossyGroup {
	g := &lossyGroup{
		T: t, data: &lossyData{visible: map[string][]byte{}, database: map[string][]byte{}}, state: engine.New(0, 1),
		version: formatversion.MinActive, term: 1,
	}
	g.state.AttachData(g.data)
	g.config = Config{
		GroupCount: 1, FileSystem: disk.OS{}, Engine: memorykv.NewEngine(disk.OS{}), Directory: t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(&g.messages, nil)),
	}
	return g
}

func getOrderAddress(key string) []byte { return keyspace.NewAddress(keyspace.Map, "orders", key) }

func newValue(byteCount int) []byte { return bytes.Repeat([]byte{byte(byteCount)}, byteCount) }

func (g *lossyGroup) applyEntry(entry *enginepb.Entry) {
	entry.FormatVersion, entry.Time = g.version, 1_800_000_000_000_000+int64(len(g.log))
	g.log, g.terms = append(g.log, wire.Encode(entry)), append(g.terms, g.term)
	g.blocks = append(g.blocks, g.state.Apply(entry).EncodedBlock)
	g.hashes = append(g.hashes, g.state.GetAttestedHash())
}

// findLocalID extends id until this group is its home.
func (g *lossyGroup) findLocalID(id string) string {
	for g.state.GetShardMap().GetHome(id) != g.config.Self.Group {
		id += "x"
	}
	return id
}

func (g *lossyGroup) startTransaction(operations ...*programpb.Operation) (number uint64) {
	id, step := g.findLocalID(fmt.Sprint("transaction-", len(g.log))), &programpb.Step{Operations: operations}
	g.applyEntry(&enginepb.Entry{Starts: []*enginepb.Start{{Id: id, Step: &enginepb.Step{Progress: wire.Encode(step)}}}})
	number, _ = g.state.FindTransactionNumber(id)
	return number
}

func (g *lossyGroup) lockEntry(key string) (number uint64) {
	return g.startTransaction(&programpb.Operation{
		Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: getOrderAddress(key), Exclusive: true,
	})
}

// logLastStep ends a program with record as its result.
func (g *lossyGroup) logLastStep(number uint64, record []byte, effects ...*programpb.Effect) {
	completion := wire.Encode(&programpb.Completion{Result: record, Effects: effects})
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, RecordHash: g.state.FindTransaction(number).HashRecord(record),
		Progress: wire.Encode(&programpb.Step{Completion: completion}),
	}}})
}

func (g *lossyGroup) finishTransaction(number uint64, effects ...*programpb.Effect) {
	g.logLastStep(number, g.state.FindTransaction(number).Record, effects...)
}

func (g *lossyGroup) decideTransaction(number uint64) {
	g.applyEntry(&enginepb.Entry{Decisions: []*enginepb.Decision{{Transaction: number, Attesters: 0b111}}})
	if g.blocks[len(g.blocks)-1] == nil {
		g.Fatalf("transaction %d has no outcome", number)
	}
}

func newWrite(key string, byteCount int) *programpb.Effect {
	return &programpb.Effect{
		Kind: programpb.EffectKind_EFFECT_KIND_WRITE, Address: getOrderAddress(key), Value: newValue(byteCount),
	}
}

// writeValues commits one transaction per length. Zero deletes.
func (g *lossyGroup) writeValues(key string, byteCounts ...int) {
	for _, byteCount := range byteCounts {
		number := g.lockEntry(key)
		g.finishTransaction(number, newWrite(key, byteCount))
		g.decideTransaction(number)
	}
}

// readValue commits a locked and an unlocked read.
func (g *lossyGroup) readValue(key string) {
	for _, kind := range []programpb.OperationKind{
		programpb.OperationKind_OPERATION_KIND_LOCK, programpb.OperationKind_OPERATION_KIND_READ,
	} {
		number := g.startTransaction(&programpb.Operation{Kind: kind, Address: getOrderAddress(key)})
		g.finishTransaction(number)
		g.decideTransaction(number)
	}
}

func (g *lossyGroup) writeSnapshot(state *engine.State, data *datastore.Store) (directory string) {
	directory = g.TempDir()
	testkit.RequireNoError(g, data.WriteCheckpoint(filepath.Join(directory, checkpointDirectoryName)))
	frozen := state.Freeze()
	defer frozen.Release()
	testkit.RequireNoError(g, newStateLoader(g.config).dumpMemory(frozen, directory))
	testkit.RequireNoError(g, newStateLoader(g.config).writeStepHistories(state.EncodeStepHistories(), directory))
	return directory
}

func (g *lossyGroup) writeDamagedSnapshot() (directory string) {
	data := g.loadReplica("").data
	for address, value := range g.data.database {
		data.Put([]byte(address), value)
	}
	return g.writeSnapshot(g.state, data)
}

func (g *lossyGroup) loadReplica(directory string) stateMachine {
	g.Helper()
	machine, err := newStateLoader(g.config).loadState(directory)
	testkit.RequireNoError(g, err)
	return machine
}

// replayEntries returns the value of a panic in Apply. The outcomes and records must be those of the leader.
func (g *lossyGroup) replayEntries(machine stateMachine, firstIndex, endIndex int) (failure any) {
	defer func() { failure = recover() }()
	for index := firstIndex; index < endIndex; index++ {
		var entry enginepb.Entry
		testkit.RequireNoError(g, engine.DecodeEntry(&entry, g.log[index]))
		machine.state.SetLogTerm(g.terms[index])
		if !bytes.Equal(machine.state.Apply(&entry).EncodedBlock, g.blocks[index]) {
			g.Fatalf("entry %d has other outcomes than on the leader", index)
		}
	}
	return nil
}

func (g *lossyGroup) requireEqualReplay(machine stateMachine, firstIndex, endIndex int) {
	g.Helper()
	if failure := g.replayEntries(machine, firstIndex, endIndex); failure != nil {
		g.Fatal(failure)
	}
	if machine.state.GetAttestedHash() != g.hashes[endIndex-1] {
		g.Fatalf("the state hash after entry %d differs from the leader's", endIndex-1)
	}
}

func (g *lossyGroup) requireValue(machine stateMachine, key string, byteCount int) {
	g.Helper()
	if value := machine.state.GetValue(getOrderAddress(key)); !bytes.Equal(value, newValue(byteCount)) {
		g.Errorf("key %q has %d bytes, expected %d", key, len(value), byteCount)
	}
}

var lossSequences = map[string][]int{
	"lost":           {10, 200},
	"lost-large":     {200, 17000},
	"lost-with-name": {10, 17000},
	"rewritten":      {11, 201, 20},
	"deleted":        {12, 202, 0},
	"reverted":       {13, 203, 13},
}

func (g *lossyGroup) writeLossSequences() {
	for _, key := range slices.Sorted(maps.Keys(lossSequences)) {
		g.writeValues(key, lossSequences[key]...)
		g.readValue(key)
	}
}

func TestLogWithLostValuesKeepsOutcomesAndHashes(t *testing.T) {
	for _, readsOlderValue := range []bool{false, true} {
		g := newLossyGroup(t)
		g.data.readsOlderValue = readsOlderValue
		g.writeLossSequences()
		machine := g.loadReplica("")
		g.requireEqualReplay(machine, 0, len(g.log))
		for key, byteCounts := range lossSequences {
			g.requireValue(machine, key, byteCounts[len(byteCounts)-1])
		}
		if count := strings.Count(g.messages.String(), "transaction=transaction-"); count != 9 {
			t.Errorf("%d misreads are logged, expected 9", count)
		}
	}
}

func TestReplicaFollowsLostValuesAcrossItsOwnSnapshots(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("rewritten", 10, 200, 20)
	g.writeValues("deleted", 10, 200, 0)
	machine := g.loadReplica("")
	for index := range g.log {
		g.requireEqualReplay(machine, index, index+1)
		machine = g.loadReplica(g.writeSnapshot(machine.state, machine.data))
	}
	g.requireValue(machine, "rewritten", 20)
	g.requireValue(machine, "deleted", 0)
}

func TestStepOnAbsentValueIsVoidUnderVersion4(t *testing.T) {
	g := newLossyGroup(t)
	g.version = formatversion.Version4
	g.writeValues("lost", 10, 200)
	number := g.lockEntry("lost")
	g.finishTransaction(number)
	machine := g.loadReplica("")
	if g.replayEntries(machine, 0, len(g.log)) != nil || !machine.state.FindTransaction(number).IsRunnable() {
		t.Error("the transaction does not wait for another step")
	}
}

// The snapshot has only one of two lost values, and a full audit precedes the evidence of a misread.
func TestVersion4UnifiesHashesOfReplicasWithDifferentSnapshots(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost-twice", 10, 200, 20, 201, 30)
	g.writeValues("rewritten", 10, 200)
	number := g.lockEntry("rewritten")
	g.applyEntry(&enginepb.Entry{FullAudit: true})
	g.finishTransaction(number, newWrite("rewritten", 20))
	g.decideTransaction(number)
	replayed, repaired := g.loadReplica(""), g.loadReplica(g.writeDamagedSnapshot())
	if g.replayEntries(replayed, 0, len(g.log)) != nil || replayed.data.GetHash() == repaired.data.GetHash() {
		t.Fatal("expected a complete replay to another hash than the snapshot's")
	}
	g.version = formatversion.Version4
	g.applyEntry(&enginepb.Entry{})
	for _, machine := range []stateMachine{replayed, repaired} {
		if failure := g.replayEntries(machine, len(g.log)-1, len(g.log)); failure != nil {
			t.Fatal(failure)
		}
	}
	if replayed.state.GetHash() != repaired.state.GetHash() {
		t.Error("the state hashes differ under version 4")
	}
}

// The deletion of a value that is already lost changes neither the data nor its hash.
func TestKnownIssueRepairRestoresMapEntryThatWasDeletedAfterItsLoss(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("deleted", 10, 200, 0)
	var violation error
	if value := g.loadReplica(g.writeDamagedSnapshot()).state.GetValue(getOrderAddress("deleted")); value != nil {
		violation = fmt.Errorf("the deleted entry has %d bytes", len(value))
	}
	testkit.ExpectFailure(t, violation)
}

// The snapshot has only one of two lost values of similar length, so its hash cannot order the values of any key.
func TestKnownIssueUnverifiedRepairKeepsOlderMapValue(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost-twice", 10, 200, 20, 201)
	var violation error
	if value := g.loadReplica(g.writeDamagedSnapshot()).state.GetValue(getOrderAddress("lost-twice")); len(value) != 201 {
		violation = fmt.Errorf("the entry has %d bytes, expected 201", len(value))
	}
	testkit.ExpectFailure(t, violation)
}

func TestReplayStopsAtUnknownMisreadValue(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost", 5, 10, 200)
	g.data.visible[string(getOrderAddress("lost"))] = newValue(7)
	g.readValue("lost")
	failure := g.replayEntries(g.loadReplica(""), 0, len(g.log))
	if !strings.Contains(fmt.Sprint(failure), engine.LostMapValuesRemedy) {
		t.Errorf("the replay ends with %v, expected a panic with the remedy", failure)
	}
}

// One leader has lost the value and the majority has not, or the reverse. The majority's leader repeats the step.
func TestStepOfOutvotedLeaderIsVoidAfterRestart(t *testing.T) {
	for _, isMajorityIntact := range []bool{false, true} {
		g := newLossyGroup(t)
		g.data.isIntact = isMajorityIntact
		g.writeValues("lost", 10, 200)
		choice := &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_LOCK}
		if !isMajorityIntact {
			choice.Value = newValue(200)
		}
		number := g.lockEntry("lost")
		g.logLastStep(number, engine.AppendChoice(nil, choice))
		g.term++
		g.finishTransaction(number)
		g.decideTransaction(number)
		failure, _ := g.replayEntries(g.loadReplica(""), 0, len(g.log)).(error)
		if !errors.Is(failure, platform.ErrDamagedMemory) {
			t.Fatalf("the first replay ends with %v, expected a restart", failure)
		}
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

func TestSnapshotWithLostValuesIsRepaired(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("intact", 300)
	keys := []string{"lost", "lost-large", "lost-with-name", "rewritten"}
	for _, key := range keys {
		g.writeValues(key, lossSequences[key]...)
	}
	g.writeValues("in-use", 10, 200)
	number := g.lockEntry("in-use")
	g.finishTransaction(number, newWrite("in-use", 30))
	directory, snapshotIndex := g.writeDamagedSnapshot(), len(g.log)
	g.decideTransaction(number)
	for _, key := range keys {
		g.readValue(key)
	}

	machine := g.loadReplica(directory)
	g.requireEqualReplay(machine, snapshotIndex, len(g.log))
	machine = g.loadReplica(g.writeSnapshot(machine.state, machine.data))
	for _, key := range keys {
		g.requireValue(machine, key, lossSequences[key][len(lossSequences[key])-1])
	}
	g.requireValue(machine, "in-use", 30)
	g.requireValue(machine, "intact", 300)
	paths, _ := filepath.Glob(filepath.Join(g.config.Directory, "map-repair-*.txt"))
	if len(paths) != 1 {
		t.Fatalf("the reports are %q, expected one", paths)
	}
	report, _ := os.ReadFile(paths[0])
	for _, expected := range []string{`restored map="orders" key="lost" `, `replaced map="orders" key="rewritten" `} {
		if !bytes.Contains(report, []byte(expected)) {
			t.Errorf("the report lacks %s", expected)
		}
	}
}

// restoreBackup returns the state of a restored cluster, and the status of each key. blocks is the history.
func (g *lossyGroup) restoreBackup(blocks ...[]byte) (stateMachine, map[string]maprepair.Status) {
	directory := g.writeDamagedSnapshot()
	loaded, err := LoadCheckpoint(g.config, directory)
	testkit.RequireNoError(g, err)
	if loaded.DescribeCheckpoint().StateHash != g.state.GetHash() {
		g.Error("the checkpoint's description has another state hash than the manifest")
	}
	testkit.RequireNoError(g, loaded.CompleteRepair(func(visit func([]byte) error) (err error) {
		for _, block := range slices.Backward(blocks) {
			err = errors.Join(err, visit(block))
		}
		return err
	}))
	statuses := map[string]maprepair.Status{}
	for _, finding := range loaded.GetRepairReport().Findings {
		_, keyParts := keyspace.SplitAddress(finding.Address)
		statuses[keyParts[0]] = finding.Status
	}
	testkit.RequireNoError(g, errors.Join(loaded.MarkRestored("backup"), loaded.Close()))
	machine := g.loadReplica(directory)
	testkit.RequireNoError(g, machine.state.CheckInvariants())
	return machine, statuses
}

func TestHashIdentifiesTheNameAndTheOrderOfLostValues(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("only", 10, 17000)
	delete(g.data.database, string(getOrderAddress("only")))
	machine, _ := g.restoreBackup()
	g.requireValue(machine, "only", 17000)

	for index := range 50 {
		g.writeValues(fmt.Sprint(index), 10, 200)
	}
	for index := range 50 {
		g.writeValues(fmt.Sprint("large-", index), 10, 200, 210)
	}
	g.writeValues("7", 20)
	g.writeValues("31", 20)
	machine, statuses := g.restoreBackup()
	for key, byteCount := range map[string]int{"6": 200, "7": 20, "31": 20, "49": 200, "large-3": 210} {
		g.requireValue(machine, key, byteCount)
	}
	if statuses["6"] != maprepair.StatusRestored || statuses["7"] != maprepair.StatusReplaced {
		t.Errorf("the statuses are %v", statuses)
	}
}

func TestBackupWithUnverifiableValuesListsThem(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost-twice", 10, 200, 20, 201)
	g.writeValues("never-stored", 10, 200)
	delete(g.data.database, string(getOrderAddress("never-stored")))
	machine, statuses := g.restoreBackup()
	g.requireValue(machine, "never-stored", 200)
	if statuses["lost-twice"] != maprepair.StatusAmbiguous {
		t.Errorf("the statuses are %v", statuses)
	}
}

func TestRestoreTakesLastWritesFromHistoryUnlessLaterOnesHaveExpired(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("expired", 10, 200, 20)
	var expiredBlock historypb.Block
	testkit.RequireNoError(t, expiredBlock.UnmarshalVT(g.blocks[len(g.blocks)-1]))
	expiredBlock.Audits = nil
	g.blocks[len(g.blocks)-1] = wire.Encode(&expiredBlock)
	g.writeValues("deleted", 10, 200, 0)
	g.writeValues("lost-twice", 10, 200, 20, 201)
	machine, statuses := g.restoreBackup(g.blocks...)
	for key, byteCount := range map[string]int{"expired": 20, "deleted": 0, "lost-twice": 201} {
		g.requireValue(machine, key, byteCount)
	}
	if !maps.Equal(statuses, map[string]maprepair.Status{
		"expired": maprepair.StatusAmbiguous, "deleted": maprepair.StatusReplaced, "lost-twice": maprepair.StatusReplaced,
	}) {
		t.Errorf("the statuses are %v", statuses)
	}
}

func TestOverwrittenCounterStopsNodeAndIsListedByRestore(t *testing.T) {
	g, counter := newLossyGroup(t), keyspace.NewAddress(keyspace.Counter, "orders", "funded")
	g.writeValues("unfunded", 10, 12700)
	g.requireValue(g.loadReplica(g.writeDamagedSnapshot()), "unfunded", 12700)

	number := g.lockEntry("funded")
	g.finishTransaction(number, &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: counter, Delta: 100})
	g.decideTransaction(number)
	g.startTransaction(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: counter, Amount: 30})
	g.writeValues("funded", 10, 12700)
	if _, err := newStateLoader(g.config).loadState(g.writeDamagedSnapshot()); !errors.Is(err, platform.ErrIrreproducibleState) {
		t.Errorf("a node's load returns %v, expected ErrIrreproducibleState", err)
	}
	machine, statuses := g.restoreBackup()
	if amount := engine.DecodeCounter(machine.state.GetValue(counter)); amount != 30 || statuses["funded"] != maprepair.StatusCounterLost {
		t.Errorf("the counter has amount=%d and status=%s, expected its reservation of 30", amount, statuses["funded"])
	}
}

func TestSnapshotOfVersion4IsNotRepaired(t *testing.T) {
	g := newLossyGroup(t)
	g.version = formatversion.Version4
	g.writeValues("lost", 10, 200)
	if _, err := newStateLoader(g.config).loadState(g.writeDamagedSnapshot()); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("the load returns %v, expected ErrCorrupt", err)
	}
}

func TestMalformedCounterIsRefused(t *testing.T) {
	counter := keyspace.NewAddress(keyspace.Counter, "accounts", "key")
	for _, stored := range [][]byte{{5, 1, 1}, {0x85}, {5, 0x81}, bytes.Repeat([]byte{0xff}, 12)} {
		machine := newLossyGroup(t).loadReplica("")
		machine.data.Put(counter, stored)
		func() {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
					t.Errorf("a read of the stored bytes %x fails with %v, expected ErrDamagedMemory", stored, err)
				}
			}()
			machine.state.GetValue(counter)
		}()
	}
}
