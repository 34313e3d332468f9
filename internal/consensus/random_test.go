package consensus

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random schedule")
	seedCount = flag.Uint64("seeds", 40, "number of random schedules")
)

const (
	faultPeriod    = 25 * time.Second
	maxLostDisks   = 2
	keptImageCount = 4
)

// randomSchedule injects faults whose kinds and rates depend on the seed.
type randomSchedule struct {
	*testCluster
	random    *rand.Rand
	isHealing bool
	// images holds older copies of each disk.
	images [platform.GroupSize][]*simulation.Image
	// isLost is true from the loss or rollback of a disk until the slot is a voter again.
	isLost [platform.GroupSize]bool
	// lossIndexes holds the committed index at the last loss.
	lossIndexes [platform.GroupSize]uint64
	// isFlipped means that a running process may not have noticed the damage yet.
	isFlipped       [platform.GroupSize]bool
	markedDiskCount int
}

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := runRandomSchedule(t, seed)
			t.Logf("entries %d, terms %d, disks marked current %d", s.getCommittedIndex(), len(s.leaders), s.markedDiskCount)
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if first, second := runRandomSchedule(t, seed).world.GetDigest(), runRandomSchedule(t, seed).world.GetDigest(); first != second {
			t.Errorf("seed %d gave the digests %x and %x", seed, first, second)
		}
	}
}

func runRandomSchedule(t *testing.T, seed uint64) *randomSchedule {
	s := &randomSchedule{testCluster: newStoppedCluster(t, seed)}
	s.random = s.world.Random()
	s.isDiskIntact = func(slot int) bool { return !s.isLost[slot] }
	defer func() {
		if value := recover(); value != nil {
			t.Errorf("seed %d panicked", seed)
			panic(value)
		}
	}()
	s.snapshotLogBytes = 4 << 10 << s.random.IntN(8)
	s.tableBytes = 100 << s.random.IntN(10)
	timing := simulation.DefaultTiming
	timing.MaxJobDelay <<= s.random.IntN(6)
	timing.MaxFlushDelay <<= s.random.IntN(5)
	timing.MaxPostDelay <<= s.random.IntN(6)
	s.world.SetTiming(timing)
	s.changeNetwork()
	for _, slot := range allSlots {
		s.keepImage(slot)
	}
	s.startNodes(allSlots...)
	s.sendRequests(10 * time.Millisecond << s.random.IntN(4))

	var faults []func(slot int)
	for _, fault := range s.listFaults() {
		for range s.random.IntN(4) {
			faults = append(faults, fault)
		}
	}
	meanGap := 100 * time.Millisecond << s.random.IntN(5)
	for len(faults) > 0 && s.world.Now() < faultPeriod {
		s.waitForFaultTime(s.drawDuration(2 * meanGap))
		s.updateLostDisks()
		s.keepImage(s.drawSlot())
		faults[s.random.IntN(len(faults))](s.drawSlot())
		s.startStoppedMachines()
	}
	s.healFaults()
	return s
}

func (s *randomSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// drawSlot favors the leader.
func (s *randomSchedule) drawSlot() int {
	if leader := s.findLeader(); leader != platform.NoSlot && s.random.IntN(4) == 0 {
		return leader
	}
	return s.random.IntN(platform.GroupSize)
}

// waitForFaultTime often ends early, in one of the short phases that uniform timing would rarely hit.
func (s *randomSchedule) waitForFaultTime(timeout time.Duration) {
	phases := []func(*Node) bool{
		func(n *Node) bool { return n.membership.outgoingID != 0 },
		func(n *Node) bool { return n.changeTerm != 0 },
		func(n *Node) bool { return n.writer.current != nil && n.writer.current.identity != nil },
		func(n *Node) bool { return n.writer.durableState.vote != n.hardState.vote },
		func(n *Node) bool { return n.isLeader() && !n.isEstablishedLeader() },
		func(n *Node) bool { return n.diskState == diskUnverified && n.recovery.leaderlessRounds > 0 },
		func(n *Node) bool { return n.snapshots.incoming != nil && n.snapshots.incoming.manifest != nil },
	}
	choice := s.random.IntN(2 * len(phases))
	if choice >= len(phases) {
		s.world.RunFor(timeout)
		return
	}
	s.world.RunUntil(func() bool {
		for _, slot := range allSlots {
			if process := s.getProcess(slot); process != nil && phases[choice](process.node) {
				return true
			}
		}
		return false
	}, timeout)
	s.world.RunFor(s.drawDuration(3 * time.Millisecond))
}

func (s *randomSchedule) sendRequests(interval time.Duration) {
	for _, slot := range allSlots {
		if s.getStatus(slot).Role != RoleLeader {
			continue
		}
		s.callOnLoop(slot, func(p *testProcess) {
			for range s.random.IntN(3) {
				if err := p.proposeEntry(s.random.IntN(1000)); err != nil && !errors.Is(err, ErrNotLeader) {
					s.failTest("Propose: %v", err)
				}
			}
			if s.random.IntN(3) == 0 {
				p.checkReadIndex(func(error) {})
			}
		})
	}
	if !s.isHealing || s.world.Now() < faultPeriod+5*time.Second {
		s.world.After(s.drawDuration(2*interval), func() { s.sendRequests(interval) })
	}
}

// undoLater ends a fault after a random time.
func (s *randomSchedule) undoLater(undo func()) {
	s.world.After(s.drawDuration(50*time.Millisecond<<s.random.IntN(7)), undo)
}

func (s *randomSchedule) listFaults() []func(slot int) {
	forSeveralSlots := func(fault func(slot int)) func(int) {
		return func(int) {
			for _, slot := range s.random.Perm(platform.GroupSize)[:2+s.random.IntN(4)] {
				fault(slot)
			}
		}
	}
	crash, losePower := func(slot int) { s.crashNodes(slot) }, func(slot int) { s.losePower(slot) }
	return []func(int){
		crash, losePower, forSeveralSlots(crash), forSeveralSlots(losePower),
		func(slot int) { s.getMachine(slot).CrashAfter(s.random.IntN(30)) },
		func(slot int) { s.getMachine(slot).LosePowerAfter(s.random.IntN(30)) },
		func(slot int) { s.getMachine(slot).GetDisk().FailSyncs(1 + s.random.IntN(3)) },
		func(slot int) {
			s.getMachine(slot).Pause()
			s.undoLater(s.getMachine(slot).Resume)
		},
		func(slot int) {
			s.getMachine(slot).SetDiskStalled(true)
			s.undoLater(func() { s.getMachine(slot).SetDiskStalled(false) })
		},
		func(slot int) {
			s.getMachine(slot).GetDisk().SetFull(true)
			s.undoLater(func() { s.getMachine(slot).GetDisk().SetFull(false) })
		},
		func(slot int) {
			s.world.Isolate(getNodeIDs(slot, s.drawSlot())...)
			s.undoLater(s.world.Heal)
		},
		func(int) {
			for range 1 + s.random.IntN(8) {
				s.world.SetLinkBlocked(getNodeID(s.drawSlot()), getNodeID(s.drawSlot()), true)
			}
			s.undoLater(s.world.Heal)
		},
		func(int) { s.changeNetwork() },
		func(slot int) {
			stage := platform.StageID(s.random.IntN(int(platform.StageCount)))
			s.getMachine(slot).StallStage(stage, s.drawDuration(50*time.Millisecond<<s.random.IntN(7)))
		},
		func(slot int) { s.callOnLoop(slot, func(p *testProcess) { p.client.StepDown("test") }) },
		func(slot int) {
			s.cannotLead[slot], s.cannotVote[slot] = s.random.IntN(3) == 0, s.random.IntN(4) == 0
			s.loadDelays[slot] = s.drawDuration(time.Millisecond << s.random.IntN(11))
		},
		s.loseDisk, s.loseDisk,
		func(slot int) {
			// The schedule in which only the floor protects the commits.
			s.losePower(allSlots...)
			s.rollBack(slot)
			s.rollBack(s.drawSlot())
		},
	}
}

func (s *randomSchedule) changeNetwork() {
	conditions := simulation.DefaultNetworkConditions
	conditions.MaxDelay <<= s.random.IntN(5)
	if s.random.IntN(2) == 0 {
		conditions.LossProbability = s.random.Float64() * 0.15
		conditions.DuplicateProbability = s.random.Float64() * 0.1
		conditions.ReorderProbability = s.random.Float64() * 0.1
		conditions.MaxReorderDelay <<= s.random.IntN(9)
	}
	s.world.SetNetworkConditions(conditions)
}

func (s *randomSchedule) keepImage(slot int) {
	if s.isFlipped[slot] {
		return
	}
	image := s.saveImage(slot)
	if len(s.images[slot]) < keptImageCount {
		s.images[slot] = append(s.images[slot], image)
	} else {
		s.images[slot][s.random.IntN(keptImageCount)] = image
	}
}

// reserveLoss reports whether the disk of slot may be lost now, and counts it as lost if so.
func (s *randomSchedule) reserveLoss(slot int) bool {
	otherCount := 0
	for otherSlot, isLost := range s.isLost {
		if isLost && otherSlot != slot {
			otherCount++
		}
	}
	if otherCount >= maxLostDisks {
		return false
	}
	s.isLost[slot], s.lossIndexes[slot] = true, s.getCommittedIndex()
	return true
}

// updateLostDisks ends a loss once the node is a current voter that has applied a later entry. An old
// disk's own view of the membership would not be enough.
func (s *randomSchedule) updateLostDisks() {
	leader := s.findLeader()
	for _, slot := range allSlots {
		status := s.getStatus(slot)
		if leader != platform.NoSlot && status.VoterSlots&s.getStatus(leader).VoterSlots&(1<<slot) != 0 &&
			status.AppliedIndex > s.lossIndexes[slot] && status.AppliedIndex >= s.getProcess(leader).node.membership.index &&
			s.getProcess(leader).node.changeTerm == 0 && !s.isFlipped[slot] {
			s.isLost[slot] = false
		}
	}
}

func (s *randomSchedule) rollBack(slot int) {
	if s.reserveLoss(slot) {
		s.restoreImage(slot, s.images[slot][s.random.IntN(len(s.images[slot]))])
		s.isFlipped[slot] = false
	}
}

func (s *randomSchedule) loseDisk(slot int) {
	if !s.reserveLoss(slot) {
		return
	}
	machine := s.getMachine(slot)
	switch s.random.IntN(6) {
	case 0:
		s.wipeDisks(slot)
	case 1:
		s.wipeDisks(slot)
		// A mistaken initialization. It may fail because of another fault.
		_ = Initialize(machine.GetFileSystem(), testDirectory, testClusterID, getNodeID(slot))
	case 2:
		s.callOnLoop(slot, func(p *testProcess) { p.client.RebuildReplica(errors.New("injected divergence")) })
		return // A power loss could undo the fault.
	case 3:
		if files := machine.GetDisk().ListFiles(); len(files) > 0 {
			if file := files[s.random.IntN(len(files))]; file.Size > 0 {
				s.requireNoError(machine.GetDisk().FlipByte(file.Path, s.random.Int64N(file.Size)))
				s.isFlipped[slot] = true
				s.t.Logf("at %v: flipped a byte of %s in slot %d", s.world.Now(), file.Path, slot)
			}
		}
	default:
		s.rollBack(slot)
	}
	if s.random.IntN(2) == 0 {
		s.losePower(slot)
	}
}

func (s *randomSchedule) startStoppedMachines() {
	for _, slot := range allSlots {
		if !s.getMachine(slot).IsRunning() {
			s.undoLater(func() { s.startIfStopped(slot) })
		}
	}
}

// startIfStopped tolerates an error, because the disk may be full or fail during Open.
func (s *randomSchedule) startIfStopped(slot int) {
	if s.getMachine(slot).IsRunning() {
		return
	}
	if err := s.tryStart(slot); errors.Is(err, platform.ErrUnsupportedFormat) || errors.Is(err, platform.ErrCorrupt) && !s.isFlipped[slot] {
		s.failTest("slot %d does not start: %v", slot, err)
	}
}

// healFaults ends all faults and requires convergence.
func (s *randomSchedule) healFaults() {
	s.isHealing = true
	s.world.Heal()
	s.world.SetNetworkConditions(simulation.DefaultNetworkConditions)
	s.cannotVote = [platform.GroupSize]bool{}
	for _, slot := range allSlots {
		machine := s.getMachine(slot)
		machine.Resume()
		machine.SetDiskStalled(false)
		machine.GetDisk().SetFull(false)
		machine.GetDisk().FailSyncs(0)
		machine.GetDisk().CancelScheduledFault()
	}
	for second := 0; second < 11 || !s.isConverged(); second++ {
		if second > 60 {
			s.failTest("the group has not converged")
		}
		for _, slot := range allSlots {
			s.startIfStopped(slot)
		}
		if second%10 == 9 {
			s.markDisksCurrentIfNecessary()
		}
		s.world.RunFor(time.Second)
	}
	s.requireRecovery()
	if !slices.Contains(s.isFlipped[:], true) {
		// Any three of the five voters must work by themselves.
		s.world.RunFor(time.Second)
		s.crashNodes(allSlots...)
		s.startNodes(s.random.Perm(platform.GroupSize)[:platform.Majority]...)
		s.commitEntries(1)
	}
}

// markDisksCurrentIfNecessary is the operator. A node cannot verify its intact disk while two others are known to
// be lost, because a third loss would exceed what the group tolerates.
func (s *randomSchedule) markDisksCurrentIfNecessary() {
	var waitingSlots []int
	for _, slot := range allSlots {
		if strings.Contains(s.getStatus(slot).Reason, "are empty or old") && !s.isLost[slot] {
			waitingSlots = append(waitingSlots, slot)
		}
	}
	s.markedDiskCount += len(waitingSlots)
	s.markDisksCurrent(waitingSlots...)
}
