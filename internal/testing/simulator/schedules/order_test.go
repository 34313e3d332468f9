package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const waitTimeout = 3 * time.Second

func newSelect(timeout time.Duration, sources ...script.Source) script.Instruction {
	return script.Instruction{Kind: script.KindSelect, Sources: sources, Duration: timeout}
}

// sendTo returns once a message with the default TTL is acknowledged.
func (s *scenario) sendTo(source script.Source) { s.sendWithID(source, "message") }

func (s *scenario) sendWithID(source script.Source, id string) {
	if source.IsTopic {
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, source.Key, id)))
	} else {
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, source.Key, id)))
	}
}

func (s *scenario) requireReceiptCount(id string, expected int) {
	s.t.Helper()
	receipts := s.requireReport(id).Receipts
	s.require(len(receipts) == expected, "%s has received %v, expected %d messages", id, receipts, expected)
}

// The home group is down when the timeouts pass, and then hears from the owner before it has fired earlier timers.
func TestLateMessageAndLockLoseWhileHomeIsDown(t *testing.T) {
	const timerBacklog = 2000
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		sources := []script.Source{{Key: s.newName("channel", 1)}, {IsTopic: true, Key: s.newName("topic", 1)}}
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 1), Duration: waitTimeout}
		for range timerBacklog {
			s.startScript(0, newSelect(waitTimeout/2))
		}
		holder := s.startSuspended(1, update, newSelect(2*waitTimeout))
		receiver, waiter := s.startSuspended(0, newSelect(waitTimeout, sources...)), s.startSuspended(0, update)
		stopNodes(s.GetGroup(0)...)
		s.World.RunFor(2 * waitTimeout)
		s.requireOutcome(holder, committed)
		for _, source := range sources {
			s.sendTo(source)
		}
		restartNodes(s.GetGroup(0)...)

		s.requireReceiptCount(receiver, 0)
		s.require(len(s.requireReport(waiter).LockedReads) == 0, "%s has got a lock after its timeout", waiter)
	})
}

func TestUnreachableOwnerDelaysTimeoutUntilDeadline(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		sources := []script.Source{{Key: s.newName("channel", 1)}, {IsTopic: true, Key: s.newName("topic", 1)}}
		for _, source := range sources {
			s.sendTo(source)
		}
		stopNodes(s.GetGroup(1)...)
		var receivers []string
		for _, source := range sources {
			receivers = append(receivers, s.startScript(0, newSelect(waitTimeout, source)))
		}
		expiring, emptySource := s.newName("expiring", 0), script.Source{Key: s.newName("channel", 1)}
		s.Start(expiring, script.ProgramName, newScript(newSelect(waitTimeout, emptySource)), 2*waitTimeout)
		s.requireOutcome(expiring, abortcode.Deadline)
		restartNodes(s.GetGroup(1)...)

		for _, receiver := range receivers {
			s.requireReceiptCount(receiver, 1)
		}
	})
}

func TestDefaultTTLLastsWhileRecipientIsOpen(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const workDuration = limits.DefaultMessageTTL + time.Minute
		recipient := s.newName("recipient", 0)
		channel, topic := script.Source{Key: recipient}, script.Source{IsTopic: true, Key: recipient}
		unrelated := script.Source{Key: "unrelated"}
		input := newScript(newSelect(workDuration), newSelect(waitTimeout, channel), newSelect(waitTimeout, topic))
		s.WaitForResult(s.Start(recipient, script.ProgramName, input, workDuration+time.Hour))
		for _, source := range []script.Source{channel, topic, unrelated} {
			s.sendTo(source)
		}
		// A stopped group passes days in few events. It restarts between the end of the TTL and that of the sleep.
		stopGroup := func(downtime time.Duration) {
			for _, node := range s.GetGroup(0) {
				node.Crash()
				node.HoldDown(downtime)
			}
			s.World.RunFor(downtime)
		}
		stopGroup(workDuration - 10*time.Second)
		s.requireReceiptCount(recipient, 2)

		// The recipient could have waited on any key, so it has extended every TTL by a day.
		stopGroup(24 * time.Hour)
		s.WaitForLeader(0)
		s.World.RunFor(settleTime)
		s.requireReceiptCount(s.startScript(0, newSelect(settleTime, unrelated)), 0)
	})
}

// The home's log time lags when its monotonic timer fires, so it must not become the timeout time of the next wait.
func TestRejectionKeepsTimeoutTimeWithMargin(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		source := script.Source{Key: s.newName("channel", 1)}
		sendInvalid := script.Instruction{Kind: script.KindSend, Sources: []script.Source{source}, Amount: 1, IsUntyped: true}
		s.requireOutcome(s.startScript(1, sendInvalid), committed)
		s.restartAfterOutage([]time.Duration{0, 0, -outageDuration / 2})
		s.sendTo(source)
		s.dropChunks(1, 0)
		receiver := s.startScript(0, newSelect(time.Millisecond, source))
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireReceiptCount(receiver, 1)
	})
}

// The lock is free when the late requests arrive, but was held throughout the wait of the queued one.
func TestLockTimeoutCountsFromTheArrivalOfEachRequest(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 1), Duration: waitTimeout}
		holder, queued := s.startSuspended(1, update, newSelect(2*waitTimeout)), s.startSuspended(0, update)
		s.dropChunks(0, 1)
		firstLate, secondLate := s.startSuspended(0, update), s.startSuspended(0, update)
		stopNodes(s.GetGroup(0)...)
		s.requireOutcome(holder, committed)
		s.World.SetMessageFilter(nil)
		restartNodes(s.GetGroup(0)...)

		s.require(len(s.requireReport(queued).LockedReads) == 0, "%s has got the lock", queued)
		for _, id := range []string{firstLate, secondLate} {
			s.require(len(s.requireReport(id).LockedReads) == 1, "%s has not got the lock", id)
		}
	})
}

func TestLateRequestGetsALockAfterAnEarlierAndALaterHolder(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 1), Duration: waitTimeout}
		holder := s.startSuspended(1, update, newSelect(2*waitTimeout))
		s.World.RunFor(time.Second)
		s.dropChunks(0, 1)
		late := s.startSuspended(0, update)
		s.requireOutcome(holder, committed)
		s.startSuspended(1, update, newSelect(waitTimeout-time.Second))
		s.World.SetMessageFilter(nil)
		s.require(len(s.requireReport(late).LockedReads) == 1, "%s has not got the lock", late)
	})
}
