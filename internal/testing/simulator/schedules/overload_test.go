package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

const overloaded = reprisev1.ErrorCode_ERROR_CODE_OVERLOADED

const leaderWork = "transactions that wait for the leader"

// usageHistory holds samples of the quantities that must level off, by name.
type usageHistory map[string][]int

func (s *scenario) sampleUsage(history usageHistory, group int) {
	usage, leader := s.Checker.GetState(group).GetUsage(), s.FindLeader(group)
	s.require(leader != nil, "group %d has lost its leader", group)
	diskBytes := 0
	for _, file := range leader.GetDisk().ListFiles() {
		// The history grows with the number of outcomes, until their retention ends.
		if !strings.Contains(file.Path, "/history/") {
			diskBytes += int(file.Size)
		}
	}
	for name, value := range map[string]int{
		"open transactions": usage.OpenTransactionCount, leaderWork: usage.LeaderWorkCount,
		"outbox bytes": usage.OutboxBytes, "state bytes": usage.RecordBytes, "bytes of log and snapshots": diskBytes,
	} {
		history[name] = append(history[name], value)
	}
}

// requireLevel compares the peak of the last third with that of the first half. Linear growth would double it.
func (s *scenario) requireLevel(history usageHistory) {
	s.t.Helper()
	for name, samples := range history {
		early, late := slices.Max(samples[:len(samples)/2]), slices.Max(samples[len(samples)*2/3:])
		s.t.Logf("%s: %d, then %d", name, early, late)
		s.require(late <= early*3/2, "the peak of %s grows from %d to %d", name, early, late)
	}
}

// startStream tracks starts that are sent once each, as by clients that do not wait for each other.
type startStream struct {
	acknowledged []string
	refusalCount int
	lastRefusal  string
}

func (s *scenario) offerStarts(stream *startStream, onAcknowledged func(id string), starts ...*reprisev1.StartRequest) {
	s.SubmitAt(s.FindLeader(0), &reprisev1.SubmitRequest{Starts: starts}, func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
		for i, result := range checker.ListResults(response, err, len(starts)) {
			if result.Error != nil {
				s.require(result.Error.Code == overloaded, "a start fails with {%v}", result.Error)
				stream.refusalCount, stream.lastRefusal = stream.refusalCount+1, result.Error.Message
			} else {
				stream.acknowledged = append(stream.acknowledged, starts[i].Id)
				if onAcknowledged != nil {
					onAcknowledged(starts[i].Id)
				}
			}
		}
	})
}

func TestTwiceTheSustainableRate(t *testing.T) {
	// A transaction costs the leader three tasks: two steps and the validation of its message.
	const taskDuration, interval, startsPerInterval, intervalCount = time.Millisecond, 15 * time.Millisecond, 10, 800
	const sustainableCount = int(intervalCount * interval / (3 * taskDuration))
	options := simulator.Options{Settings: topology.Settings{MaxBacklog: 64, SnapshotLogBytes: 64 << 10}}
	runSchedule(t, "", options, func(s *scenario) {
		for _, node := range s.ListNodes() {
			node.TaskDuration = taskDuration
		}
		var stream startStream
		history := usageHistory{}
		for range intervalCount {
			var starts []*reprisev1.StartRequest
			for range startsPerInterval {
				id := s.newName("load", 0)
				starts = append(starts, newStart(id, 0, newReceive(id)))
			}
			s.offerStarts(&stream, func(id string) {
				request := &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{newMessage(script.JobsChannel, id, "proof")}}
				s.SubmitAt(s.FindLeader(0), request, func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
					s.require(err == nil && response.Sends[0].Error == nil, "a message fails with {%v %v}", err, response)
				})
			}, starts...)
			s.World.RunFor(interval)
			s.sampleUsage(history, 0)
		}

		// About half of the starts are refused and no message is. The group keeps its full throughput.
		commitCount := s.Checker.GetOutcomeCount(0)
		s.t.Logf("%d starts refused, %d commits of %d possible", stream.refusalCount, commitCount, sustainableCount)
		s.require(stream.refusalCount >= sustainableCount*9/10, "only %d starts are refused", stream.refusalCount)
		s.require(commitCount >= sustainableCount*9/10, "%d transactions commit, but the workers can run %d", commitCount, sustainableCount)
		// The window bounds this quantity at all times.
		peakCount := slices.Max(history[leaderWork])
		s.require(peakCount <= options.Settings.MaxBacklog, "there are %d %s", peakCount, leaderWork)
		s.requireLevel(history)
		s.World.RunFor(time.Second)
		for _, id := range stream.acknowledged {
			s.requireOutcome(id, committed)
		}
	})
}

func TestUnreachableGroupAffectsOnlyItsOwnTransactions(t *testing.T) {
	const outboxLimit, deadline, interval, intervalCount = 4 << 10, time.Second, 50 * time.Millisecond, 800
	const unreachableGroup, reachableGroup = 1, 2
	options := simulator.Options{GroupCount: 3, Settings: topology.Settings{MaxOutboxBytes: outboxLimit, SnapshotLogBytes: 32 << 10}}
	runSchedule(t, "", options, func(s *scenario) {
		remote, payer, payee := s.createAccount(unreachableGroup, 1000), s.createAccount(0, 1_000_000), s.newName("payee", reachableGroup)
		s.World.Isolate(listIDs(s.GetGroup(unreachableGroup)...)...)

		// The first step of a transaction shows the unreachable group, or only its second step does, or none.
		var direct, indirect, unrelated startStream
		var blockedID string
		history := usageHistory{}
		for i := range intervalCount {
			s.offerStarts(&direct, nil, newStart(s.newName("direct", 0), deadline, newTransfer(remote, payee, 1)))
			s.offerStarts(&indirect, nil, newStart(s.newName("indirect", 0), deadline, newTransfer(payer, remote, 1)))
			s.offerStarts(&unrelated, nil, newStart(s.newName("unrelated", 0), deadline, newTransfer(payer, payee, 1)))
			if i == intervalCount/2 {
				blockedID = s.startScript(0, newTransfer(payer, remote, 7))
			}
			s.World.RunFor(interval)
			s.sampleUsage(history, 0)
		}
		s.require(direct.refusalCount > intervalCount*3/4 && strings.Contains(direct.lastRefusal, "group 1 has not acknowledged"),
			"%d starts are refused, the last with %q", direct.refusalCount, direct.lastRefusal)
		s.require(unrelated.refusalCount == 0, "an unrelated start is refused: %s", unrelated.lastRefusal)
		s.requireLevel(history)
		for _, id := range unrelated.acknowledged {
			s.requireOutcome(id, committed)
		}
		for _, id := range slices.Concat(direct.acknowledged, indirect.acknowledged) {
			s.requireOutcome(id, abortcode.Deadline)
		}

		// A transaction with a later deadline has waited, also through a change of leader.
		s.require(s.findOpen(0, blockedID).IsRunnable(), "%s is not blocked", blockedID)
		s.waitForSuccessor(s.failGroup(0, false)[0])
		s.World.RunFor(settleTime)
		s.World.Heal()
		s.requireOutcome(blockedID, committed)
		s.requireOutcome(s.startScript(0, newTransfer(remote, payer, 1007)), committed)
		s.requireBalances([]string{remote, payee}, 0, intervalCount)
	})
}

func TestPublicationsForUnreachableSubscriberAreBounded(t *testing.T) {
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxOutboxBytes: 256}}
	runSchedule(t, "", options, func(s *scenario) {
		key := s.newName("voyage", 0)
		subscriber := s.startSuspended(1, script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: key}}})
		local := s.startSuspended(0, newReceive(key))
		s.World.Isolate(listIDs(s.GetGroup(1)...)...)

		var refusal *reprisev1.Error
		for i := 0; refusal == nil; i++ {
			s.require(i < 100, "no publication is refused")
			publication := newMessage(script.NewsTopic, key, fmt.Sprint("publication-", i))
			refusal = s.waitForResults(s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{Publications: []*reprisev1.MessageRequest{publication}}))[0].Error
		}
		s.require(refusal.Code == overloaded, "the refusal is {%v}", refusal)
		s.Send(newMessage(script.JobsChannel, key, "proof"))
		s.requireReceipt(local, "proof")
		s.World.Heal()
		s.requireReceipt(subscriber, "publication-0")
	})
}

func TestReadOfBusyKeyEndsWhileCommitsAreSlow(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		payer, payee := s.createAccount(0, 1000), s.newName("payee", 0)

		// Each transfer of group 1 stays prepared in group 0 for 1.8 s, and some always are. A barrier and a clock query
		// take as long, so the read has to wait for them.
		for _, source := range listIDs(s.GetGroup(0)...) {
			for _, destination := range listIDs(s.GetGroup(1)...) {
				s.World.SetLinkDelay(source, destination, 1800*time.Millisecond)
			}
		}
		for i := range 160 {
			s.Schedule(time.Duration(i)*50*time.Millisecond, func() { s.startScript(1, newTransfer(payer, payee, 1)) })
		}
		s.World.RunFor(5 * time.Second)
		startTime := s.World.Now()
		slow := s.waitForRead(s.readOnce(s.GetGroup(0)[0], payer, payee))
		s.require(slow.err == nil && slow.balances[0]+slow.balances[1] == 1000, "the read ends with %+v", slow)
		s.require(s.World.Now()-startTime > 1600*time.Millisecond, "the read has taken only %v", s.World.Now()-startTime)
	})
}

func TestFailingReadsLeaveNoSessionsInOtherGroups(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		accounts := []string{s.createAccount(0, 1), s.createAccount(1, 1)}
		stopNodes(s.listPeers(s.WaitForLeader(1))[1:]...)
		s.WaitUntil("the leader steps down", func() bool { return s.FindLeader(1) == nil })

		// Group 1 refuses each attempt at once. A session that stayed open in group 0 would collect every change.
		sessionIDs, openCount, peakCount := map[uint64]bool{}, 0, 0
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			for _, request := range decodeFrame(message).ReadRequests {
				if message.To.Group == 0 && len(request.Addresses) > 0 && !sessionIDs[request.Id] {
					sessionIDs[request.Id] = true
					openCount++
				} else if message.To.Group == 0 && request.Timestamp < 0 && sessionIDs[request.Id] {
					openCount--
				}
			}
			peakCount = max(peakCount, openCount)
			return true
		})
		// The number of attempts of one read depends on the seed.
		for readCount := 0; readCount < 5 && len(sessionIDs) <= 5; readCount++ {
			coordinator := s.listPeers(s.WaitForLeader(0))[0]
			startTime := s.World.Now()
			failed := s.waitForRead(s.readOnce(coordinator, accounts...))
			duration := s.World.Now() - startTime
			s.require(duration >= 4*time.Second, "the read fails after %v, expected attempts for 4 s", duration)
			s.require(strings.Contains(failed.err.GetMessage(), "group 1 cannot serve"), "the read ends with %+v", failed)
		}
		s.require(len(sessionIDs) > 5 && peakCount <= 2, "%d of %d sessions are open at one time", peakCount, len(sessionIDs))
	})
}
