package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// waitForSettledLeader returns a leader after the grants that each node assumes at its start have ended.
func (s *scenario) waitForSettledLeader() *simulator.Node {
	s.commitTransactions(0, 1)
	s.World.RunFor(2 * time.Second)
	return s.WaitForLeader(0)
}

// disconnectLeader makes the followers take leader for dead, while it keeps running with a valid lease.
func (s *scenario) disconnectLeader(leader *simulator.Node) {
	s.World.ReportUnreachable(leader.ID)
	s.World.Isolate(leader.ID)
	s.runUntil("a successor serves", func() bool { return s.FindLeader(0) != leader })
}

func TestNewWorkCommitsBeforeTheLeaseOfACrashedLeaderEnds(t *testing.T) {
	for _, endpoint := range []string{script.ReadOnlyEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{GroupCount: 2}, func(s *scenario) {
			leader, fetch := s.waitForSettledLeader(), script.Instruction{Kind: script.KindFetch, Key: endpoint}
			s.FetchFaults.ReplyDelay = time.Second
			inheritedID, overdueID := s.startScript(0, fetch), s.newName("overdue", 0)
			s.waitForFetchStage(simulator.FetchServed)
			overdue := newStart(overdueID, 30*time.Millisecond, script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint})
			s.waitForResults(s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{overdue}}))
			s.FetchFaults.ReplyDelay = 0
			crashTime := s.World.Now()
			leader.HoldDown(time.Minute)
			leader.Crash()
			// The simulated clients notice a crash only by their timeouts, so the successor is called directly.
			id, isCommitted := s.newName("transaction", 0), false
			successor := s.WaitForLeader(0)
			s.submitOnce(successor, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(id, 0, fetch, s.newTallyCredit(1))}})
			for !isCommitted && s.World.Now()-crashTime < time.Minute {
				s.pollStatus(successor, id, func(status reprisev1.TransactionStatus) {
					isCommitted = isCommitted || status == reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED
				})
			}
			s.require(s.World.Now()-crashTime < 400*time.Millisecond, "the commit took %v, expected less than 400ms", s.World.Now()-crashTime)
			s.requireOutcome(inheritedID, committed)
			s.requireOutcome(overdueID, abortcode.Deadline)
		})
	}
}

func TestInheritedFetchDelaysNoOtherTimer(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const deadline, maxDelay = 300 * time.Millisecond, 150 * time.Millisecond
		leader, fetch := s.waitForSettledLeader(), script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint}
		s.FetchFaults.ReplyDelay = time.Second
		// The deadline of the transaction with the fetch comes first.
		fetching, waiting := newStart(s.newName("fetching", 0), deadline-50*time.Millisecond, fetch), newStart(s.newName("waiting", 0), deadline, newReceive("key"))
		startTime := s.World.Now()
		s.waitForResults(s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{fetching, waiting}}))
		s.World.RunFor(50 * time.Millisecond)
		s.FetchFaults.ReplyDelay = 0
		stopNodes(leader)
		successor, isAborted := s.WaitForLeader(0), false
		for !isAborted && s.World.Now()-startTime < time.Minute {
			s.pollStatus(successor, waiting.Id, func(status reprisev1.TransactionStatus) {
				isAborted = isAborted || status == reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED
			})
		}
		delay := s.World.Now() - startTime - deadline
		s.t.Logf("the abort is reported %v after the deadline", delay)
		s.require(delay <= maxDelay, "the abort is reported %v after the deadline, expected at most %v", delay, maxDelay)
		s.requireOutcome(fetching.Id, abortcode.Deadline)
	})
}

func TestNoOutputRevealsARevocationWhileAnEarlierLeaderCanSend(t *testing.T) {
	revocations := map[string]func(s *scenario, leader *simulator.Node, id string) (expectedCode string){
		"reply to the successor": func(s *scenario, leader *simulator.Node, _ string) string {
			s.disconnectLeader(leader)
			return committed
		},
		"termination by the successor": func(s *scenario, leader *simulator.Node, id string) string {
			s.disconnectLeader(leader)
			s.terminateAt(s.WaitForLeader(0), id)
			return abortcode.Terminated
		},
		"termination that the leader has not applied": func(s *scenario, leader *simulator.Node, id string) string {
			isProposed := false
			s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) { isProposed = isProposed || len(entry.Terminations) > 0 }
			s.terminateAt(leader, id)
			s.runUntil("the termination is proposed", func() bool { return isProposed })
			for _, peer := range s.listPeers(leader) {
				s.World.SetLinkBlocked(peer.ID, leader.ID, true)
			}
			s.World.RunFor(20 * time.Millisecond)
			s.disconnectLeader(leader)
			return abortcode.Terminated
		},
	}
	for name, revoke := range revocations {
		for _, endpoint := range []string{script.ReadOnlyEndpoint, script.IdempotentEndpoint, script.OneShotEndpoint} {
			runSchedule(t, fmt.Sprint(name, " ", endpoint), simulator.Options{}, func(s *scenario) {
				leader := s.waitForSettledLeader()
				var maySend func() bool
				s.Hooks.OnFetch = func(_ *simulator.Node, _ simulator.FetchStage, request platform.FetchRequest) {
					maySend = request.MaySend
				}
				s.FetchFaults.ConnectDelay = 2 * time.Second
				id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: endpoint})
				s.runUntil("the request waits for its connection", func() bool { return maySend != nil })
				s.FetchFaults.ConnectDelay = 0
				s.Hooks.OnFetch = func(node *simulator.Node, _ simulator.FetchStage, _ platform.FetchRequest) {
					s.require(!maySend(), "node %v sends the request while node %v still may", node.ID, leader.ID)
				}

				expectedCode := revoke(s, leader, id)
				s.require(maySend(), "the lease has ended before the successor serves")
				for maySend() {
					s.pollStatus(s.WaitForLeader(0), id, func(status reprisev1.TransactionStatus) {
						isOpen := status == reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN
						s.require(isOpen || !maySend(), "a client sees the outcome while node %v may send the request", leader.ID)
					})
				}
				s.requireOutcome(id, expectedCode)
			})
		}
	}
}

func (s *scenario) terminateAt(node *simulator.Node, id string) {
	request := &reprisev1.SubmitRequest{Terminations: []*reprisev1.CancelRequest{{Id: id}}}
	s.SubmitAt(node, request, func(*reprisev1.SubmitResponse, *reprisev1.Error) {})
}

// pollStatus sends one look-up and lets 20 ms pass. done is called only if the look-up succeeds.
func (s *scenario) pollStatus(node *simulator.Node, id string, done func(reprisev1.TransactionStatus)) {
	s.LookupAt(node, []string{id}, func(response *reprisev1.LookupResponse, err *reprisev1.Error) {
		if err == nil {
			done(response.Transactions[0].Status)
		}
	})
	s.World.RunFor(20 * time.Millisecond)
}
