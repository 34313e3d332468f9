package read

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const (
	messageDelay = 10 * time.Millisecond
	// sampleDelay is after the start of a read has reached the groups, and before its completion does.
	sampleDelay = 2 * messageDelay
	// homeGroup is the home of each prepared transaction.
	homeGroup = 7
)

// accounts[g] is owned by group g, and starts at 100.
var accounts = [][]byte{
	keyspace.NewAddress(keyspace.Counter, "accounts", "0"), keyspace.NewAddress(keyspace.Counter, "accounts", "1"),
}

// fakeGroup is the State of a group with one account.
type fakeGroup struct {
	server *Server
	data   *datastore.Store
	// prepareTimestamp is zero unless a transaction of homeGroup is prepared on the account.
	clock, prepareTimestamp, watermark int64
	logTime                            int64
	hasLeader                          bool
	probeCount                         int
}

func (g *fakeGroup) GetTime() int64                 { return g.logTime }
func (g *fakeGroup) GetClock() int64                { return g.clock }
func (g *fakeGroup) GetValue(address []byte) []byte { return slices.Clone(g.data.Get(address)) }

func (g *fakeGroup) FindPrepared(_ []byte, timestamp int64, isAwaited func(int) bool) (int, bool) {
	return homeGroup, g.prepareTimestamp != 0 && g.prepareTimestamp <= timestamp && isAwaited(homeGroup)
}

func (g *fakeGroup) GetCommitWatermark(int) int64 { return g.watermark }

func (g *fakeGroup) FindAnyPrepared(timestamp int64) (int, bool) {
	return g.FindPrepared(nil, timestamp, func(int) bool { return true })
}

var fakeShardMap = keyspace.NewInitialShardMap(1)

func (g *fakeGroup) GetShardMap() *keyspace.ShardMap     { return fakeShardMap }
func (g *fakeGroup) GetFrozenShards() *keyspace.ShardSet { return nil }

func (g *fakeGroup) prepareTransaction() {
	g.clock++
	g.prepareTimestamp = g.clock
}

func (g *fakeGroup) commitChange(delta, timestamp int64) {
	change := engine.Change{Address: accounts[g.server.config.Self.Group], Delta: delta, Timestamp: timestamp}
	change.PreviousAmount = engine.DecodeCounter(g.data.Get(change.Address))
	g.data.Put(change.Address, change.ApplyTo(g.data.Get(change.Address)))
	g.clock, g.prepareTimestamp = max(g.clock, timestamp), 0
	g.server.HandleApplied([]engine.Change{change})
}

// fixture runs a Coordinator and the Servers of two groups, with the clocks 10 and 20, on one simulated loop.
type fixture struct {
	testing.TB
	world       *simulation.World
	loop        platform.Loop
	coordinator *Coordinator
	groups      [2]fakeGroup
	snapshot    *Snapshot
	err         *request.Error
	// queryIDs lists the clock queries that homeGroup has got.
	queryIDs []uint64
}

func (*fixture) Receive(platform.NodeID, platform.Channel, []byte) {}
func (*fixture) Flush()                                            {}

// fakePeers is the Peers of a node in group.
type fakePeers struct {
	fixture *fixture
	group   int
}

func (p fakePeers) Send(_ platform.NodeID, frame *peerpb.Frame) {
	p.fixture.loop.After(messageDelay, func() { p.fixture.coordinator.ReceiveReply(p.group, frame.ReadReplies[0]) })
}

func (p fakePeers) SendToLeader(group int, frame *peerpb.Frame) bool {
	if group == homeGroup {
		p.fixture.queryIDs = append(p.fixture.queryIDs, frame.ReadRequests[0].Id)
		return true
	}
	g := &p.fixture.groups[group]
	if g.hasLeader {
		p.fixture.loop.After(messageDelay, func() { g.server.ReceiveRequest(platform.NodeID{}, frame.ReadRequests[0]) })
	}
	return g.hasLeader
}

func (fakePeers) GetLeaderSlot(int) int { return 0 }

func (fakePeers) RepeatsLostFrames(int) bool { return false }

func (p fakePeers) ProbeGroup(group int) { p.fixture.groups[group].probeCount++ }

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, world: simulation.NewWorld(1)}
	machine := f.world.GetMachine(platform.NodeID{})
	err := machine.Start(func(loop platform.Loop, _ platform.Network) (simulation.Process, error) {
		f.loop = loop
		return f, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	getOwner := func(address []byte) int { return int(address[len(address)-1] - '0') }
	f.coordinator = NewCoordinator(f.loop, fakePeers{fixture: f}, getOwner)
	for index, directory := range []string{"/0", "/1"} {
		g, files := &f.groups[index], machine.GetFileSystem()
		g.data, err = datastore.Load(datastore.Config{
			Loop: f.loop, FileSystem: files, Directory: directory, Engine: memorykv.NewEngine(files),
		}, "")
		if err != nil {
			t.Fatal(err)
		}
		g.hasLeader, g.server = true, NewServer(ServerConfig{
			Self: platform.NodeID{Group: index}, Loop: f.loop, State: g, Data: g.data,
			Peers:             fakePeers{f, index},
			ReadIndex:         func(done func(error)) { done(nil) },
			AwaitConfirmation: func(done func(bool)) { done(true) },
			RaiseClock: func(timestamp int64) {
				f.loop.After(messageDelay, func() {
					g.clock = max(g.clock, timestamp)
					g.server.HandleApplied(nil)
				})
			},
		})
		g.commitChange(100, int64(10+10*index))
	}
	return f
}

func (f *fixture) startRead(addresses [][]byte, duration time.Duration) {
	f.coordinator.Read(addresses, func(snapshot *Snapshot, err *request.Error) { f.snapshot, f.err = snapshot, err })
	f.world.RunFor(duration)
}

func (f *fixture) expectSnapshot(timestamp int64, expected ...int64) {
	f.Helper()
	f.world.RunFor(time.Second)
	if f.snapshot == nil {
		f.Fatalf("the read has no snapshot, and the error %v", f.err)
	}
	var amounts []int64
	for _, value := range f.snapshot.Values {
		amounts = append(amounts, engine.DecodeCounter(value.Stored))
	}
	if f.snapshot.Timestamp != timestamp || !slices.Equal(amounts, expected) {
		f.Fatalf("the read returns %v at %d, expected %v at %d", amounts, f.snapshot.Timestamp, expected, timestamp)
	}
}

func (f *fixture) expectUnavailable(text string) {
	f.Helper()
	f.world.RunFor(time.Second)
	if f.err.GetCode() != request.Unavailable || !strings.Contains(f.err.Message, text) {
		f.Fatalf("the error is %v, expected Unavailable with %q", f.err, text)
	}
}

func TestReadIncludesACommitThatWasPreparedBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.groups[0].prepareTransaction()
	f.startRead(accounts[:1], time.Second)
	f.groups[0].commitChange(5, 50)
	f.expectSnapshot(50, 105)
}

func TestReadAddsOnlyTheChangesAtOrBelowItsTimestamp(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.groups[0].prepareTransaction()
	f.groups[1].commitChange(1, 21)
	f.world.RunFor(time.Second)
	f.groups[0].commitChange(-5, 20)
	f.expectSnapshot(20, 95, 100)
}

func TestReadPassesAPrepareOnceTheWatermarkOfItsHomeHasReachedItsTimestamp(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	f.startRead(accounts, sampleDelay)
	g.prepareTransaction()
	g.watermark = 19
	f.world.RunFor(time.Second)
	if f.snapshot != nil {
		t.Fatalf("the read has ended at %d with the watermark %d", f.snapshot.Timestamp, g.watermark)
	}
	g.watermark = 20
	g.server.HandleApplied(nil)
	f.expectSnapshot(20, 100, 100)
}

// The clock of the home may be ahead, so a watermark does not show that the commit was unreported when the read began.
func TestWatermarkHidesNoCommitThatWasPreparedBeforeTheRead(t *testing.T) {
	f := newFixture(t)
	f.groups[0].prepareTransaction()
	f.groups[0].watermark = 11
	f.startRead(accounts[:1], time.Second)
	f.groups[0].commitChange(5, 50)
	f.expectSnapshot(50, 105)
}

func TestReadHasATimestampAtOrAboveTheClockOfTheHomeOfAPrepare(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.prepareTransaction()
	f.startRead(accounts[:1], sampleDelay)
	g.server.ReceiveReply(homeGroup, &peerpb.ReadReply{Id: f.queryIDs[0], Clock: 50})
	f.world.RunFor(time.Second)
	g.commitChange(1000, 51) // It ends the prepare too.
	f.expectSnapshot(50, 100)
}

func TestReadIgnoresTheAnswersToQueriesThatPrecedeIt(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.prepareTransaction()
	g.watermark = 30
	for range 2 {
		f.coordinator.Read(accounts[:1], func(*Snapshot, *request.Error) {})
		f.world.RunFor(sampleDelay)
		if len(f.queryIDs) == 1 {
			g.server = NewServer(g.server.config)
		}
	}
	f.startRead(accounts[:1], sampleDelay)
	g.server.ReceiveReply(homeGroup, &peerpb.ReadReply{Id: f.queryIDs[0], Clock: 30})
	g.server.ReceiveReply(homeGroup, &peerpb.ReadReply{Id: f.queryIDs[1], Clock: 30})
	g.server.ReceiveReply(homeGroup, &peerpb.ReadReply{Id: f.queryIDs[2], Failure: ErrNoLeader.Error()})
	f.world.RunFor(sampleDelay)
	g.commitChange(5, 50)
	f.expectSnapshot(50, 105)
}

func TestSilentHomeGetsFewQueries(t *testing.T) {
	f := newFixture(t)
	f.groups[0].prepareTransaction()
	for range 400 {
		f.startRead(accounts[:1], time.Millisecond)
	}
	if len(f.queryIDs) != maxUnansweredQueries {
		t.Errorf("the home has got %d queries, expected %d", len(f.queryIDs), maxUnansweredQueries)
	}
}

func TestClockQueryNeedsAReadIndexAndAConfirmation(t *testing.T) {
	for _, test := range []struct {
		readIndexErr error
		isConfirmed  bool
		clock        int64
	}{{nil, true, 10}, {ErrNoLeader, true, 0}, {nil, false, 0}} {
		f := newFixture(t)
		g, peers := &f.groups[0], &recordingPeers{reply: &peerpb.ReadReply{}}
		g.server.config.Peers = peers
		g.server.config.ReadIndex = func(done func(error)) { done(test.readIndexErr) }
		g.server.config.AwaitConfirmation = func(done func(bool)) { done(test.isConfirmed) }
		g.server.ReceiveRequest(platform.NodeID{Group: 1}, &peerpb.ReadRequest{Id: 1, Timestamp: clockQueryTimestamp})
		if peers.reply.Clock != test.clock {
			t.Errorf("the reply is %v, expected the clock %d", peers.reply, test.clock)
		}
	}
}

type recordingPeers struct {
	Peers
	reply *peerpb.ReadReply
}

func (p *recordingPeers) Send(_ platform.NodeID, frame *peerpb.Frame) {
	p.reply = frame.ReadReplies[0]
}

func TestReadOfOneGroupTakesOneRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts[1:], 3*messageDelay)
	if f.snapshot == nil {
		t.Errorf("the read has no snapshot after %v", 3*messageDelay)
	}
	f.expectSnapshot(20, 100)
}

func TestReadRaisesEachClockToItsTimestamp(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, 0)
	f.expectSnapshot(20, 100, 100)
	if f.groups[0].clock != 20 {
		t.Errorf("the clock of group 0 is %d, expected 20", f.groups[0].clock)
	}
}

func TestReadRestartsAfterALeaderChange(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.groups[0].server.Close()
	f.groups[0].server = NewServer(f.groups[0].server.config)
	f.groups[0].commitChange(5, 30)
	f.expectSnapshot(30, 105, 100)
}

func TestReadProbesAGroupWithoutLeader(t *testing.T) {
	f := newFixture(t)
	f.groups[1].hasLeader = false
	f.startRead(accounts, readTimeout)
	f.expectUnavailable("group 1 cannot serve the read: it has no reachable leader")
	if f.groups[0].probeCount != 0 || f.groups[1].probeCount == 0 {
		t.Errorf("the groups got %d and %d probes, expected them only for group 1",
			f.groups[0].probeCount, f.groups[1].probeCount)
	}
}

func TestReadProbesAGroupWhosePresumedLeaderRefuses(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, 0)
	id := slices.Collect(maps.Keys(f.coordinator.attempts))[0]
	f.coordinator.ReceiveReply(1, &peerpb.ReadReply{Id: id, Failure: ErrNoLeader.Error()})
	f.expectSnapshot(20, 100, 100)
	if f.groups[1].probeCount != 1 {
		t.Errorf("group 1 got %d probes, expected 1", f.groups[1].probeCount)
	}
}

func TestExpiredSessionNamesTheHomeOfThePreparedTransaction(t *testing.T) {
	f := newFixture(t)
	f.groups[0].prepareTransaction()
	const tickInterval = 200 * time.Millisecond
	f.startRead(accounts, sessionTimeout+sampleDelay+tickInterval)
	f.groups[0].server.HandleTick(f.loop.Now())
	f.expectUnavailable("the verdict of group 7")
}

func TestExportReturnsTheValuesAtItsTimestamp(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Counter, "accounts", ""), func(int64, *request.Error) {})
	g.commitChange(5, 15)
	g.commitChange(1000, 16)
	var page *ExportPage
	g.server.ReadExport(1, 15, datastore.ScanPosition{Shard: keyspace.GetShard(accounts[0])}, func(result *ExportPage, err *request.Error) {
		page, f.err = result, err
	})
	f.world.RunFor(time.Second)
	if page == nil || engine.DecodeCounter(page.Changed[string(accounts[0])]) != 105 {
		t.Errorf("the page is %+v and the error %v, expected the amount 105", page, f.err)
	}
}

func TestExportAcceptsTheTimeOfItsGroupDespiteASlowClock(t *testing.T) {
	for lead, isAccepted := range map[time.Duration]bool{time.Second: true, maxTimestampLead + time.Second: false} {
		f := newFixture(t)
		g := &f.groups[0]
		g.logTime = f.loop.WallTime().Add(2 * maxTimestampLead).UnixMicro()
		g.clock = g.logTime
		g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
		g.server.ReadExport(1, g.logTime+lead.Microseconds(), datastore.ScanPosition{}, func(_ *ExportPage, err *request.Error) { f.err = err })
		f.world.RunFor(time.Second)
		if isRefused := f.err.GetCode() == request.InvalidArgument; isRefused == isAccepted {
			t.Errorf("a timestamp %v after the log's time has the error %v", lead, f.err)
		}
	}
}

func TestExportFailsWithoutThePreviousValueOfAChange(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
	g.server.HandleApplied([]engine.Change{{Address: keyspace.NewAddress(keyspace.Map, "values", "key"), Timestamp: 16, LacksPreviousValue: true}})
	g.server.ReadExport(1, 15, datastore.ScanPosition{}, func(_ *ExportPage, err *request.Error) { f.err = err })
	f.world.RunFor(time.Second)
	if f.err == nil {
		t.Error("the export has succeeded, although it lacks a value at its timestamp")
	}
}

// All entries are in one shard, and each write follows the sample. Those at timestamp 16 must not be exported.
func TestExportOfAMapSplitsAShardIntoPagesAtOneTimestamp(t *testing.T) {
	const entryCount, shard = 200, 7
	f := newFixture(t)
	g := &f.groups[0]
	var addresses [][]byte
	for number := 0; len(addresses) < entryCount; number++ {
		if address := keyspace.NewAddress(keyspace.Map, "values", strconv.Itoa(number)); keyspace.GetShard(address) == shard {
			addresses = append(addresses, address)
		}
	}
	expected := map[string]string{}
	writeValues := func(stride int, value string, timestamp int64) {
		for index := 0; index < entryCount; index += stride {
			change := engine.Change{Address: addresses[index], Value: []byte(value), PreviousValue: g.GetValue(addresses[index]), Timestamp: timestamp}
			g.data.Put(change.Address, change.Value)
			g.clock = max(g.clock, timestamp)
			g.server.HandleApplied([]engine.Change{change})
			if timestamp <= 15 {
				expected[string(change.Address)] = value
			}
		}
	}
	writeValues(2, strings.Repeat("x", limits.MaxPayloadBytes), 1)
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
	writeValues(7, "early", 14)
	writeValues(11, "", 15)
	writeValues(13, "late", 16)
	actual, pageCount := map[string]string{}, 0
	for position := (datastore.ScanPosition{Shard: shard}); position.Shard == shard; pageCount++ {
		g.server.ReadExport(1, 15, position, func(page *ExportPage, err *request.Error) {
			if err != nil {
				t.Fatal(err)
			}
			for _, item := range page.Stored {
				if _, isChanged := page.Changed[string(item.Address)]; !isChanged {
					actual[string(item.Address)] += string(item.Value)
				}
			}
			for address, value := range page.Changed {
				actual[address] += string(value)
			}
			position = page.Next
		})
		f.world.RunFor(time.Second)
		writeValues(9, "", 16)
	}
	for _, values := range []map[string]string{actual, expected} {
		maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	}
	if pageCount < 2 || !maps.Equal(actual, expected) {
		t.Errorf("%d pages have %d entries, expected several pages with the %d entries at timestamp 15", pageCount, len(actual), len(expected))
	}
}

func TestReadOfValuesThatGrowAfterTheSampleIsLimited(t *testing.T) {
	const valueBytes = 64 << 10
	address := keyspace.NewAddress(keyspace.Map, "values", "0")
	for _, copyCount := range []int{limits.MaxRequestBytes / valueBytes, limits.MaxRequestBytes/valueBytes + 1} {
		f := newFixture(t)
		f.startRead(append(slices.Repeat([][]byte{address}, copyCount), accounts[1]), sampleDelay)
		f.groups[0].server.HandleApplied([]engine.Change{{Address: address, Value: make([]byte, valueBytes), Timestamp: 15}})
		f.world.RunFor(time.Second)
		if copyCount*valueBytes > limits.MaxRequestBytes {
			if f.err.GetCode() != request.InvalidArgument {
				t.Errorf("%d copies give the error %v, expected InvalidArgument", copyCount, f.err)
			}
		} else if f.snapshot == nil || len(f.snapshot.Values[0].Stored) != valueBytes {
			t.Errorf("%d copies give no value of %d bytes, and the error %v", copyCount, valueBytes, f.err)
		}
	}
}

func TestRefusedReadClosesItsOtherSessions(t *testing.T) {
	f := newFixture(t)
	address := keyspace.NewAddress(keyspace.Map, "values", "0")
	f.groups[0].data.Put(address, make([]byte, limits.MaxPayloadBytes))
	f.startRead(append(slices.Repeat([][]byte{address}, 200), accounts[1]), time.Second)
	if sessionCount := len(f.groups[1].server.sessions); f.err.GetCode() != request.InvalidArgument || sessionCount > 0 {
		t.Errorf("the error is %v with %d open sessions, expected InvalidArgument with none", f.err, sessionCount)
	}
}
