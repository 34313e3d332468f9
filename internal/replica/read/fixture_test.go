package read

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const (
	// messageDelay is also the time that an entry takes.
	messageDelay = 10 * time.Millisecond
	// sampleDelay is after the request of a read has reached the owners, and before their entries are applied.
	sampleDelay = 3 * messageDelay / 2
	// homeGroup is the home of each prepared transaction.
	homeGroup = 2
	// presentTimestamp is the initial fixture.timestamp.
	presentTimestamp = 30
)

// accounts[g] is owned by group g, and starts at 100.
var accounts = [][]byte{
	keyspace.NewAddress(keyspace.Counter, "accounts", "0"), keyspace.NewAddress(keyspace.Counter, "accounts", "1"),
}

// fakeGroup is the State of a group with one account, and with one stream: to group 0 in homeGroup, otherwise from homeGroup.
type fakeGroup struct {
	server *Server
	data   *datastore.Store
	// prepareTimestamp is zero unless a transaction of homeGroup is prepared on the account.
	clock, prepareTimestamp, logTime int64
	appliedIndex, commitIndex        uint64
	stream                           enginepb.Stream
	// chunks is the outbox, including the acknowledged ones.
	chunks [][]byte
	// hasIntent refers to homeGroup and the account.
	hasIntent bool
	// isStreamDeferred puts the last received chunk into the inbox.
	isStreamDeferred, hasDeferredCommit bool
	shardMap                            *keyspace.ShardMap

	hasLeader, isDeposed, isSilent         bool
	probeCount, readIndexCount, queryCount int
}

func (g *fakeGroup) GetTime() int64                         { return g.logTime }
func (g *fakeGroup) GetClock() int64                        { return g.clock }
func (g *fakeGroup) GetValue(address []byte) []byte         { return slices.Clone(g.data.Get(address)) }
func (g *fakeGroup) GetStream(int) *enginepb.Stream         { return &g.stream }
func (g *fakeGroup) GetChunk(_ int, sequence uint64) []byte { return g.chunks[sequence-1] }
func (g *fakeGroup) IsStreamDeferred(int) bool              { return g.isStreamDeferred }
func (g *fakeGroup) HasDeferredCommit(int, int64) bool      { return g.hasDeferredCommit }
func (g *fakeGroup) GetShardMap() *keyspace.ShardMap        { return g.shardMap }
func (g *fakeGroup) GetFrozenShards() *keyspace.ShardSet    { return nil }

func (g *fakeGroup) GetLastHandled(int) uint64 {
	if g.isStreamDeferred {
		return g.stream.LastReceived - 1
	}
	return g.stream.LastReceived
}

func (g *fakeGroup) VisitPreparedHomes(_ []byte, timestamp int64, visit func(home int)) {
	if g.prepareTimestamp != 0 && g.prepareTimestamp <= timestamp {
		visit(homeGroup)
	}
}

func (g *fakeGroup) HasIntents(home int) bool { return g.hasIntent && home == homeGroup }

func (g *fakeGroup) VisitIntentHomes([]byte) iter.Seq[int] {
	return func(yield func(int) bool) { _ = g.hasIntent && yield(homeGroup) }
}

// PreviewChunk decodes what sendCommit has written.
func (g *fakeGroup) PreviewChunk(_ int, content []byte, visit func(engine.Change)) (lastTimestamp int64, isComplete bool) {
	change := engine.Change{Address: accounts[0]}
	if _, err := fmt.Sscan(string(content), &change.Delta, &change.Timestamp, &isComplete); err != nil {
		panic(err)
	}
	if isComplete {
		visit(change)
	}
	return change.Timestamp, isComplete
}

func (g *fakeGroup) prepareTransaction() {
	g.clock++
	g.prepareTimestamp = g.clock
}

func (g *fakeGroup) applyEntry(changes ...engine.Change) {
	g.appliedIndex++
	g.server.HandleApplied(g.appliedIndex, changes)
}

// commitChange applies a commit of the group itself.
func (g *fakeGroup) commitChange(delta, timestamp int64) {
	change := engine.Change{Address: accounts[g.server.config.Self.Group], Delta: delta, Timestamp: timestamp}
	change.PreviousAmount = engine.DecodeCounter(g.data.Get(change.Address))
	g.data.Put(change.Address, change.ApplyTo(g.data.Get(change.Address)))
	g.clock = max(g.clock, timestamp)
	g.applyEntry(change)
}

// receiveCommit applies the next chunk of homeGroup, which ends the prepare.
func (g *fakeGroup) receiveCommit(delta, timestamp int64) {
	g.stream.LastReceived++
	g.prepareTimestamp = 0
	g.commitChange(delta, timestamp)
}

// sendCommit decides a change of the account of group 0. isComplete is the result of PreviewChunk.
func (g *fakeGroup) sendCommit(delta, timestamp int64, isComplete bool) {
	g.chunks, g.clock = append(g.chunks, fmt.Append(nil, delta, timestamp, isComplete)), max(g.clock, timestamp)
	g.stream.LastSent++
	g.applyEntry()
}

// fixture runs a Coordinator and the Servers of three groups, with the clocks 10, 20 and 0, on one simulated loop.
type fixture struct {
	testing.TB
	world       *simulation.World
	loop        platform.Loop
	coordinator *Coordinator
	groups      [3]fakeGroup
	// owner and home are the groups 0 and homeGroup.
	owner, home *fakeGroup
	// timestamp is that of a read that begins now, and coordinatorOffset the error of the coordinator's clock.
	timestamp, coordinatorOffset int64
	snapshot                     *Snapshot
	err                          *request.Error
	// holdsAnswers makes heldAnswers collect the answers of homeGroup.
	holdsAnswers bool
	heldAnswers  []*peerpb.Frame
}

func (*fixture) Receive(platform.NodeID, platform.Channel, []byte) {}
func (*fixture) Flush()                                            {}

// fakePeers is the Peers of a node in group.
type fakePeers struct {
	fixture *fixture
	group   int
}

func (p fakePeers) Send(to platform.NodeID, frame *peerpb.Frame) {
	f, frame := p.fixture, proto.CloneOf(frame)
	if f.holdsAnswers && len(frame.CommitAnswers) > 0 {
		f.heldAnswers = append(f.heldAnswers, frame)
		return
	}
	f.loop.After(messageDelay, func() {
		for _, reply := range frame.ReadReplies {
			reply.FastestTime = 0 // The time of the fixture does not advance with its loop.
			f.coordinator.ReceiveReply(p.group, reply)
		}
		g := &f.groups[to.Group]
		g.queryCount += len(frame.CommitQueries)
		if !g.isSilent {
			g.server.ReceiveFrame(platform.NodeID{Group: p.group}, frame)
		}
	})
}

func (p fakePeers) SendToLeader(group int, frame *peerpb.Frame) bool {
	if p.fixture.groups[group].hasLeader {
		p.Send(platform.NodeID{Group: group}, frame)
	}
	return p.fixture.groups[group].hasLeader
}

func (fakePeers) GetLeaderSlot(int) int { return 0 }

func (fakePeers) RepeatsLostFrames(int) bool { return false }

func (p fakePeers) ProbeGroup(group int) { p.fixture.groups[group].probeCount++ }

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, world: simulation.NewWorld(1), timestamp: presentTimestamp}
	f.owner, f.home = &f.groups[0], &f.groups[homeGroup]
	machine := f.world.GetMachine(platform.NodeID{})
	err := machine.Start(func(loop platform.Loop, _ platform.Network) (simulation.Process, error) {
		f.loop = loop
		return f, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	getOwner := func(address []byte) int { return int(address[len(address)-1] - '0') }
	f.coordinator = NewCoordinator(f.loop, fakePeers{fixture: f}, func() int64 { return f.getTime() + f.coordinatorOffset }, getOwner)
	for index := range f.groups {
		g, files := &f.groups[index], machine.GetFileSystem()
		g.data, err = datastore.Load(datastore.Config{
			Loop: f.loop, FileSystem: files, Directory: fmt.Sprint("/", index), Engine: memorykv.NewEngine(files),
		}, "")
		if err != nil {
			t.Fatal(err)
		}
		g.shardMap = keyspace.NewInitialShardMap(1)
		g.hasLeader, g.server = true, NewServer(f.newServerConfig(index))
		if index != homeGroup {
			g.commitChange(100, int64(10+10*index))
		}
	}
	return f
}

func (f *fixture) getTime() int64 { return f.timestamp - timestampLead.Microseconds() }

func (f *fixture) newServerConfig(group int) ServerConfig {
	g := &f.groups[group]
	return ServerConfig{
		Self: platform.NodeID{Group: group}, Loop: f.loop, State: g, Data: g.data, Peers: fakePeers{f, group},
		GetTime: f.getTime, FastestClock: &FastestClock{}, GetCommitIndex: func() uint64 { return g.commitIndex },
		AwaitConfirmation: func(done func(bool)) { done(true) },
		ReadIndex: func(done func(error)) {
			g.readIndexCount++
			f.loop.After(messageDelay, func() {
				if g.isDeposed {
					done(ErrNoLeader)
				} else {
					done(nil)
				}
			})
		},
		RaiseClock: func(timestamp int64, done func(bool)) {
			f.loop.After(messageDelay, func() {
				if !g.isDeposed {
					g.clock = max(g.clock, timestamp)
					g.applyEntry()
				}
				done(!g.isDeposed)
			})
		},
	}
}

func (f *fixture) releaseAnswers() {
	for _, frame := range f.heldAnswers {
		f.owner.server.ReceiveFrame(platform.NodeID{Group: homeGroup}, frame)
	}
	f.holdsAnswers, f.heldAnswers = false, nil
}

// requireWaiting gives the read the time to end.
func (f *fixture) requireWaiting() {
	f.Helper()
	f.world.RunFor(20 * messageDelay)
	if f.snapshot != nil || f.err != nil {
		f.Fatalf("the read has ended with %v and the error %v, expected it to wait", f.snapshot, f.err)
	}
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
