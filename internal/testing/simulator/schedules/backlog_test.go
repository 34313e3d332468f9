package schedules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// submitWrite sends a request with one write to the leader of group 0 once, and returns the error of that write.
func (s *scenario) submitWrite(request *reprisev1.SubmitRequest) *reprisev1.Error {
	return s.waitForResults(s.submitOnce(s.FindLeader(0), request))[0].Error
}

func (s *scenario) requireProofAccepted(key string) {
	s.t.Helper()
	proof := newMessage(script.JobsChannel, key, "proof")
	err := s.submitWrite(&reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{proof}})
	s.require(err == nil, "the proof is refused with {%v}", err)
}

func newSubscription(key string) script.Instruction {
	return newSelect(0, script.Source{IsTopic: true, Key: key})
}

func TestCancellationFollowsAcknowledgedMessage(t *testing.T) {
	runSchedule(t, "steps", simulator.Options{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindNow}, quote)
		s.startBurst(400, burstSubscription)
		s.setTaskDuration(10 * time.Millisecond)
		s.Send(newMessage(script.JobsChannel, "key", "proof"))
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		s.runUntil("the proof is applied", func() bool { return len(s.findOpen(0, id).Record) > 0 })
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
	runSchedule(t, "wake-up", simulator.Options{}, func(s *scenario) {
		s.startBurst(3000, burstSubscription)
		id := s.startSuspended(0, burstSubscription)
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.require(s.findOpen(0, id).IsSuspended(), "the wake-up has already reached the last waiter")
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
}

// queueRemoteAnswers starts 1,000 transactions in group 0, whose reservations group 1 grants but cannot answer.
func (s *scenario) queueRemoteAnswers() (ids []string) {
	payer := s.createAccount(1, 1_000_000)
	s.dropChunks(1, 0)
	for range 50 {
		ids = append(ids, s.startBurst(20, newTransfer(payer, "", 1))...)
	}
	return ids
}

// releaseRemoteAnswers returns while group 0 is executing the steps that those answers enable.
func (s *scenario) releaseRemoteAnswers() {
	s.setTaskDuration(5 * time.Millisecond)
	s.World.SetMessageFilter(nil)
	s.World.RunFor(time.Second)
}

func TestReturningGroupDelaysNoLocalContract(t *testing.T) {
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxBacklog: 256}}
	runSchedule(t, "", options, func(s *scenario) {
		ids, key := s.queueRemoteAnswers(), s.newName("key", 0)
		local := s.newName("local", 0)
		s.WaitForResult(s.Start(local, script.ProgramName, newScript(newReceive(key)), 4*time.Second))
		s.releaseRemoteAnswers()
		s.requireProofAccepted(key)
		for _, id := range append(ids, local) {
			s.requireOutcome(id, committed)
		}
	})
}

func TestCompletionsWaitOutsideTheStreamOfALaggingGroup(t *testing.T) {
	const waitingCount = 400
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxBacklog: 256}}
	runSchedule(t, "", options, func(s *scenario) {
		payer, payee, key := s.createAccount(0, 1_000_000), s.newName("payee", 1), s.newName("key", 0)
		subscriber := s.startSuspended(1, newSubscription(key))
		s.World.RunFor(settleTime)
		s.World.Isolate(listIDs(s.GetGroup(1)...)...)
		for i := range 6 {
			publication := newMessage(script.NewsTopic, key, fmt.Sprint(i))
			publication.Payload = simulator.NewPayload(strings.Repeat("x", 60_000))
			s.WaitForResult(s.Publish(publication))
		}
		s.World.RunFor(time.Second)
		outboxBytes := s.Checker.GetState(0).GetUsage().OutboxBytes
		var ids []string
		for range waitingCount / 20 {
			ids = append(ids, s.startBurst(20, script.Instruction{Kind: script.KindNow}, newTransfer(payer, payee, 1))...)
		}
		s.requireOutcome(s.startScript(0, newTransfer(payer, s.newName("payee", 0), 1)), committed)
		growth := s.Checker.GetState(0).GetUsage().OutboxBytes - outboxBytes
		s.require(growth == 0, "the outbox of %d bytes has grown by %d", outboxBytes, growth)
		s.World.Heal()
		for _, id := range append(ids, subscriber) {
			s.requireOutcome(id, committed)
		}
		s.requireBalances([]string{payee}, waitingCount)
	})
}

func TestChildStartsLeaveCapacityForMessages(t *testing.T) {
	runSchedule(t, "", simulator.Options{Settings: topology.Settings{MaxBacklog: 128}}, func(s *scenario) {
		local := s.startSuspended(0, newReceive("key"))
		var starts []script.Instruction
		for i := range 400 {
			starts = append(starts, script.Instruction{Kind: script.KindStart, Key: fmt.Sprint("child-", i), Child: &script.Script{}})
		}
		s.setTaskDuration(5 * time.Millisecond)
		parent := s.startScript(0, starts...)
		s.World.RunFor(settleTime)
		s.requireProofAccepted("key")
		s.requireOutcome(local, committed)
		s.requireOutcome(parent, committed)
		s.runUntil("all children have ended", func() bool { return s.Checker.GetOutcomeCount(0) >= len(starts)+2 })
	})
}

func TestLargeStepsWaitOutsideTheLog(t *testing.T) {
	const parentCount, childCount = 6, 128
	for _, isFirstStep := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("first step ", isFirstStep), simulator.Options{Settings: topology.Settings{MaxBacklog: 64}}, func(s *scenario) {
			var parents []string
			maxWaitingCount := 0
			s.Hooks.OnProposal = func(*simulator.Node, *enginepb.Entry) {
				maxWaitingCount = max(maxWaitingCount, len(s.Checker.GetState(0).ListStartChecks()))
			}
			for parent := range parentCount {
				var instructions []script.Instruction
				if !isFirstStep {
					instructions = append(instructions, burstSubscription)
				}
				for i := range childCount {
					instructions = append(instructions, script.Instruction{Kind: script.KindStart, Key: fmt.Sprint(parent, "-", i), Child: &script.Script{}})
				}
				parents = append(parents, s.newName("parent", 0))
				s.Start(parents[parent], script.ProgramName, newScript(instructions...), time.Minute)
			}
			if !isFirstStep {
				s.World.RunFor(settleTime)
				s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
			}
			s.runUntil("all children have ended", func() bool { return s.Checker.GetOutcomeCount(0) >= parentCount*(1+childCount) })
			for _, id := range parents {
				s.requireOutcome(id, committed)
			}
			s.require(maxWaitingCount >= childCount && maxWaitingCount <= 3*childCount,
				"the state had up to %d unchecked starts, expected %d to %d", maxWaitingCount, childCount, 3*childCount)
		})
	}
}

func TestConflictingStartsShareOneAudit(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, request := s.startSuspended(0, newReceive("key")), &reprisev1.SubmitRequest{}
		for i := range 1000 {
			request.Starts = append(request.Starts, newStart(id, 0, newReceive(fmt.Sprint(i))))
		}
		startTime := s.World.Now()
		for _, result := range s.waitForResults(s.submitOnce(s.FindLeader(0), request)) {
			s.require(result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_CONFLICT, "the result is {%v}", result)
		}
		s.require(s.World.Now()-startTime < time.Second, "the conflicts take %v of simulated time", s.World.Now()-startTime)
		s.Cancel(id)
	})
}

func TestStalledStreamLimitsRetransmissions(t *testing.T) {
	const messageCount, messageBytes = 50, 60_000
	for _, isOneWay := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("one way ", isOneWay), simulator.Options{GroupCount: 2}, func(s *scenario) {
			key, sentBytes, isHealed := s.newName("voyage", 0), 0, false
			s.startSuspended(1, newSubscription(key))
			s.World.RunFor(settleTime)
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				if message.From.Group != 0 || message.To.Group != 1 {
					return isHealed || isOneWay || message.From.Group == message.To.Group
				}
				sentBytes += len(message.Payload)
				return isHealed
			})
			for i := range messageCount {
				publication := newMessage(script.NewsTopic, key, fmt.Sprint(i))
				publication.Payload, publication.TtlMs = simulator.NewPayload(strings.Repeat("x", messageBytes)), 100
				s.Publish(publication)
			}
			s.World.RunFor(3 * time.Second)
			isHealed = true
			s.World.RunFor(2500 * time.Millisecond)
			s.require(s.Checker.GetState(0).GetUsage().OutboxBytes == 0, "the stream has not recovered")
			// sentBytes includes the recovery, because the relay layer queues a stream's repetitions until then.
			const totalBytes = messageCount * messageBytes
			s.t.Logf("%d bytes are sent for %d bytes of messages", sentBytes, totalBytes)
			s.require(sentBytes >= totalBytes && sentBytes < 3*totalBytes, "%d bytes are sent, expected 1 to 3 times %d", sentBytes, totalBytes)
		})
	}
}

func TestFullOutboxAffectsNoLocalWork(t *testing.T) {
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxOutboxBytes: 256}}
	// Three publications reach the limit, and 100 exceed the size at which they are refused.
	for _, publicationCount := range []int{3, 100} {
		runSchedule(t, fmt.Sprint(publicationCount, " publications"), options, func(s *scenario) {
			key := s.newName("voyage", 0)
			s.startSuspended(1, newSubscription(key))
			s.World.RunFor(settleTime)
			s.World.Isolate(listIDs(s.GetGroup(1)...)...)
			publish := func(key string, index int) *reprisev1.Error {
				publication := newMessage(script.NewsTopic, key, fmt.Sprintf("%050d", index))
				return s.submitWrite(&reprisev1.SubmitRequest{Publications: []*reprisev1.MessageRequest{publication}})
			}
			for i := range publicationCount {
				publish(key, i)
			}
			err := publish(s.newName("unsubscribed", 0), 0)
			s.require(err == nil, "a publication without subscribers is refused with {%v}", err)

			// Only the step that the leader predicts for a granted reservation involves group 1.
			start := newStart(s.newName("local", 0), 5*time.Second,
				newSelect(time.Millisecond), newTransfer(s.newName("empty", 0), s.newName("payee", 1), 1))
			err = s.submitWrite(&reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
			s.require(err == nil, "a local start is refused with {%v}", err)
			s.requireOutcome(start.Id, abortcode.InsufficientFunds)
			s.World.Heal()
		})
	}
}

func TestReturningGroupRefusesNoLocalStart(t *testing.T) {
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxBacklog: 256}}
	runSchedule(t, "", options, func(s *scenario) {
		ids := s.queueRemoteAnswers()
		s.releaseRemoteAnswers()
		start := newStart(s.newName("local", 0), 0)
		err := s.submitWrite(&reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
		s.require(err == nil, "a start that involves no other group is refused with {%v}", err)
		s.require(s.Checker.GetOutcomeCount(0) < len(ids)/2, "the start has waited for half of the backlog")
		for _, id := range append(ids, start.Id) {
			s.requireOutcome(id, committed)
		}
	})
}
