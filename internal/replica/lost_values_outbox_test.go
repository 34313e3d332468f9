package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Both groups are idle, and every chunk has arrived. Only an abort follows the answers.
func TestAnswersWithLostValueDoNotStopIdleGroup(t *testing.T) {
	c := newClusterAfterReads(t, 11, 200, largeValueBytes)
	key, home := c.findKey(keyspace.Map, "tariff-", 0), c.groups[1]
	c.groups[0].readValue(key)
	number := home.lockEntry(key)
	c.drainStreams()
	home.logFailure(number, home.state.FindTransaction(number).Record)
	c.drainStreams()
	c.requireUpgrade()
	c.groups[0].writeValues(key, 10)
}

// This release has sealed every chunk, and no answer has a lost value, so all chunk numbers are correct.
func TestLeaderChangeBeforeVersion4DoesNotStopRepairedGroup(t *testing.T) {
	c := newLossyCluster(t, 2)
	intactKey := c.writeEntry("intact-", largeValueBytes)
	c.groups[0].readValue(c.writeEntry("lost-", 10, 200))
	c.requireUpgradeTo(formatversion.MinActive)
	c.startReaders(1, intactKey, 6)
	c.deliverFrame(1, 0, 1)
	c.startDeposit(0, 1)
	c.requireUpgradeTo(formatversion.MinActive)
}

// The sender's log equals that of intact data, and the receiver's snapshot has only the number of its last chunk. The
// sender restarts from a snapshot of version 4 before it sends.
func TestReceiverSkipsRepeatedRequestAfterSnapshot(t *testing.T) {
	c := newClusterAfterReads(t, 6, 200, largeValueBytes)
	sender, receiver := c.groups[0], c.groups[1]
	sender.lockEntry(c.findKey(keyspace.Map, "remote-", 1))
	c.drainStreams()
	machine, expected := sender.requireReplay(), proto.CloneOf(receiver.state.GetStream(0))
	sender.state, sender.version = machine.state, formatversion.Version4
	sender.applyEntry(&enginepb.Entry{})
	sender.state = sender.loadReplica(sender.writeSnapshot(machine.state, machine.data)).state
	receiver.state = receiver.loadReplica(receiver.writeDamagedSnapshot()).state
	c.drainStreams()
	if actual := receiver.state.GetStream(0); actual.LastReceived != expected.LastReceived+1 || actual.LastSent != expected.LastSent {
		t.Errorf("the stream is %v, expected one more received chunk than in %v", actual, expected)
	}
}

// The lost values have no effect on the transactions, so an intact cluster must end with the same holds, subscriptions
// and transactions.
func TestRepeatedMessagesLeaveTheStateOfAnIntactCluster(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if actual, expected := runMixedLoad(t, seed, false), runMixedLoad(t, seed, true); actual != expected {
				t.Errorf("the damaged cluster has %s, expected %s", actual, expected)
			}
		})
	}
}

func (g *lossyGroup) cancelTransaction(number uint64) {
	g.applyEntry(&enginepb.Entry{Cancellations: []string{strings.Clone(g.state.FindTransaction(number).Id)}})
}

// runMixedLoad sends most kinds of message after answers that shift the chunk numbers by 10 unless isIntact is set.
func runMixedLoad(t *testing.T, seed uint64, isIntact bool) (usage string) {
	const readerCount = 51
	random, c := rand.New(rand.NewPCG(seed, 2)), newLossyCluster(t, 2)
	c.groups[0].data.isIntact = isIntact
	c.startReaders(1, c.writeEntry("tariff-", 200, largeValueBytes), readerCount)
	c.drainStreams()
	for step := range 2 + random.IntN(8) {
		home := random.IntN(2)
		g, owner := c.groups[home], 1-home
		getAddress := func(kind keyspace.Kind) []byte {
			return keyspace.NewAddress(kind, "orders", c.findKey(kind, fmt.Sprint("key-", step, "-"), owner))
		}
		operations := []*programpb.Operation{
			{Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: getAddress(keyspace.Map), Exclusive: true},
			{Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: getAddress(keyspace.Map)},
			{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: getAddress(keyspace.Counter), Amount: 1},
			{Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Cases: []*programpb.SelectCase{{Address: getAddress(keyspace.Channel)}}},
			{Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Cases: []*programpb.SelectCase{{Address: getAddress(keyspace.Topic)}}},
		}
		if index := random.IntN(len(operations) + 2); index >= len(operations) {
			c.startDeposit(home, owner)
		} else if number := g.startTransaction(operations[index]); random.IntN(3) == 0 {
			g.cancelTransaction(number)
		}
		// A reply in a later term than its request does not renumber the outbox.
		for frame := range random.IntN(5) {
			c.groups[0].term++
			c.deliverFrame(frame%2, 1-frame%2, 1+random.IntN(3))
		}
	}
	c.requireUpgradeTo(formatversion.MinActive)
	// Only the records of the readers differ. They are the first transactions of their group.
	for number := range uint64(readerCount) {
		c.groups[1].cancelTransaction(number + 1)
	}
	c.drainStreams()
	for _, g := range c.groups {
		usage += fmt.Sprintf("%+v ", g.state.GetUsage())
	}
	return usage
}

func TestCommitWithinLaterTermRenumbersOutbox(t *testing.T) {
	for home := range 2 {
		c := newClusterAfterReads(t, 11, 200, largeValueBytes)
		c.groups[0].term++
		c.startDeposit(home, 1-home)
		c.drainStreams()
		expected := c.groups[0].state.GetStream(1).LastSent
		c.requireUpgrade()
		if actual := c.groups[0].state.GetStream(1).LastSent; actual != expected {
			t.Errorf("with home=%d the last chunk is %d, expected %d", home, actual, expected)
		}
	}
}

func TestRandomUpgradesAfterLeaderChangesApplyEachDepositOnce(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, isIntact, isIdle := rand.New(rand.NewPCG(seed, 1)), seed%3 == 0, seed%3 == 1
			c := newLossyCluster(t, 2+random.IntN(3))
			sender := c.groups[0]
			sender.data.isIntact, sender.data.readsOlderValue = isIntact, random.IntN(2) == 0
			keys := []string{c.writeEntry("lost-", 16_000, largeValueBytes), c.writeEntry("intact-", largeValueBytes+1)}
			for range 1 + random.IntN(3) {
				c.runRandomLoad(random, keys)
				if isIdle {
					c.drainStreams()
				}
				sender.term++
			}
			expectedLastSent := map[int]uint64{}
			for owner := 1; isIdle && owner < len(c.groups); owner++ {
				c.startDeposit(0, owner)
				c.drainStreams()
				expectedLastSent[owner] = sender.state.GetStream(owner).LastSent
			}
			c.requireUpgradeTo([]uint32{formatversion.MinActive, formatversion.Version4}[random.IntN(2)])
			for index := range c.groups {
				actual := sender.state.GetStream(index).LastSent
				if expected, exists := expectedLastSent[index]; exists && actual != expected {
					t.Errorf("the last chunk to group %d is %d, expected %d", index, actual, expected)
				}
			}
		})
	}
}
