package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const childGroup = 1

// newChildStart starts a transfer of amount between two accounts.
func newChildStart(id string, accounts []string, amount int64) script.Instruction {
	child := newScript(newTransfer(accounts[0], accounts[1], amount))
	return script.Instruction{Kind: script.KindStart, Key: id, Child: &child}
}

func hasStartCheck(entry *enginepb.Entry) bool { return len(entry.StartChecks) > 0 }

func TestLeaderOfChildFailsInEachPhaseOfStart(t *testing.T) {
	for name, matches := range map[string]func(*enginepb.Entry) bool{
		"prepare": hasPrepare, "check": hasStartCheck, "commit": hasCommit,
		"start":      func(entry *enginepb.Entry) bool { return len(entry.Starts) > 0 },
		"resolution": func(entry *enginepb.Entry) bool { return len(entry.ResolvedScheduledStarts) > 0 },
	} {
		for _, isCommitted := range []bool{false, true} {
			runSchedule(t, fmt.Sprint(name, ", committed ", isCommitted), threeGroups, func(s *scenario) {
				accounts, child := s.createTransferAccounts(), s.newName("child", childGroup)
				parent, hook := s.startScript(homeGroup, newChildStart(child, accounts, 30)), &s.Hooks.OnProposal
				if isCommitted {
					hook = &s.Hooks.OnCommit
				}
				s.injectAtEntry(hook, childGroup, matches, func(node *simulator.Node) { stopNodes(node) })
				s.requireOutcome(parent, committed)
				s.requireOutcome(child, committed)
				s.requireBalances(accounts, 70, 35)
				s.WaitUntil("the ID is released", func() bool {
					return s.Checker.GetState(childGroup).FindIDReservation(child) == nil
				})
			})
		}
	}
}

func TestTwoParentsStartOneID(t *testing.T) {
	for secondAmount, expectedCode := range map[int64]string{30: committed, 40: abortcode.StartConflict} {
		runSchedule(t, fmt.Sprint("amount ", secondAmount), threeGroups, func(s *scenario) {
			accounts, child := s.createTransferAccounts(), s.newName("child", childGroup)

			// The first parent has reserved the ID, and stays undecided.
			s.dropChunks(childGroup, homeGroup)
			first := s.startScript(homeGroup, newChildStart(child, accounts, 30))
			s.injectAtEntry(&s.Hooks.OnCommit, childGroup, hasStartCheck, func(*simulator.Node) {})
			s.requireOutcome(s.startScript(payeeGroup, newChildStart(child, accounts, secondAmount)), expectedCode)

			s.World.SetMessageFilter(nil)
			s.requireOutcome(first, committed)
			s.requireOutcome(child, committed)
			s.World.RunFor(settleTime)
			s.requireBalances(accounts, 70, 35)
		})
	}
}

func TestClientGetsReservedIDOnlyIfParentAborts(t *testing.T) {
	for _, terminatesParent := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("terminates parent ", terminatesParent), threeGroups, func(s *scenario) {
			accounts, child := s.createTransferAccounts(), s.newName("child", childGroup)
			s.dropChunks(childGroup, homeGroup)
			parent := s.startScript(homeGroup, newChildStart(child, accounts, 30))
			s.injectAtEntry(&s.Hooks.OnCommit, childGroup, hasStartCheck, func(node *simulator.Node) { stopNodes(node) })

			start := s.Start(child, script.ProgramName, newChildStart(child, accounts, 40).Child, 0)
			s.World.RunFor(3 * time.Second)
			s.require(start.Result == nil, "the start of a reserved ID has the result {%v}", start.Result)
			expectedCode, amount := reprisev1.ErrorCode_ERROR_CODE_CONFLICT, int64(30)
			if terminatesParent {
				s.WaitForResult(s.Terminate(parent))
				expectedCode, amount = reprisev1.ErrorCode_ERROR_CODE_UNSPECIFIED, 40
			}

			s.World.SetMessageFilter(nil)
			result := s.WaitForResult(start)
			s.require(result.Error.GetCode() == expectedCode, "the result is {%v}, expected %v", result, expectedCode)
			s.requireOutcome(child, committed)
			s.requireBalances(accounts, 100-amount, 5+amount)
		})
	}
}

func TestBatchWithOneIDIsAnsweredInOrder(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		first, other := newStart("id", 0, newReceive("a")), newStart("id", 0, newReceive("b"))
		message, otherMessage := newMessage(script.JobsChannel, "key", "m"), newMessage(script.JobsChannel, "key", "m")
		otherMessage.Payload = simulator.NewPayload("other")
		var answers []string
		for _, result := range s.waitForResults(s.submitOnce(s.WaitForLeader(0), &reprisev1.SubmitRequest{
			Starts:        []*reprisev1.StartRequest{{Id: "id", Program: "absent"}, first, other, first, other},
			Sends:         []*reprisev1.MessageRequest{message, otherMessage, message},
			Cancellations: []*reprisev1.CancelRequest{{Id: "id"}, {Id: "id"}},
		})) {
			switch {
			case result.Error != nil:
				answers = append(answers, result.Error.Code.String())
			case result.Duplicate:
				answers = append(answers, "duplicate")
			default:
				answers = append(answers, "accepted")
			}
		}
		const conflict = "ERROR_CODE_CONFLICT"
		expected := []string{
			"ERROR_CODE_INVALID_ARGUMENT", "accepted", conflict, "duplicate", conflict,
			"accepted", conflict, "duplicate",
			"accepted", "duplicate",
		}
		s.require(slices.Equal(answers, expected), "the answers are %q, expected %q", answers, expected)
	})
}

func TestParentDoesNotWaitForTheFirstStepOfItsChild(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts, child := s.createTransferAccounts(), s.newName("child", childGroup)
		hasChildRun := false
		s.WorkerFaults.KillsWorker = func(_ *simulator.Node, task *programpb.Task) bool {
			hasChildRun = hasChildRun || task.Kind == programpb.TaskKind_TASK_KIND_STEP && task.TransactionId == child
			return false
		}
		parent := s.startScript(homeGroup, newChildStart(child, accounts, 30))
		s.injectAtEntry(&s.Hooks.OnCommit, childGroup, hasStartCheck, func(*simulator.Node) { s.WorkerFaults.KillsWorker = nil })
		s.requireOutcome(parent, committed)
		s.requireOutcome(child, committed)
		s.require(!hasChildRun, "the check of the start has executed the child's first step")
	})
}
