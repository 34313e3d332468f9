package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// distantRoundTrip makes followers store their hashes.
const distantRoundTrip = 10 * time.Millisecond

// storedCommit is a reported transfer whose hash is on the disks of holders, and in no log.
type storedCommit struct {
	// accounts have the balances 70, 30 and 5.
	accounts []string
	leader   *simulator.Node
	holders  []*simulator.Node
	// bystander is the follower that has not received the entry of the decision.
	bystander *simulator.Node
}

// runTransferUntilDecision returns while the entry of the decision is on its way to the holders.
// isReported is set by its outcome.
func (s *scenario) runTransferUntilDecision(isReported *bool) storedCommit {
	c := storedCommit{accounts: []string{s.createAccount(0, 100), s.newName("payee", 0), s.createAccount(0, 5)}}
	s.writeSnapshots(s.ListNodes()...)
	s.World.SetTiming(simulation.Timing{MaxRestartDelay: simulation.DefaultTiming.MaxRestartDelay})
	s.setRoundTrips(distantRoundTrip)
	s.World.RunFor(2 * time.Second)
	c.leader = s.FindLeader(0)
	c.holders, c.bystander = s.listPeers(c.leader)[:3], s.listPeers(c.leader)[3]
	id := s.startScript(0, newTransfer(c.accounts[0], c.accounts[1], 30))
	c.leader.Post(0, func() {
		c.leader.GetReplica().Outcomes.SubscribeBlocks(outcomeSubscriber(func(ended string) {
			*isReported = *isReported || ended == id
		}), func(uint64, *request.Error) {})
	})
	s.injectAtEntry(&s.Hooks.OnProposal, 0, func(entry *enginepb.Entry) bool { return len(entry.Decisions) > 0 }, func(*simulator.Node) {
		s.World.Isolate(c.bystander.ID)
	})
	s.World.RunFor(distantRoundTrip / 4)
	return c
}

// commitWithStoredHash returns at the outcome. No later entry reaches a follower or the leader's disk until resumeLog.
func (s *scenario) commitWithStoredHash() (c storedCommit, resumeLog func()) {
	isReported := false
	c = s.runTransferUntilDecision(&isReported)
	c.leader.SetDiskStalled(true)
	s.World.SetMessageFilter(func(message simulation.Message) bool { return message.From != c.leader.ID })
	s.require(s.World.RunUntil(func() bool { return isReported }, 100*time.Millisecond), "the outcome waits for a further entry")
	return c, func() {
		c.leader.SetDiskStalled(false)
		s.World.SetMessageFilter(nil)
		s.World.Heal()
	}
}

func (s *scenario) requireNoLeader() {
	s.t.Helper()
	s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 30*time.Second), "a leader serves another state")
}

func TestReplayCheckCoversAnOutputThatOnlyStoredHashesConfirm(t *testing.T) {
	for name, stopNode := range map[string]func(*simulator.Node){"crash": (*simulator.Node).Crash, "power loss": (*simulator.Node).LosePower} {
		// After a power loss, two lost disks need an operator.
		for lostDiskCount := range map[string]int{"crash": 3, "power loss": 2}[name] {
			runSchedule(t, fmt.Sprint(name, " lostDiskCount=", lostDiskCount), rareSnapshots, func(s *scenario) {
				c, resumeLog := s.commitWithStoredHash()
				s.plantDefect(simulator.StorageDefect{AccountLostAtDecision: c.accounts[2]})
				for _, node := range s.ListNodes() {
					stopNode(node)
				}
				for _, holder := range c.holders[:lostDiskCount] {
					holder.WipeDisk()
				}
				resumeLog()
				s.requireNoLeader()
				s.require(slices.ContainsFunc(s.ListNodes(), func(node *simulator.Node) bool {
					return hasAlarm(node, "the replay of the log differs")
				}) || lostDiskCount > 0, "no node names the cause")
				s.removeDefect()
				s.requireBalances(c.accounts, 70, 30, 5)
			})
		}
	}
}

// Three followers with one hash would get it logged, against the replica that has kept the right state.
func TestFollowersThatContradictTheirStoredHashesConfirmNothing(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		c, resumeLog := s.commitWithStoredHash()
		c.leader.HoldDown(time.Hour)
		c.leader.Crash()
		resumeLog()
		for _, holder := range c.holders {
			holder.StorageDefect = simulator.StorageDefect{AccountLostAtDecision: c.accounts[2]}
			holder.Crash()
		}
		for attempt := 0; s.FindLeader(0) != c.bystander; attempt++ {
			s.require(attempt < 100, "the intact replica does not lead")
			for _, holder := range c.holders {
				holder.Post(0, func() { holder.GetReplica().StepDown() })
			}
			s.World.RunFor(200 * time.Millisecond)
		}
		s.World.RunFor(10 * time.Second)
		s.require(!hasAlarm(c.bystander, "majority's") && c.bystander.GetStartCount() == 1, "the intact replica is outvoted: {%v}", c.bystander.GetStatus())
		c.leader.HoldDown(0)
		s.removeDefect()
		s.requireBalances(c.accounts, 70, 30, 5)
	})
}

func TestStoredHashOfADamagedFollowerStopsNoNewLeader(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("isRestarted=", isRestarted), rareSnapshots, func(s *scenario) {
			c, hasStoredHash := s.runTransferUntilDecision(new(bool)), false
			damaged := c.holders[0]
			damaged.AlterStateBy(1)
			s.World.RunFor(distantRoundTrip / 2)
			c.leader.HoldDown(time.Hour)
			c.leader.Crash()
			s.World.Heal()
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				hasStoredHash = hasStoredHash || message.From == damaged.ID && len(decodeFrame(message).Status.GetStoredHashes()) > 0
				return true
			})
			if isRestarted {
				s.World.RunFor(20 * time.Millisecond)
				damaged.Crash()
			}
			s.require(s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 6*time.Second), "no leader serves")
			s.require(hasStoredHash, "the damaged follower has stored no hash")
			s.requireBalances(c.accounts, 70, 30, 5)
			c.leader.HoldDown(0)
		})
	}
}

func TestOutputWaitsForTheThirdStoredHash(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		isReported := false
		c := s.runTransferUntilDecision(&isReported)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return message.From != c.leader.ID && (message.From != c.holders[0].ID || message.Channel != platform.ChannelScheduling)
		})
		s.World.RunFor(300 * time.Millisecond)
		s.require(!isReported, "the outcome has left with two stored hashes")
		s.World.SetMessageFilter(nil)
		s.World.Heal()
		s.requireBalances(c.accounts, 70, 30, 5)
	})
}
