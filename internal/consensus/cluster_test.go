package consensus

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

var isLogEnabled = flag.Bool("log", false, "print the logs of the simulated nodes")

const (
	testClusterID = "test-cluster"
	testDirectory = "/node"
	allVoterSlots = 1<<platform.GroupSize - 1
)

var allSlots = []int{0, 1, 2, 3, 4}

// testCluster is one simulated group, and the checks that hold in every schedule: all nodes apply the
// same entries, a term has one leader, and the proposals of a term are applied without gaps.
type testCluster struct {
	t     testing.TB
	world *simulation.World

	// These fields configure the processes.
	snapshotLogBytes        int64
	tableBytes              int
	cannotLead, cannotVote  [platform.GroupSize]bool
	loadDelays, applyDelays [platform.GroupSize]time.Duration
	// loadErrors holds the result of each slot's next LoadSnapshot.
	loadErrors [platform.GroupSize]error
	// isDiskIntact, if not nil, names the nodes that must not find their disk empty or old.
	isDiskIntact func(slot int) bool

	// digests[i] is the state after index i. An entry that any node has applied counts as acknowledged.
	digests        []uint64
	leaders        map[uint64]*testProcess
	proposalCounts map[uint64]uint64
}

// newStoppedCluster returns five initialized machines without processes.
func newStoppedCluster(t testing.TB, seed uint64) *testCluster {
	c := &testCluster{
		t: t, world: simulation.NewWorld(seed), snapshotLogBytes: 1 << 30, tableBytes: 10_000,
		digests: []uint64{0}, leaders: map[uint64]*testProcess{}, proposalCounts: map[uint64]uint64{},
	}
	for _, slot := range allSlots {
		c.initializeDisk(slot)
	}
	return c
}

// newCluster returns a group that has five voters and has committed some entries.
func newCluster(t testing.TB, seed uint64, snapshotLogBytes int64) *testCluster {
	c := newStoppedCluster(t, seed)
	c.snapshotLogBytes = snapshotLogBytes
	c.startNodes(allSlots...)
	c.commitEntries(5)
	c.waitForConvergence()
	return c
}

// runSeeds runs a scripted schedule with several timings.
func runSeeds(t *testing.T, schedule func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range uint64(*scriptedSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { schedule(t, seed) })
	}
}

var scriptedSeedCount = flag.Int("scripted-seeds", 3, "number of seeds for each scripted schedule")

func getNodeID(slot int) platform.NodeID { return platform.NodeID{Slot: slot} }

func getNodeIDs(slots ...int) (ids []platform.NodeID) {
	for _, slot := range slots {
		ids = append(ids, getNodeID(slot))
	}
	return ids
}

func (c *testCluster) getMachine(slot int) *simulation.Machine {
	return c.world.GetMachine(getNodeID(slot))
}

// getProcess returns nil if the machine has no process.
func (c *testCluster) getProcess(slot int) *testProcess {
	process, _ := c.getMachine(slot).GetProcess().(*testProcess)
	return process
}

func (c *testCluster) getStatus(slot int) Status {
	if process := c.getProcess(slot); process != nil {
		return process.client.GetStatus()
	}
	return Status{Reason: "no process", LeaderSlot: platform.NoSlot}
}

func (c *testCluster) getRaftID(slot int) uint64 { return c.getProcess(slot).node.identity.RaftId }

func (c *testCluster) getTable() []byte { return bytes.Repeat([]byte("0123456789"), c.tableBytes/10) }

func (c *testCluster) getCommittedIndex() uint64 { return uint64(len(c.digests) - 1) }

func (c *testCluster) failTest(format string, values ...any) {
	c.t.Helper()
	var description strings.Builder
	for _, slot := range allSlots {
		fmt.Fprintf(&description, "\nslot %d: %+v, last error: %v", slot, c.getStatus(slot), c.getMachine(slot).GetLastError())
		if process := c.getProcess(slot); process != nil {
			n := process.node
			fmt.Fprintf(&description, "\n\tID %x, %v, last %v, membership %x", n.identity.RaftId, n.diskState, n.writer.durableLast, n.membership)
		}
	}
	c.t.Fatalf("at %v: %s%s", c.world.Now(), fmt.Sprintf(format, values...), description.String())
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.failTest("unexpected error: %v", err)
	}
}

func (c *testCluster) checkApplied(slot int, state testState, term uint64, data []byte) {
	if state.Index == uint64(len(c.digests)) {
		c.digests = append(c.digests, state.Digest)
		if data != nil {
			c.proposalCounts[term]++
			if proposalTerm, number := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]); proposalTerm != term || number != c.proposalCounts[term] {
				c.failTest("index %d holds proposal %d of term %d, expected proposal %d of term %d", state.Index, number, proposalTerm, c.proposalCounts[term], term)
			}
		}
	}
	c.checkState(slot, state)
}

func (c *testCluster) checkState(slot int, state testState) {
	if state.Index >= uint64(len(c.digests)) || c.digests[state.Index] != state.Digest {
		c.failTest("slot %d has diverged at index %d", slot, state.Index)
	}
}

func (c *testCluster) checkLeader(process *testProcess, term uint64) {
	if previous := c.leaders[term]; previous != nil && previous != process {
		c.failTest("slots %d and %d have both led term %d", previous.slot, process.slot, term)
	}
	c.leaders[term] = process
}

func (c *testCluster) initializeDisk(slot int) {
	c.requireNoError(Initialize(c.getMachine(slot).GetFileSystem(), testDirectory, testClusterID, getNodeID(slot)))
}

func (c *testCluster) buildConfig(slot int) Config {
	machine := c.getMachine(slot)
	return Config{
		ClusterID: testClusterID, Self: getNodeID(slot), FileSystem: machine.GetFileSystem(), Directory: testDirectory,
		MarkerFileSystem: machine.GetMarkerFileSystem(), MarkerPath: "/run/marker", BootID: machine.GetBootID(),
		SnapshotLogBytes: c.snapshotLogBytes, SegmentBytes: 16 << 10, Logger: c.buildLogger(slot),
	}
}

func (c *testCluster) buildLogger(slot int) *slog.Logger {
	if !*isLogEnabled {
		return nil
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration("time", c.world.Now())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: useVirtualTime})).With("slot", slot)
}

func (c *testCluster) tryStart(slot int) error {
	return c.getMachine(slot).Start(func(loop platform.Loop, _ platform.Network) (simulation.Process, error) {
		config := c.buildConfig(slot)
		process := &testProcess{cluster: c, slot: slot, loop: loop, fileSystem: config.FileSystem}
		config.Stages, config.Application = c.getMachine(slot).GetStages(), process
		config.Stages[platform.StageState] = busyStage{config.Stages[platform.StageState], process}
		config.SyncApplication = func(done func(error)) {
			process.syncedIndex = process.state.Index
			done(nil)
		}
		var err error
		process.client, err = Open(config)
		if err != nil {
			return nil, err
		}
		process.node, process.reportedStatus = process.client.node, process.client.GetStatus()
		return process, nil
	})
}

// startNodes starts processes, replacing those that run.
func (c *testCluster) startNodes(slots ...int) {
	c.t.Helper()
	for _, slot := range slots {
		c.requireNoError(c.tryStart(slot))
	}
}

func (c *testCluster) crashNodes(slots ...int) {
	for _, slot := range slots {
		c.getMachine(slot).Crash()
	}
}

func (c *testCluster) losePower(slots ...int) {
	for _, slot := range slots {
		c.getMachine(slot).LosePower()
	}
}

func (c *testCluster) wipeDisks(slots ...int) {
	for _, slot := range slots {
		c.getMachine(slot).GetDisk().Wipe()
	}
}

func (c *testCluster) markDisksCurrent(slots ...int) {
	c.t.Helper()
	for _, slot := range slots {
		c.crashNodes(slot)
		c.requireNoError(MarkDiskCurrent(c.buildConfig(slot)))
		c.startNodes(slot)
	}
}

func (c *testCluster) callOnLoop(slot int, callback func(*testProcess)) {
	c.getMachine(slot).Call(func() { callback(c.getProcess(slot)) })
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(condition, timeout) {
		c.failTest("timeout after %v: expected that %s", timeout, description)
	}
}

// requireNever checks that condition stays false for five seconds.
func (c *testCluster) requireNever(description string, condition func() bool) {
	c.t.Helper()
	if c.world.RunUntil(condition, 5*time.Second) {
		c.failTest("unexpected: %s", description)
	}
}

func (c *testCluster) requireReason(slot int, expected string) {
	c.t.Helper()
	if reason := c.getStatus(slot).Reason; !strings.Contains(reason, expected) {
		c.failTest("slot %d has reason %q, expected it to contain %q", slot, reason, expected)
	}
}

// findLeader returns the serving leader of the highest term, or platform.NoSlot.
func (c *testCluster) findLeader() int {
	leader, leaderTerm := platform.NoSlot, uint64(0)
	for _, slot := range allSlots {
		if status := c.getStatus(slot); status.Serving && status.Term > leaderTerm && !c.getMachine(slot).IsPaused() {
			leader, leaderTerm = slot, status.Term
		}
	}
	return leader
}

func (c *testCluster) hasLeader() bool { return c.findLeader() != platform.NoSlot }

func (c *testCluster) waitForLeader() int {
	c.t.Helper()
	c.waitUntil("a leader serves", 10*time.Second, c.hasLeader)
	return c.findLeader()
}

// listFollowers returns the leader's four peers.
func (c *testCluster) listFollowers() (slots []int) {
	c.t.Helper()
	leader := c.waitForLeader()
	for offset := 1; offset < platform.GroupSize; offset++ {
		slots = append(slots, (leader+offset)%platform.GroupSize)
	}
	return slots
}

// commitEntries commits entries one at a time through the current leader.
func (c *testCluster) commitEntries(entryCount int) {
	c.t.Helper()
	for range entryCount {
		leader := c.waitForLeader()
		process := c.getProcess(leader)
		c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(100)) })
		c.waitUntil("the proposal commits", 5*time.Second, func() bool { return c.proposalCounts[process.proposalTerm] == process.proposalCount })
	}
}

// isConverged reports whether five current voters follow one leader and have applied every entry.
func (c *testCluster) isConverged() bool {
	leader := c.findLeader()
	for _, slot := range allSlots {
		status := c.getStatus(slot)
		if leader == platform.NoSlot || status.LeaderSlot != leader || status.VoterSlots != allVoterSlots ||
			status.AppliedIndex != c.getCommittedIndex() || status.Reason != "" {
			return false
		}
	}
	return true
}

func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	c.waitUntil("the group converges to five voters", 30*time.Second, c.isConverged)
}

// requireRecovery checks that the group converges and commits again.
func (c *testCluster) requireRecovery() {
	c.t.Helper()
	c.waitForConvergence()
	c.commitEntries(3)
	c.waitForConvergence()
}

// requireOriginalIDs checks that exactly the given slots have never rejoined.
func (c *testCluster) requireOriginalIDs(slots ...int) {
	c.t.Helper()
	var expected, actual [platform.GroupSize]bool
	for _, slot := range slots {
		expected[slot] = true
	}
	for _, slot := range allSlots {
		actual[slot] = c.getRaftID(slot) == getOriginalID(slot)
	}
	if actual != expected {
		c.failTest("the slots with original IDs are %v, expected %v", actual, expected)
	}
}

// dropMessages replaces the message filter. Nil drops nothing.
func (c *testCluster) dropMessages(isDropped func(simulation.Message) bool) {
	c.world.SetMessageFilter(func(message simulation.Message) bool { return isDropped == nil || !isDropped(message) })
}

func (c *testCluster) saveImage(slot int) *simulation.Image {
	return c.getMachine(slot).GetDisk().SaveImage()
}

func (c *testCluster) restoreImage(slot int, image *simulation.Image) {
	c.getMachine(slot).GetDisk().RestoreImage(image)
}

func (c *testCluster) hasFile(slot int, relativePath string) bool {
	exists, err := disk.Exists(c.getMachine(slot).GetFileSystem(), path.Join(testDirectory, relativePath))
	c.requireNoError(err)
	return exists
}

// flipByte damages the first file of a slot whose path contains pathPart.
func (c *testCluster) flipByte(slot int, pathPart string, offset int64) {
	c.t.Helper()
	for _, file := range c.getMachine(slot).GetDisk().ListFiles() {
		if strings.Contains(file.Path, pathPart) {
			c.requireNoError(c.getMachine(slot).GetDisk().FlipByte(file.Path, offset))
			return
		}
	}
	c.failTest("slot %d has no file whose path contains %q", slot, pathPart)
}

// decodeEnvelope returns nil for a message of another channel.
func decodeEnvelope(message simulation.Message) *consensuspb.Envelope {
	envelope := new(consensuspb.Envelope)
	if message.Channel != platform.ChannelConsensus || envelope.UnmarshalVT(message.Payload) != nil {
		return nil
	}
	return envelope
}

func hasRaftType(message simulation.Message, expected raftpb.MessageType) bool {
	raftMessage := decodeEnvelope(message).GetRaftMessage()
	return raftMessage != nil && raftpb.MessageType(raftMessage.Type) == expected
}
