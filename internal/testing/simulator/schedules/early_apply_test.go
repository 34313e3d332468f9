package schedules

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestFollowerDiscardsAnEntryThatItHasAppliedAndThatNeverCommits(t *testing.T) {
	// A message ends the program, which the follower must not replay. A deadline adds a block to the history.
	for name, expectedCode := range map[string]string{"message": committed, "deadline": abortcode.Deadline} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			id, leader, deadline := s.newName("receiver", 0), s.FindLeader(0), time.Hour
			follower := s.listPeers(leader)[0]
			if expectedCode != committed {
				deadline = 100 * time.Millisecond
			}
			s.WaitForResult(s.Start(id, script.ProgramName, newScript(newReceive("key")), deadline))
			s.World.Isolate(leader.ID, follower.ID)
			if expectedCode == committed {
				s.submitOnce(leader, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{newMessage(script.JobsChannel, "key", "lost")}})
			}
			s.World.RunFor(4 * time.Second)
			s.World.Heal()
			s.WaitUntil("the follower has restarted", func() bool {
				return errors.Is(follower.GetLastError(), consensus.ErrAppliedEntryReplaced)
			})
			s.Send(newMessage(script.JobsChannel, "key", "proof"))
			s.requireOutcome(id, expectedCode)
			s.require(leader.GetStartCount() == 1, "the former leader has restarted with %v", leader.GetLastError())
		})
	}
}

// A follower that reloads its state counts as down, so one further failure would stop the group until it is back.
func TestReachableFollowerKeepsTheEntriesThatOnlyItHasApplied(t *testing.T) {
	faults := map[string]func(*scenario, *simulator.Node){
		"crash":     func(_ *scenario, leader *simulator.Node) { stopNodes(leader) },
		"partition": func(s *scenario, leader *simulator.Node) { s.World.Isolate(leader.ID) },
	}
	for name, injectFault := range faults {
		for followerIndex := range platform.GroupSize - 1 {
			runSchedule(t, fmt.Sprint(name, " ", followerIndex), simulator.Options{}, func(s *scenario) {
				leader := s.waitForSettledLeader()
				followers := s.listPeers(leader)
				follower := followers[followerIndex]
				for _, other := range followers {
					s.World.SetLinkBlocked(leader.ID, other.ID, other != follower)
				}
				s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(s.newName("uncommitted", 0), 0)}})
				s.World.RunFor(20 * time.Millisecond)
				injectFault(s, leader)
				s.waitForSuccessor(leader)
				s.commitTransactions(0, 1)
				s.require(follower.GetStartCount() == 1, "node %v has restarted with %v", follower.ID, follower.GetLastError())
			})
		}
	}
}

func TestTwoFollowersWithTheSameDamageStopNoOtherReplica(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account, leader := s.createAccount(0, 100), s.FindLeader(0)
		followers := s.listPeers(leader)
		// The hashes of all followers then precede the leader's, and the wrong ones come first.
		s.setLogDelays(20 * time.Millisecond)
		for index := range 2 {
			followers[index].AlterStateBy(1)
			s.World.SetLinkDelay(followers[2+index].ID, leader.ID, 5*time.Millisecond)
		}
		s.commitTransactions(0, 3)
		s.World.RunFor(5 * time.Second)
		for _, intact := range append(followers[2:], leader) {
			s.require(intact.GetStartCount() == 1, "node %v has restarted with %v", intact.ID, intact.GetLastError())
		}
		s.requireBalances([]string{account}, 100)
	})
}
