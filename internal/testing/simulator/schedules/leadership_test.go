package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestPausedLeaderWakesAfterSuccessorCommitted(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("isolated ", isIsolated), simulator.Options{}, func(s *scenario) {
			accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
			id := s.startSuspended(0, newReceive("key"), newTransfer(accounts[0], accounts[1], 30))

			// The leader is paused with a match that it has sent to nobody. Its successor commits another one.
			leader := s.WaitForLeader(0)
			s.submitOnce(leader, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{newMessage(script.JobsChannel, "key", "stale")}})
			s.injectAtEntry(&s.Hooks.OnProposal, 0, func(entry *enginepb.Entry) bool { return len(entry.Messages) > 0 }, func(*simulator.Node) {
				s.World.Isolate(leader.ID)
				leader.Pause()
			})
			s.waitForSuccessor(leader)
			s.Send(newMessage(script.JobsChannel, "key", "current"))
			s.requireReceipt(id, "current")

			// A read, a look-up and a write are waiting when it wakes, still convinced that it leads.
			balanceRead := s.readOnce(leader, accounts...)
			var lookup *reprisev1.LookupResponse
			s.LookupAt(leader, []string{id}, func(response *reprisev1.LookupResponse, _ *reprisev1.Error) { lookup = response })
			write := s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart("stale", 0, newTransfer(accounts[0], accounts[1], 100))}})
			s.World.RunFor(10 * time.Millisecond)
			s.require(leader.GetStatus().Serving, "the paused node knows of its successor")
			leader.Resume()
			if !isIsolated {
				s.World.Heal()
			}

			s.require(s.waitForResults(write)[0].Error != nil, "the deposed leader acknowledges a start")
			s.waitForRead(balanceRead)
			if isIsolated {
				s.require(balanceRead.err.GetCode() == reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the read ends with %+v", balanceRead)
			} else {
				s.require(slices.Equal(balanceRead.balances, []int64{70, 30}), "the read ends with %+v", balanceRead)
			}
			s.require(lookup == nil && !leader.GetStatus().Serving, "the deposed leader serves the look-up {%v}", lookup)
			s.World.Heal()
			s.waitUntilCurrent(leader)
			s.requireBalances(accounts, 70, 30)
		})
	}
}

func TestFailedHandoverStartsEachTransactionOnce(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
		leader := s.WaitForLeader(0)
		term := leader.GetStatus().Term
		var ids []string
		submitStarts := func() {
			request := &reprisev1.SubmitRequest{}
			for range 5 {
				ids = append(ids, s.newName("start", 0))
				request.Starts = append(request.Starts, newStart(ids[len(ids)-1], 0, newTransfer(accounts[0], accounts[1], 1)))
			}
			s.submitOnce(leader, request)
		}

		// Some starts are proposed and others still execute when the leader offers its role. Only heartbeats arrive.
		s.dropRaftMessages(raftpb.MsgApp, raftpb.MsgTimeoutNow)
		submitStarts()
		s.injectAtEntry(&s.Hooks.OnProposal, 0, func(entry *enginepb.Entry) bool { return len(entry.Starts) > 0 }, func(*simulator.Node) {})
		leader.TaskDuration = 2 * time.Millisecond
		submitStarts()
		s.World.RunFor(3 * time.Millisecond)
		leader.Call(leader.GetReplica().StepDown)
		s.runUntil("the handover begins", func() bool { return !leader.GetStatus().Serving })

		// The handover times out with those starts still uncommitted, and the clients repeat each of them.
		s.runUntil("the leader serves again", func() bool { return leader.GetStatus().Serving })
		s.require(leader.GetStatus().Term == term && s.findOpen(0, ids[0]) == nil, "the handover has succeeded, or a start is committed")
		for _, id := range ids {
			s.Start(id, script.ProgramName, newScript(newTransfer(accounts[0], accounts[1], 1)), 0)
		}
		s.World.RunFor(50 * time.Millisecond)
		s.World.SetMessageFilter(nil)
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
		s.requireBalances(accounts, 90, 10)
	})
}

func TestMinorityCommitsNothingAndDeadlinesAbortAfterwards(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		waiting := s.startSuspended(0, newReceive(s.FindTransactionID("key", 0)))
		expiring := s.newName("expiring", 0)
		s.WaitForResult(s.Start(expiring, script.ProgramName, newScript(newReceive(expiring)), 2*time.Second))
		s.World.RunFor(settleTime)

		// Clients still reach the leader and one follower.
		leader := s.WaitForLeader(0)
		stopNodes(s.listPeers(leader)[1:]...)
		lastIndex := s.Checker.GetLastIndex(0)
		send := s.Send(newMessage(script.JobsChannel, s.FindTransactionID("key", 0), "delayed"))
		s.commitTransactions(1, 3)
		s.World.RunFor(5 * time.Second)
		s.require(send.Result == nil && s.Checker.GetLastIndex(0) <= lastIndex+1 && s.GetOutcome(waiting) == nil && s.GetOutcome(expiring) == nil,
			"the minority has made progress")

		s.StopFaults()
		s.requireOutcome(expiring, abortcode.Deadline)
		s.requireReceipt(waiting, "delayed")
	})
}

// measureCommit starts a transaction at each node that claims to lead, every 10 ms, and returns the time until
// the log has the outcome of one.
func (s *scenario) measureCommit(group int) time.Duration {
	startTime, outcomeCount := s.World.Now(), s.Checker.GetOutcomeCount(group)
	hasOutcome := func() bool { return s.Checker.GetOutcomeCount(group) > outcomeCount }
	for !hasOutcome() {
		s.require(s.World.Now()-startTime < time.Minute, "group %d commits nothing", group)
		for _, node := range s.GetGroup(group) {
			if node.GetStatus().Serving {
				tally := script.Instruction{Kind: script.KindAddTally, Key: s.FindTransactionID("tally", s.GetGroupCount()-1), Amount: 1}
				s.submitOnce(node, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(s.newName("probe", group), 0, tally)}})
			}
		}
		s.World.RunUntil(hasOutcome, 10*time.Millisecond)
	}
	return s.World.Now() - startTime
}

func TestCommitsResumeInTime(t *testing.T) {
	for _, test := range []struct {
		name   string
		limit  time.Duration
		inject func(s *scenario, leader *simulator.Node)
	}{
		{"crash", 500 * time.Millisecond, func(_ *scenario, leader *simulator.Node) { stopNodes(leader) }},
		{"crash with a follower", 500 * time.Millisecond, func(s *scenario, leader *simulator.Node) { stopNodes(leader, s.listPeers(leader)[0]) }},
		{"crash and immediate restart", 500 * time.Millisecond, func(_ *scenario, leader *simulator.Node) { leader.Crash() }},
		{"power loss", 2 * time.Second, func(_ *scenario, leader *simulator.Node) { leader.LosePower() }},
		{"silent partition", 3 * time.Second, func(s *scenario, leader *simulator.Node) { s.World.Isolate(leader.ID, s.listPeers(leader)[0].ID) }},
		{"partition that other groups do not see", 3 * time.Second, func(s *scenario, leader *simulator.Node) {
			s.World.Partition(listIDs(leader), listIDs(s.listPeers(leader)...))
		}},
		{"leader that receives nothing", 3 * time.Second, func(s *scenario, leader *simulator.Node) {
			for _, peer := range s.listPeers(leader) {
				s.World.SetLinkBlocked(peer.ID, leader.ID, true)
			}
		}},
	} {
		// The transactions have their home in group 0 and a participant in group 1.
		for group, role := range []string{"home", "participant"} {
			runSchedule(t, test.name+" of the "+role, simulator.Options{GroupCount: 2}, func(s *scenario) {
				s.measureCommit(0)
				s.World.RunFor(settleTime + time.Duration(s.World.Random().Int64N(int64(time.Second))))
				term := s.WaitForLeader(group).GetStatus().Term
				test.inject(s, s.WaitForLeader(group))
				elapsed := s.measureCommit(0)
				s.t.Logf("commits resume after %v", elapsed)
				hasNewLeader := s.FindLeader(group).GetStatus().Term > term
				s.require(hasNewLeader && elapsed <= test.limit, "commits resume after %v, expected an election and at most %v", elapsed, test.limit)
			})
		}
	}
}

func TestFaultyFollowerDoesNotAddAttestationWait(t *testing.T) {
	const wait = 10 * topology.DefaultAttestationTimeout
	for name, inject := range map[string]func(*scenario, *simulator.Node){
		"dead":         func(_ *scenario, follower *simulator.Node) { stopNodes(follower) },
		"paused":       func(_ *scenario, follower *simulator.Node) { follower.Pause() },
		"stalled disk": func(_ *scenario, follower *simulator.Node) { follower.SetDiskStalled(true) },
		"slow":         func(s *scenario, follower *simulator.Node) { s.delayAttestations(2*wait, follower) },
	} {
		// The long wait stands out from the random delays of the simulated disks.
		runSchedule(t, name, simulator.Options{Settings: topology.Settings{AttestationTimeout: topology.Duration(wait)}}, func(s *scenario) {
			s.commitTransactions(0, 3)
			inject(s, s.listPeers(s.WaitForLeader(0))[0])

			// Only the first commit that lacks the follower's attestation waits. It can attest for a while without its disk.
			isFullyAttested := true
			s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
				for _, decision := range entry.Decisions {
					isFullyAttested = decision.Attesters == 1<<platform.GroupSize-1
				}
			}
			elapsed := s.measureCommit(0)
			for ; isFullyAttested && name == "stalled disk"; elapsed = s.measureCommit(0) {
				s.require(elapsed < wait/3, "a commit with all attestations takes %v", elapsed)
			}
			s.require(elapsed >= wait, "the leader does not wait for a replica that was in sync")
			s.World.RunFor(2 * wait)
			for i := range 100 {
				elapsed := s.measureCommit(0)
				s.require(elapsed < wait/3, "commit %d takes %v", i, elapsed)
				s.World.RunFor(30 * time.Millisecond)
			}
		})
	}
}
