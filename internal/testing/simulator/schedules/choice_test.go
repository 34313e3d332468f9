package schedules

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// countLogCopies returns how many of nodes have text in a file.
func countLogCopies(nodes []*simulator.Node, text string) (copyCount int) {
	for _, node := range nodes {
		var content []byte
		for _, info := range node.GetDisk().ListFiles() {
			if file, err := node.GetFileSystem().OpenReadOnly(info.Path); err == nil {
				data := make([]byte, info.Size)
				_, _ = file.ReadAt(data, 0)
				_ = file.Close()
				content = append(content, data...)
			}
		}
		// The framing of the log can split one half of the text, but not both.
		if bytes.Contains(content, []byte(text[:len(text)/2])) || bytes.Contains(content, []byte(text[len(text)/2:])) {
			copyCount++
		}
	}
	return copyCount
}

func (s *scenario) requireReceipt(id, expectedMessageID string) {
	s.t.Helper()
	receipts := s.requireReport(id).Receipts
	s.require(len(receipts) == 1 && receipts[0].ID == expectedMessageID, "%s received %v, expected %q", id, receipts, expectedMessageID)
}

func TestLeaderDiesAfterRecordingMatch(t *testing.T) {
	const original, competitor = "original-message-id", "competitor"
	for _, test := range []struct {
		copyCount int
		// excludesCopies keeps the followers with the entry out of the election.
		excludesCopies bool
		expectedID     string
	}{{0, false, competitor}, {1, true, competitor}, {1, false, original}, {2, false, original}} {
		name := fmt.Sprintf("%d followers have it, excluded %t", test.copyCount, test.excludesCopies)
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			id := s.startSuspended(0, newReceive("key"))
			leader := s.WaitForLeader(0)
			followers := s.listPeers(leader)
			reached, others := followers[:test.copyCount], followers[test.copyCount:]

			// The leader logs the message and the step that follows from its match. The entry reaches only some
			// followers, and no acknowledgment reaches the leader.
			send := s.submitOnce(leader, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{newMessage(script.JobsChannel, "key", original)}})
			s.injectAtEntry(&s.Hooks.OnProposal, 0, func(entry *enginepb.Entry) bool { return len(entry.Messages) > 0 }, func(*simulator.Node) {
				s.World.Partition(listIDs(leader), listIDs(others...))
				for _, follower := range reached {
					s.World.SetLinkBlocked(follower.ID, leader.ID, true)
				}
			})
			s.require(s.findOpen(0, id).IsSuspended(), "the match is committed too early")
			s.World.RunFor(50 * time.Millisecond)
			stopNodes(leader)
			s.require(countLogCopies(followers, original) == test.copyCount, "%d followers have the entry", countLogCopies(followers, original))
			s.require(s.waitForResults(send)[0].Error != nil, "the uncommitted message is acknowledged")

			// The election is decided among three nodes, with or without the entry.
			if test.excludesCopies {
				s.World.Isolate(listIDs(reached...)...)
			} else {
				s.World.Isolate(followers[3].ID)
			}
			s.waitForSuccessor(leader)
			s.Send(newMessage(script.JobsChannel, "key", competitor))
			s.requireReceipt(id, test.expectedID)

			// The old leader returns with its log, and the client repeats its message. The choice stays, and the
			// other message goes to the next receiver.
			s.StopFaults()
			s.waitUntilCurrent(s.GetGroup(0)...)
			isDuplicate := s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", original))).Duplicate
			s.require(isDuplicate == (test.expectedID == original), "the repeated message has duplicate = %t", isDuplicate)
			s.requireReceipt(s.startScript(0, newReceive("key")), map[string]string{original: competitor, competitor: original}[test.expectedID])
		})
	}
}

func TestLeaderDiesAfterFollowersReplayedMatch(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("key"))

		// A decision shows that followers have replayed the choice. It dies with the leader and its disk.
		s.Send(newMessage(script.JobsChannel, "key", "original"))
		s.injectAtEntry(&s.Hooks.OnProposal, 0, hasDecision, func(leader *simulator.Node) {
			leader.WipeDisk()
			stopNodes(leader)
		})
		s.require(s.findOpen(0, id).NeedsDecision(), "the decision is committed")
		s.Send(newMessage(script.JobsChannel, "key", "competitor"))
		s.requireReceipt(id, "original")
	})
}

func TestLeaderDiesDuringFetch(t *testing.T) {
	hasReply := func(entry *enginepb.Entry) bool { return len(entry.FetchReplies) > 0 }
	atStage := func(stage simulator.FetchStage) func(*scenario, *simulator.Node) {
		return func(s *scenario, leader *simulator.Node) {
			countRequest := s.Hooks.OnFetch
			s.Hooks.OnFetch = func(node *simulator.Node, reached simulator.FetchStage, request platform.FetchRequest) {
				countRequest(node, reached, request)
				if reached == stage && node == leader {
					stopNodes(leader)
				}
			}
			s.runUntil("the request reaches its stage", func() bool { return !leader.IsRunning() })
		}
	}
	for _, test := range []struct {
		name        string
		crashLeader func(*scenario, *simulator.Node)
		// The expected number of requests at each kind of endpoint, and whether the one-shot reply is lost.
		idempotentCount, oneShotCount int
		isUnknown                     bool
	}{
		{"after the intent", func(s *scenario, leader *simulator.Node) {
			s.injectAtEntry(&s.Hooks.OnCommit, 0, func(entry *enginepb.Entry) bool { return len(entry.Starts) > 0 }, func(*simulator.Node) { stopNodes(leader) })
		}, 1, 1, false},
		{"before sending", atStage(simulator.FetchSending), 1, 0, true},
		{"with the reply in flight", atStage(simulator.FetchServed), 2, 1, true},
		{"after the reply", atStage(simulator.FetchDelivered), 2, 1, true},
		{"after proposing the reply", func(s *scenario, _ *simulator.Node) {
			s.injectAtEntry(&s.Hooks.OnProposal, 0, hasReply, func(leader *simulator.Node) { stopNodes(leader) })
		}, 2, 1, true},
		{"after replicating the reply", func(s *scenario, leader *simulator.Node) {
			s.injectAtEntry(&s.Hooks.OnCommit, 0, hasReply, func(*simulator.Node) { stopNodes(leader) })
		}, 1, 1, false},
	} {
		for endpoint, expectedCount := range map[string]int{script.IdempotentEndpoint: test.idempotentCount, script.OneShotEndpoint: test.oneShotCount} {
			runSchedule(t, test.name+", "+endpoint, simulator.Options{}, func(s *scenario) {
				var keys []string
				s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, request platform.FetchRequest) {
					if stage == simulator.FetchServed {
						keys = append(keys, request.IdempotencyKey)
					}
				}
				leader := s.WaitForLeader(0)
				id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: endpoint})
				test.crashLeader(s, leader)
				s.require(s.findOpen(0, id) != nil, "the transaction is not open at the crash")

				expectedCode := ""
				if test.isUnknown && endpoint == script.OneShotEndpoint {
					expectedCode = "outcome_unknown"
				}
				code := s.requireReport(id).Values[1]
				s.require(code == expectedCode, "the fetch returns the code %q, expected %q", code, expectedCode)

				// Neither the old leader's catch-up nor a restart of every node sends a request.
				restartNodes(leader)
				s.waitUntilCurrent(leader)
				for _, node := range s.GetGroup(0) {
					node.Crash()
				}
				s.commitTransactions(0, 1)
				s.require(len(keys) == expectedCount && len(slices.Compact(slices.Clone(keys))) <= 1,
					"the endpoint got the keys %q, expected %d equal ones", keys, expectedCount)
			})
		}
	}
}

func TestLeaderDiesDuringMassWakeUp(t *testing.T) {
	const waiterCount = 2400
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		// The waiters are in group 0, and the topic key belongs to group 1.
		key := s.newName("voyage", 1)
		var ids []string
		for range waiterCount {
			ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: key}}}))
		}
		state := s.Checker.GetState(0)
		s.WaitUntil("all wait", func() bool { return state.GetUsage().OpenTransactionCount == waiterCount })
		s.World.RunFor(settleTime)

		// The leader, and then its successor, dies with a part of the waiters matched. No later publication may overtake the first.
		s.Publish(newMessage(script.NewsTopic, key, "first"))
		var crashedTerm uint64
		for _, nextID := range []string{"second", "third"} {
			s.injectAtEntry(&s.Hooks.OnCommit, 0, func(*enginepb.Entry) bool {
				leader := s.FindLeader(0)
				return state.HasBacklog() && leader != nil && leader.GetStatus().Term > crashedTerm
			}, func(*simulator.Node) {
				crashedTerm = s.FindLeader(0).GetStatus().Term
				stopNodes(s.FindLeader(0))
			})
			matchedCount := state.GetUsage().LeaderWorkCount
			s.require(state.HasBacklog() && matchedCount > 0 && matchedCount < waiterCount, "%d waiters are matched at the crash", matchedCount)
			s.Publish(newMessage(script.NewsTopic, key, nextID))
		}
		for _, id := range ids {
			s.requireReceipt(id, "first")
		}
	})
}

func TestLeaderDiesAmongCompetingReceivers(t *testing.T) {
	const receiverCount, messageCount = 90, 60
	for owner := range 2 {
		runSchedule(t, fmt.Sprint("channel in group ", owner), simulator.Options{GroupCount: 2}, func(s *scenario) {
			key := s.newName("queue", owner)
			var ids []string
			for i := range receiverCount {
				ids = append(ids, s.startScript(i%2, newReceive(key)))
			}
			s.WaitUntil("all wait", func() bool { return s.Checker.GetState(owner).GetUsage().ParticipationCount == receiverCount })

			// Messages arrive every millisecond. Group 0 loses its leader when the first receivers have finished.
			for i := range messageCount {
				s.Schedule(time.Duration(i)*time.Millisecond, func() { s.Send(newMessage(script.JobsChannel, key, fmt.Sprint("job-", i))) })
			}
			s.injectAtEntry(&s.Hooks.OnProposal, 0, hasDecision, func(leader *simulator.Node) { stopNodes(leader) })
			listFinished := func() []string {
				return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return s.GetOutcome(id) == nil })
			}
			s.require(len(listFinished()) < messageCount, "every message was consumed before the crash")
			s.WaitUntil("every message is consumed", func() bool { return len(listFinished()) >= messageCount })
			s.World.RunFor(time.Second)

			receivedIDs := map[string]bool{}
			for _, id := range listFinished() {
				receivedIDs[s.requireReport(id).Receipts[0].ID] = true
			}
			s.require(len(listFinished()) == messageCount && len(receivedIDs) == messageCount,
				"%d receivers got %d different messages, expected %d", len(listFinished()), len(receivedIDs), messageCount)
			for _, id := range ids {
				s.Cancel(id)
			}
		})
	}
}
