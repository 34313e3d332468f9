package replica

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Five answers with a value of largeValueBytes fill a chunk.
const largeValueBytes = 60_000

// lossyCluster connects several lossyGroups as their leaders do. Group 0 owns the map entries.
type lossyCluster struct {
	*testing.T
	groups []*lossyGroup
	// depositCounts has the number of deposits to the counter of each group.
	depositCounts []int64
}

func newLossyCluster(t *testing.T, groupCount int) *lossyCluster {
	c := &lossyCluster{T: t, depositCounts: make([]int64, groupCount)}
	for index := range groupCount {
		g := newLossyGroup(t)
		g.state, g.config.Self.Group, g.config.GroupCount = engine.New(index, groupCount), index, groupCount
		g.state.AttachData(g.data)
		c.groups = append(c.groups, g)
	}
	return c
}

func (c *lossyCluster) findKey(kind keyspace.Kind, prefix string, owner int) string {
	for index := 0; ; index++ {
		key := fmt.Sprint(prefix, index)
		if c.groups[0].state.GetShardMap().GetOwner(keyspace.NewAddress(kind, "orders", key)) == owner {
			return key
		}
	}
}

func (c *lossyCluster) getCounterAddress(owner int) []byte {
	return keyspace.NewAddress(keyspace.Counter, "orders", c.findKey(keyspace.Counter, "account-", owner))
}

func (c *lossyCluster) writeEntry(prefix string, byteCounts ...int) (key string) {
	key = c.findKey(keyspace.Map, prefix, 0)
	c.groups[0].writeValues(key, byteCounts...)
	return key
}

// startReaders starts readerCount transactions in one entry. Each reads key and stays open.
func (c *lossyCluster) startReaders(home int, key string, readerCount int) {
	g, entry := c.groups[home], &enginepb.Entry{}
	read := &programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: getOrderAddress(key)}
	for index := range readerCount {
		entry.Starts = append(entry.Starts, &enginepb.Start{
			Id:   g.findLocalID(fmt.Sprint("reader-", len(g.log), "-", index)),
			Step: &enginepb.Step{Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{read}})},
		})
	}
	g.applyEntry(entry)
}

// startDeposit logs an attested transaction that adds 1 to the counter of owner once that group has prepared.
func (c *lossyCluster) startDeposit(home, owner int) {
	g := c.groups[home]
	number := g.startTransaction(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_NOW})
	g.finishTransaction(number,
		&programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: c.getCounterAddress(owner), Delta: 1})
	g.applyEntry(&enginepb.Entry{Decisions: []*enginepb.Decision{{Transaction: number, Attesters: 0b111}}})
	c.depositCounts[owner]++
}

// deliverFrame logs the acknowledgment of source, and up to maxChunkCount of its chunks, in target.
func (c *lossyCluster) deliverFrame(source, target, maxChunkCount int) {
	sender, receiver := c.groups[source].state, c.groups[target].state
	outgoing, incoming := sender.GetStream(target), receiver.GetStream(source)
	entry := &enginepb.Entry{Acknowledgments: []*enginepb.Acknowledgment{
		{Group: uint32(source), Sequence: min(outgoing.LastReceived, incoming.LastSent)},
	}}
	chunks := stateview.NewCopier(sender, len(c.groups)).CopyChunks(target, incoming.LastReceived+1, math.MaxInt)
	entry.Chunks = chunks[:min(len(chunks), maxChunkCount)]
	for _, chunk := range entry.Chunks {
		chunk.Group, chunk.MayRepeat = uint32(source), sender.MayRepeatMessages(target)
	}
	c.groups[target].applyEntry(entry)
}

// drainStreams has enough rounds for a PREPARE, its reply, the COMMIT and its acknowledgment.
func (c *lossyCluster) drainStreams() {
	for range 4 {
		for source := range c.groups {
			for target := range c.groups {
				if source != target {
					c.deliverFrame(source, target, 1000)
				}
			}
		}
	}
}

// upgradeGroups replaces the state of each group by a replay of its log, and drains the streams. It returns the cause for
// which a group has stopped, or nil.
func (c *lossyCluster) upgradeGroups(version uint32) (failure any) {
	for _, g := range c.groups {
		machine := g.loadReplica("")
		if failure := g.replayEntries(machine, 0, len(g.log)); failure != nil {
			return failure
		}
		g.state, g.version = machine.state, version
		g.term++
		g.state.SetLogTerm(g.term)
	}
	defer func() { failure = recover() }()
	c.drainStreams()
	return nil
}

func (c *lossyCluster) compareBalances() error {
	for owner, g := range c.groups {
		if amount := engine.DecodeCounter(g.state.GetValue(c.getCounterAddress(owner))); amount != c.depositCounts[owner] {
			return fmt.Errorf("the counter of group %d is %d, expected %d", owner, amount, c.depositCounts[owner])
		}
	}
	return nil
}

func (c *lossyCluster) requireUpgrade() {
	c.Helper()
	c.requireUpgradeTo(formatversion.Version4)
}

func (c *lossyCluster) requireUpgradeTo(version uint32) {
	c.Helper()
	if failure := c.upgradeGroups(version); failure != nil {
		c.Fatal(failure)
	}
	testkit.RequireNoError(c, c.compareBalances())
	for _, g := range c.groups {
		testkit.RequireNoError(c, g.state.CheckInvariants())
	}
}

func (c *lossyCluster) requireRemedy(failure any, expectedCause string) {
	c.Helper()
	if message := fmt.Sprint(failure); !strings.Contains(message, expectedCause) || !strings.Contains(message, "restore a backup") {
		c.Fatalf("the upgrade ends with %q, expected %q and the remedy", message, expectedCause)
	}
}

// newClusterAfterReads returns two idle groups. Group 0 has answered readerCount reads of one key in one entry.
func newClusterAfterReads(t *testing.T, readerCount int, byteCounts ...int) *lossyCluster {
	c := newLossyCluster(t, 2)
	c.startReaders(1, c.writeEntry("tariff-", byteCounts...), readerCount)
	c.drainStreams()
	return c
}

func TestUpgradeDoesNotRepeatDepositsAfterAnswersWithLostValue(t *testing.T) {
	for _, readerCount := range []int{4, 6, 11, 21, 50} {
		for home := range 2 {
			c := newClusterAfterReads(t, readerCount, 200, largeValueBytes)
			for range 3 {
				c.startDeposit(home, 1-home)
				c.drainStreams()
			}
			expected := c.groups[0].state.GetStream(1).LastSent
			c.requireUpgrade()
			if actual := c.groups[0].state.GetStream(1).LastSent; actual != expected {
				t.Errorf("with readerCount=%d the last chunk is %d, expected %d", readerCount, actual, expected)
			}
		}
	}
}

func TestOutboxIsRenumberedAcrossSnapshotsOfThisRelease(t *testing.T) {
	c := newClusterAfterReads(t, 11, 200, largeValueBytes)
	c.startDeposit(0, 1)
	c.drainStreams()
	g := c.groups[0]
	machine := g.loadReplica("")
	for index := range g.log {
		if failure := g.replayEntries(machine, index, index+1); failure != nil {
			t.Fatal(failure)
		}
		machine = g.loadReplica(g.writeSnapshot(machine.state, machine.data))
	}
	if actual, expected := machine.state.GetStream(1), g.state.GetStream(1); !bytes.Equal(wire.Encode(actual), wire.Encode(expected)) {
		t.Errorf("the stream is %v, expected %v", actual, expected)
	}
}

func TestRepeatedAnswersDoNotStopUpgrade(t *testing.T) {
	c := newClusterAfterReads(t, 21, 200, largeValueBytes)
	c.groups[0].readValue(c.findKey(keyspace.Map, "tariff-", 0))
	c.startDeposit(1, 0)
	c.requireUpgrade()
}

func TestUnknownChunkNumbersDoNotStopUpgrade(t *testing.T) {
	t.Run("reply in a later term", func(t *testing.T) {
		c := newClusterAfterReads(t, 11, 200, largeValueBytes)
		c.startDeposit(0, 1)
		c.groups[0].term++
		c.drainStreams()
		c.requireUpgrade()
	})
	t.Run("no reply", func(t *testing.T) {
		c := newClusterAfterReads(t, 11, 200, largeValueBytes)
		c.groups[0].readValue(c.findKey(keyspace.Map, "tariff-", 0))
		c.startDeposit(0, 1)
		c.deliverFrame(0, 1, 1)
		c.requireUpgrade()
	})
}

func TestAcknowledgmentOfUnsealedChunkStopsSender(t *testing.T) {
	c := newClusterWithLongerMisreads(t)
	c.drainStreams()
	c.requireRemedy(c.upgradeGroups(formatversion.Version4), "the log acknowledges chunk")
}

// newClusterWithLongerMisreads returns a cluster whose group 0 has sealed two chunks where a replay seals one.
func newClusterWithLongerMisreads(t *testing.T) *lossyCluster {
	c := newLossyCluster(t, 2)
	key := c.writeEntry("tariff-", largeValueBytes, 10, 200)
	c.groups[0].data.visible[string(getOrderAddress(key))] = newValue(largeValueBytes)
	c.startReaders(1, key, 6)
	c.deliverFrame(1, 0, 1)
	return c
}

// The sender's log has neither a misread nor a reply.
func TestReceiverSkipsRepeatedMessage(t *testing.T) {
	for _, version := range []uint32{formatversion.MinActive, formatversion.Version4} {
		for _, readerCount := range []int{6, 11, 21} {
			for _, isDeposit := range []bool{false, true} {
				c := newClusterAfterReads(t, readerCount, 200, largeValueBytes)
				for range 2 {
					if isDeposit {
						c.startDeposit(0, 1)
					} else {
						c.groups[0].lockEntry(c.findKey(keyspace.Map, "remote-", 1))
					}
				}
				c.deliverFrame(0, 1, 2)
				c.requireUpgradeTo(version)
			}
		}
	}
}

// runRandomLoad leaves chunks and acknowledgments in flight.
func (c *lossyCluster) runRandomLoad(random *rand.Rand, keys []string) {
	for range 20 + random.IntN(80) {
		source := random.IntN(len(c.groups))
		target := (source + 1 + random.IntN(len(c.groups)-1)) % len(c.groups)
		switch action := random.IntN(10); {
		case action == 0 && source != 0:
			c.startReaders(source, keys[random.IntN(len(keys))], 1+random.IntN(16))
		case action < 3:
			c.startDeposit(source, target)
		default:
			c.deliverFrame(source, target, random.IntN(5))
		}
	}
}

func TestRandomUpgradesApplyEachDepositOnce(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, isIntact, isIdle := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0, seed%3 == 1
			c := newLossyCluster(t, 2+random.IntN(3))
			c.groups[0].data.isIntact, c.groups[0].data.readsOlderValue = isIntact, random.IntN(2) == 0
			c.runRandomLoad(random, []string{c.writeEntry("lost-", 16_000, largeValueBytes), c.writeEntry("intact-", largeValueBytes+1)})
			for owner := 1; isIdle && owner < len(c.groups); owner++ {
				c.drainStreams()
				c.startDeposit(0, owner)
				c.drainStreams()
			}
			c.requireUpgradeTo([]uint32{formatversion.MinActive, formatversion.Version4}[random.IntN(2)])
		})
	}
}
