package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The groups of a transfer across groups.
const homeGroup, payerGroup, payeeGroup = 0, 1, 2

var (
	threeGroups = simulator.Options{GroupCount: 3}

	hasRequest  = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST)
	hasAnswer   = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ANSWER)
	hasPrepare  = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARE)
	hasPrepared = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARED)
	hasCommit   = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_COMMIT)
)

func hasStep(entry *enginepb.Entry) bool { return len(entry.Steps) > 0 }

// createTransferAccounts returns a payer with 100 and a payee with 5.
func (s *scenario) createTransferAccounts() []string {
	accounts := []string{s.createAccount(payerGroup, 100), s.createAccount(payeeGroup, 5)}
	s.World.RunFor(settleTime)
	return accounts
}

// failGroup stops the leader, and with it two more nodes if losesMajority is set.
func (s *scenario) failGroup(group int, losesMajority bool) (stopped []*simulator.Node) {
	stopped = []*simulator.Node{s.FindLeader(group)}
	if losesMajority {
		stopped = append(stopped, s.listPeers(stopped[0])[:2]...)
	}
	stopNodes(stopped...)
	return stopped
}

// newPreparedCredit returns a credit in group that is too large for an intent, so all participants of its transaction prepare.
func (s *scenario) newPreparedCredit(group int) script.Instruction {
	return script.Instruction{Kind: script.KindAddTally, Key: s.newName("tally", group), Amount: 1 << 50}
}

func TestGroupFailsInEachPhaseOfCommit(t *testing.T) {
	for _, phase := range []struct {
		name       string
		group      int
		matches    func(*enginepb.Entry) bool
		isPrepared bool
	}{
		{"start", homeGroup, func(entry *enginepb.Entry) bool { return len(entry.Starts) > 0 }, false},
		{"reservation", payerGroup, hasRequest, false},
		{"answer", homeGroup, hasAnswer, false},
		{"last step", homeGroup, hasStep, false},
		{"intent", payerGroup, hasIntentRequest, false},
		{"verdict", homeGroup, hasDecision, false},
		{"direct commit", payerGroup, hasDirectCommit, false},
		{"last step before a prepare", homeGroup, hasStep, true},
		{"prepare", payerGroup, hasPrepare, true},
		{"prepared", homeGroup, hasPrepared, true},
		{"verdict beside a prepare", homeGroup, hasDecision, true},
		{"commit", payerGroup, hasCommit, true},
	} {
		for _, failingGroup := range []int{homeGroup, payerGroup} {
			for variant := range 4 {
				isCommitted, losesMajority := variant&1 != 0, variant&2 != 0
				name := fmt.Sprintf("%s, committed %t, group %d, loses majority %t", phase.name, isCommitted, failingGroup, losesMajority)
				runSchedule(t, name, threeGroups, func(s *scenario) {
					accounts := s.createTransferAccounts()
					instructions := []script.Instruction{newTransfer(accounts[0], accounts[1], 30)}
					if phase.isPrepared {
						instructions = append(instructions, s.newPreparedCredit(payerGroup))
					}
					id := s.startScript(homeGroup, instructions...)

					// The group fails when the entry of the phase is proposed, or when it is committed.
					hook := &s.Hooks.OnProposal
					if isCommitted {
						hook = &s.Hooks.OnCommit
					}
					var stopped []*simulator.Node
					s.injectAtEntry(hook, phase.group, phase.matches, func(*simulator.Node) { stopped = s.failGroup(failingGroup, losesMajority) })

					// A read during the failure sees all of the transfer or none, if it succeeds.
					concurrent := s.readOnce(s.GetGroup(payeeGroup)[0], accounts...)
					if losesMajority {
						// The outage outlasts every timeout of the protocol, and does not affect the third group.
						s.commitTransactions(payeeGroup, 1)
						s.World.RunFor(4 * time.Second)
						s.require(s.FindLeader(failingGroup) == nil, "group %d has a leader", failingGroup)
						restartNodes(stopped...)
					}
					balances := s.waitForRead(concurrent).balances
					s.require(balances == nil || slices.Equal(balances, []int64{100, 5}) || slices.Equal(balances, []int64{70, 35}), "a read returns %v", balances)
					s.requireOutcome(id, committed)
					s.requireBalances(accounts, 70, 35)
				})
			}
		}
	}
}

func TestDeadlinePassesWhileParticipantIsPreparedAndDown(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts, id := s.createTransferAccounts(), s.newName("transfer", homeGroup)
		s.Start(id, script.ProgramName, newScript(newTransfer(accounts[0], accounts[1], 30), s.newPreparedCredit(payerGroup)), time.Second)

		// The payer's group prepares, and fails before it can say so. The home aborts without its release.
		var stopped []*simulator.Node
		s.injectAtEntry(&s.Hooks.OnCommit, payerGroup, hasPrepare, func(*simulator.Node) { stopped = s.failGroup(payerGroup, true) })
		s.require(s.requireOutcome(id, abortcode.Deadline).ReleasePending, "the abort has no release_pending")
		s.requireBalances(accounts[1:], 5)

		// It returns still prepared, and its late vote changes nothing.
		restartNodes(stopped...)
		s.requireBalances(accounts, 100, 5)
		s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 100)), committed)
	})
}

func TestTerminationOvertakesAnswerToReservation(t *testing.T) {
	for _, crashesPayer := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("leader crash ", crashesPayer), threeGroups, func(s *scenario) {
			accounts := s.createTransferAccounts()
			countHolders := func() int { return s.Checker.GetState(payerGroup).GetUsage().ParticipationCount }

			// The whole balance is reserved, but the answer does not reach the home before the termination.
			s.dropChunks(payerGroup, homeGroup)
			id := s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 100))
			s.runUntil("the reservation is granted", func() bool { return countHolders() == 1 })
			s.requireOutcome(s.startScript(payerGroup, newTransfer(accounts[0], accounts[1], 1)), abortcode.InsufficientFunds)
			if crashesPayer {
				s.failGroup(payerGroup, false)
			}
			termination := s.Terminate(id)
			s.runUntil("the termination is applied", func() bool { return s.findOpen(homeGroup, id).Phase == enginepb.Phase_PHASE_ABORTING })
			s.require(len(s.findOpen(homeGroup, id).Record) == 0, "the answer has arrived first")

			// The grant arrives late and is ignored. Once the abort is reported, the funds are free.
			s.World.SetMessageFilter(nil)
			s.require(s.WaitForResult(termination).Error == nil, "the termination is refused")
			outcome := s.requireOutcome(id, abortcode.Terminated)
			s.require(len(outcome.Audit.Record) == 0 && !outcome.ReleasePending && countHolders() == 0, "the late grant has an effect: {%v}", outcome)
			s.requireOutcome(s.startScript(payeeGroup, newTransfer(accounts[0], accounts[1], 100)), committed)
			s.requireBalances(accounts, 0, 105)
		})
	}
}
