package schedules

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestStartSharesItsEntryWithTheStepsThatNeedNoWait(t *testing.T) {
	for _, balance := range []int64{100, 9} {
		runSchedule(t, fmt.Sprint("balance ", balance), simulator.Options{}, func(s *scenario) {
			from, to := s.createAccount(0, balance), s.createAccount(0, 1)
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "buffered")))
			id := s.startScript(0, newTransfer(from, to, 10), newReceive("key"))
			s.injectAtEntry(&s.Hooks.OnCommit, 0, func(entry *enginepb.Entry) bool {
				s.require(len(entry.Steps) == 2*len(entry.Starts), "%d starts have %d steps, expected 2 each",
					len(entry.Starts), len(entry.Steps))
				return len(entry.Starts) > 0
			}, func(*simulator.Node) {
				// The steps that assumed a grant are void without it.
				isFinished := s.findOpen(0, id).NeedsDecision()
				s.require(isFinished == (balance >= 10), "isFinished is %t after the entry of the start", isFinished)
			})
			s.WaitUntil("the transaction ends", func() bool { return s.findOpen(0, id) == nil })
			if balance >= 10 {
				s.requireBalances([]string{from, to}, balance-10, 11)
			} else {
				s.requireBalances([]string{from, to}, balance, 1)
			}
		})
	}
}

func TestPublicationSharesItsEntryWithTheStepsOfItsWaiters(t *testing.T) {
	// A wake-up of waiterCount waiters has several turns.
	const waiterCount = 150
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WorkerFaults.KeepsBatchesWhole = true
		wait := script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: "voyage"}}}
		var ids []string
		for range waiterCount {
			ids = append(ids, s.startScript(0, wait, s.newTallyCredit(0)))
		}
		s.World.RunFor(settleTime)
		// The message waits for no predicted step, and workers have random delays, so its validation must be the last task.
		isDelayed := false
		s.WorkerFaults.IsQueuedForever = func(_ *simulator.Node, task *programpb.Task) bool {
			isFirstValidation := task.Kind != programpb.TaskKind_TASK_KIND_STEP && !isDelayed
			isDelayed = isDelayed || isFirstValidation
			return isFirstValidation
		}
		s.Publish(newMessage(script.NewsTopic, "voyage", "arrival"))
		hasMessage := func(entry *enginepb.Entry) bool { return len(entry.Messages) > 0 }
		s.injectAtEntry(&s.Hooks.OnCommit, 0, hasMessage, func(*simulator.Node) {
			for _, id := range ids {
				s.require(s.findOpen(0, id).NeedsDecision(), "%q has not finished in the entry of the publication", id)
			}
		})
		for _, id := range ids {
			s.requireReceipt(id, "arrival")
		}
	})
}
