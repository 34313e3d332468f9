package schedules

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// sequentialCase is a program without branches, and the messages that one client sends before and after it cancels.
type sequentialCase struct {
	instructions   []script.Instruction
	earlier, later []script.Source
	expectedCode   string
}

func (s *scenario) drawSequentialCase(random *rand.Rand) (c sequentialCase) {
	const groupCount = 3
	isDisabled := false
	drawSource := func() (source script.Source, owner int) {
		owner = random.IntN(groupCount)
		return script.Source{IsTopic: random.IntN(2) == 0, Key: s.newName("key", owner)}, owner
	}
	for range 1 + random.IntN(5) {
		var instruction script.Instruction
		switch kind := random.IntN(8); {
		case kind == 0:
			source, _ := drawSource()
			instruction, c.later = newSelect(time.Microsecond, source), append(c.later, source)
		case kind == 1:
			instruction = script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", random.IntN(groupCount)), Duration: time.Minute}
		case kind == 2:
			instruction = script.Instruction{Kind: script.KindReadUnlocked, Key: s.newName("entry", random.IntN(groupCount))}
		case kind == 3:
			instruction, isDisabled = script.Instruction{Kind: script.KindDisableCancellation}, c.expectedCode == committed
		case kind == 4 && (isDisabled || c.expectedCode != committed): // Any other payment may precede the cancellation.
			instruction = newPayment(script.IdempotentEndpoint, 0)
		case kind <= 5:
			instruction = quote
		default:
			instruction = newSelect(0)
			for range 1 + random.IntN(2) {
				source, owner := drawSource()
				instruction.Sources = append(instruction.Sources, source)
				if isDisabled || owner == 0 { // The cut of another group may follow the message.
					c.later = append(c.later, source)
				}
			}
			if random.IntN(10) < 7 {
				c.earlier = append(c.earlier, instruction.Sources[random.IntN(len(instruction.Sources))])
			} else if !isDisabled {
				c.expectedCode = abortcode.Cancelled
			}
		}
		c.instructions = append(c.instructions, instruction)
	}
	return c
}

func TestOrderOfCallsAloneDecidesCancellation(t *testing.T) {
	const caseCount = 16
	for round := range uint64(6) {
		runSchedule(t, fmt.Sprint("round ", round), simulator.Options{GroupCount: 3}, func(s *scenario) {
			random := rand.New(rand.NewPCG(round, uint64(s.World.Now())))
			s.setTaskDuration(time.Duration(round%3) * 10 * time.Millisecond)
			for range caseCount {
				c := s.drawSequentialCase(random)
				s.dropChunks(random.IntN(3), random.IntN(3))
				id := s.startScript(0, c.instructions...)
				s.runUntil("the start is committed", func() bool { return s.findOpen(0, id) != nil })
				for _, source := range c.earlier {
					s.sendTo(source)
				}
				s.attemptCancellation(id)
				for _, source := range c.later {
					s.sendWithID(source, "later")
				}
				if random.IntN(8) == 0 {
					restartNodes(s.failGroup(random.IntN(3), false)...)
					s.World.RunFor(5 * time.Second)
				}
				s.World.SetMessageFilter(nil)
				code := s.WaitForOutcome(id).ErrorCode
				s.require(code == c.expectedCode, "the transaction ends with %q in the case %+v", code, c)
			}
		})
	}
}

// The later message wins the Select, as it would without the cancellation. The earlier one lets the program run on.
func TestLateMessageDoesNotHideEarlierOneOfOtherGroup(t *testing.T) {
	for _, isTopic := range []bool{false, true} {
		for expectedCode, hasEarlierMessage := range map[string]bool{committed: true, abortcode.Cancelled: false} {
			runSchedule(t, fmt.Sprint("topic ", isTopic, " earlier ", hasEarlierMessage), simulator.Options{GroupCount: 2}, func(s *scenario) {
				local, remote := script.Source{Key: s.newName("key", 0)}, script.Source{IsTopic: isTopic, Key: s.newName("key", 1)}
				id := s.startSuspended(0, newSelect(0, local, remote))
				s.dropChunks(1, 0)
				if hasEarlierMessage {
					s.sendTo(remote)
				}
				s.requirePendingCancellation(id)
				s.sendTo(local)
				s.World.SetMessageFilter(nil)
				s.requireOutcome(id, expectedCode)
			})
		}
	}
}

func TestMessageAfterCancellationIsLateForALaterWait(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, _ := s.attemptCancellationDuringDebit(0, newReceive("late"))
		s.sendTo(script.Source{Key: "late"})
		s.require(s.findOpen(0, id) != nil, "the debit has ended before the message")
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestPollThatReceivesAMessageAfterTheCancellationContinues(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		source := script.Source{Key: "late"}
		id, _ := s.attemptCancellationDuringDebit(0, newSelect(time.Microsecond, source))
		s.sendTo(source)
		s.require(s.findOpen(0, id) != nil, "the debit has ended before the message")
		s.requireOutcome(id, committed)
	})
}

func TestCheckInTheEntryOfAPollFindsItDue(t *testing.T) {
	for _, isTopic := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("isTopic ", isTopic), simulator.Options{GroupCount: 2}, func(s *scenario) {
			s.dropChunks(0, 1)
			id := s.startAfterMessage(newSelect(time.Microsecond, script.Source{IsTopic: isTopic, Key: s.newName("idle", 1)}))
			s.requirePendingCancellation(id)
			s.World.SetMessageFilter(nil)
			s.requireOutcome(id, committed)
		})
	}
}
