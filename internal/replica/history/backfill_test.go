package history

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/backfillpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// addLargeBlocks adds about 100 KiB per block.
func (g *group) addLargeBlocks(blockCount int) {
	for range blockCount {
		g.addBlock(2).Outcomes[0].Result = make([]byte, 100<<10)
	}
}

func TestQueriesFailUntilGapsAreFilled(t *testing.T) {
	runOnEachDisk(t, func(g *group) {
		g.addBlocks(20)
		r := g.startSyncedReplica(0)
		for range 2 {
			g.addLargeBlocks(15)
			r.installSnapshot(g.getLastSequence())
			g.addBlocks(5)
			r.applyBlocks()
		}
		g.world.RunFor(3 * time.Second)
		_, lookupError := r.lookUpKeys([]string{"c-21-0"}, nil, 0)
		_, findError := r.findOutcomes([]string{"c-21-0"}, false)
		_, readError := r.readBlocks(20, 1, false)
		for index, err := range []error{lookupError, findError, readError} {
			if !errors.Is(err, ErrIncomplete) {
				g.Fatalf("query %d returned %v, expected ErrIncomplete", index, err)
			}
		}
		if blocks, err := r.readBlocks(35, 1<<20, false); err != nil || len(blocks) != 5 {
			g.Fatalf("ReadBlocks between the gaps returned %d blocks and %v", len(blocks), err)
		}

		g.startSyncedReplica(4)
		r.waitUntilComplete()
		r.checkContents(g.blocks)
		g.world.RunFor(backfillCommitDelay + 2*tickInterval)
		g.world.Isolate(r.machine.GetID())
		r.restartAt(g.getLastSequence())
		r.checkContents(g.blocks)
	})
}

func TestReplicasWithGapsCompleteEachOther(t *testing.T) {
	runGroup := func(seed uint64) uint64 {
		g := newGroup(t, seed)
		conditions := simulation.DefaultNetworkConditions
		conditions.LossProbability, conditions.DuplicateProbability, conditions.ReorderProbability = 0.1, 0.2, 0.2
		g.world.SetNetworkConditions(conditions)
		var replicas []*replica
		for slot := range platform.GroupSize {
			replicas = append(replicas, g.startReplica(slot, 0))
		}
		for range 10 { // Each part of the chain is applied by one replica; the others install snapshots.
			applier := replicas[g.world.Random().IntN(len(replicas))]
			g.addBlocks(10)
			applier.applyBlocks()
			g.checkError(applier.syncStore())
			for _, r := range replicas {
				r.installSnapshot(g.getLastSequence())
			}
			g.world.RunFor(time.Duration(g.world.Random().IntN(300)) * time.Millisecond)
			replicas[g.world.Random().IntN(len(replicas))].restartAt(g.getLastSequence())
		}
		for _, r := range replicas {
			r.waitUntilComplete()
			r.checkContents(g.blocks)
		}
		return g.world.GetDigest()
	}
	for seed := range uint64(20) {
		if digest := runGroup(seed); seed < 3 && runGroup(seed) != digest {
			t.Fatalf("seed %d is not deterministic", seed)
		}
	}
}

func TestBackfillRefusesAnotherChain(t *testing.T) {
	g := newGroup(t, 1)
	g.addLargeBlocks(5)
	diverged := &group{TB: t, world: g.world, time: g.time, blocks: g.blocks[:2:2]}
	diverged.addLargeBlocks(3)
	diverged.startSyncedReplica(1)
	r := g.startReplica(0, 5)
	g.world.RunFor(time.Minute)
	if len(r.store.known) != 0 {
		t.Fatalf("the replica accepted blocks %v", r.store.known)
	}
	g.startSyncedReplica(2)
	r.waitUntilComplete()
	r.checkContents(g.blocks)
}

func TestBackfillExposesDivergedLocalBlocks(t *testing.T) {
	g := newGroup(t, 1)
	g.addBlocks(10)
	g.startSyncedReplica(1)
	diverged := &group{TB: t, world: g.world}
	diverged.addBlocks(5)
	r := diverged.startSyncedReplica(0)
	r.group = g
	r.installSnapshot(10)
	r.checkCorruptionIsReported()
}

func TestBackfillIgnoresDamagedMessages(t *testing.T) {
	g := newGroup(t, 1)
	g.addLargeBlocks(3)
	peer := g.startSyncedReplica(1)
	damagedCount := 0
	g.world.SetMessageFilter(func(message simulation.Message) bool {
		if len(message.Payload) < 1000 || damagedCount == 3 {
			return true
		}
		damagedCount++
		message.Payload = append([]byte(nil), message.Payload...)
		message.Payload[[]int{1, 2, 1000}[damagedCount-1]] ^= 0x7f // The version, a tag and a result.
		g.world.Deliver(message)
		return false
	})
	r := g.startReplica(0, 3)
	for _, request := range []*backfillpb.Request{{}, {FirstSequence: 9, LastSequence: 2}, {LastSequence: 3, Offset: 1 << 60}} {
		payload := encodeMessage(&backfillpb.Message{Request: request})
		peer.machine.Call(func() { peer.store.Receive(platform.NodeID{Group: 3, Slot: 2}, payload) })
		g.world.RunFor(100 * time.Millisecond)
	}
	r.waitUntilComplete()
	r.checkContents(g.blocks)
	peer.checkContents(g.blocks)
	if damagedCount != 3 {
		t.Fatalf("%d responses were damaged, expected 3", damagedCount)
	}
}

func TestBlockLargerThanMessageCrossesSlowLink(t *testing.T) {
	g := newGroup(t, 1)
	g.addBlocks(2)
	g.addBlock(1).Outcomes[0].Result = make([]byte, 2*maxFragmentBytes+1)
	g.addBlocks(2)
	g.startSyncedReplica(1)
	conditions := simulation.DefaultNetworkConditions
	conditions.BytesPerSecond = 2 << 20
	g.world.SetNetworkConditions(conditions)
	g.world.SetMessageFilter(func(message simulation.Message) bool {
		if len(message.Payload) > maxFragmentBytes+100 {
			t.Errorf("a message has %d bytes", len(message.Payload))
		}
		return true
	})
	r := g.startReplica(0, 5)
	r.waitUntilComplete()
	r.checkContents(g.blocks)
}

func TestBackfillIsPacedAndResumesAfterRestart(t *testing.T) {
	g := newGroup(t, 1)
	g.addLargeBlocks(80)
	g.startSyncedReplica(1)
	var transferredBytes int
	g.world.SetMessageFilter(func(message simulation.Message) bool {
		transferredBytes += len(message.Payload)
		return true
	})
	start := g.world.Now()
	r := g.startReplica(0, 80)
	g.waitUntil("half of the blocks have arrived", func() bool { return r.store.known.containsBlock(41) })
	if elapsed := g.world.Now() - start; elapsed < getTransferDelay(transferredBytes-maxListBytes) {
		t.Fatalf("%d bytes took only %v", transferredBytes, elapsed)
	}
	g.world.Isolate(r.machine.GetID())
	g.world.RunFor(backfillCommitDelay + 2*tickInterval)
	g.world.Heal()

	transferredBytes = 0
	r.restartAt(80)
	r.machine.GetDisk().SetFull(true)
	g.world.RunFor(time.Minute)
	r.machine.GetDisk().SetFull(false)
	r.waitUntilComplete()
	r.checkContents(g.blocks)
	if transferredBytes > 41*100<<10 {
		t.Fatalf("%d bytes were transferred after the restart, expected 40 blocks", transferredBytes)
	}
}
