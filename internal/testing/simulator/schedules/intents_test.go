package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const (
	// maxUnusedTime is for how long the guarantees let an unused intent last, at round trips of up to 2 ms.
	maxUnusedTime = 100 * time.Millisecond
	// hotInterval between two commits makes a counter hot.
	hotInterval = 10 * time.Millisecond
)

var hasDirectCommit = hasGroupMessage(enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_DIRECT_COMMIT)

func hasIntentRequest(entry *enginepb.Entry) bool { return len(entry.IntentRequests) > 0 }

// newCredit returns a credit to a new counter of payeeGroup.
func (s *scenario) newCredit() script.Instruction {
	return script.Instruction{Kind: script.KindAddTally, Key: s.newName("tally", payeeGroup), Amount: 1}
}

// hasIntent reports whether the committed log of payeeGroup has a live intent on the counter of credit.
func (s *scenario) hasIntent(credit script.Instruction) bool {
	address := keyspace.NewAddress(keyspace.Counter, script.TallyCounter, credit.Key)
	return len(slices.Collect(s.Checker.GetState(payeeGroup).VisitIntentHomes(address))) > 0
}

func (s *scenario) requireEndOfIntent(credit script.Instruction, timeout time.Duration) {
	s.t.Helper()
	s.require(s.World.RunUntil(func() bool { return !s.hasIntent(credit) }, timeout), "the intent on %s lasts longer than %v", credit.Key, timeout)
}

// startAtLeader starts a transaction of homeGroup without the random backoffs of startScript.
func (s *scenario) startAtLeader(credit script.Instruction) (id string) {
	id = s.newName("credit", homeGroup)
	s.submitOnce(s.FindLeader(homeGroup), &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(id, 0, credit)}})
	return id
}

// repeatCredit starts a transaction of homeGroup with credit at each hotInterval, until stop is called.
func (s *scenario) repeatCredit(credit script.Instruction) (stop func() (ids []string)) {
	var ids []string
	var startNext func()
	startNext = func() {
		ids = append(ids, s.startAtLeader(credit))
		s.World.After(hotInterval, func() {
			if startNext != nil {
				startNext()
			}
		})
	}
	startNext()
	s.World.RunFor(settleTime)
	return func() []string {
		startNext = nil
		return ids
	}
}

// countEntries counts the further committed entries of group that match.
func (s *scenario) countEntries(group int, matches func(*enginepb.Entry) bool) (count *int) {
	count, previous := new(0), s.Hooks.OnCommit
	s.Hooks.OnCommit = func(node *simulator.Node, entry *enginepb.Entry) {
		if previous != nil {
			previous(node, entry)
		}
		if node.ID.Group == group && matches(entry) {
			*count++
		}
	}
	return count
}

func (s *scenario) requireNoFallback() {
	s.t.Helper()
	count := s.Checker.GetEventCount("prepare instead of intents")
	s.require(count == 0, "%d transactions have prepared instead of using intents", count)
}

func TestTransferNeedsOneRequestAndOneChunkPerOwner(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.createTransferAccounts()
		requestCount := s.countEntries(payeeGroup, hasIntentRequest)
		chunkCount := s.countEntries(payeeGroup, func(entry *enginepb.Entry) bool { return len(entry.Chunks) > 0 })
		s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 30)), committed)
		s.World.RunFor(settleTime)
		s.require(*requestCount == 1 && *chunkCount == 1, "the payee's group logs %d requests and %d chunks, expected 1 and 1", *requestCount, *chunkCount)
		s.require(s.Checker.GetState(payerGroup).GetIntentCount()+s.Checker.GetState(payeeGroup).GetIntentCount() == 0, "an intent outlasts its commit")
		s.requireNoFallback()
		s.requireBalances(accounts, 70, 35)
	})
}

func TestReservationWithoutADebitGetsAnIntent(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.createTransferAccounts()
		s.dropChunksAfterFirst(homeGroup, payerGroup)
		s.requireOutcome(s.startScript(homeGroup, script.Instruction{Kind: script.KindTransfer, Key: accounts[0], Amount: 100}), committed)
		s.requireNoFallback()

		// The release has not arrived, so a second reservation must wait for it.
		id := s.startScript(payerGroup, newTransfer(accounts[0], accounts[1], 100))
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, committed)
	})
}

// dropChunksAfterFirst is dropChunks, from the moment at which the group to has committed a chunk.
func (s *scenario) dropChunksAfterFirst(from, to int) {
	s.Hooks.OnCommit = func(node *simulator.Node, entry *enginepb.Entry) {
		if node.ID.Group == to && len(entry.Chunks) > 0 {
			s.Hooks.OnCommit = nil
			s.dropChunks(from, to)
		}
	}
}

func TestUnusedIntentEndsInTime(t *testing.T) {
	for name, test := range map[string]struct {
		hasHotNeighbor     bool
		roundTrip, timeout time.Duration
	}{
		"alone":                {false, 2 * time.Millisecond, maxUnusedTime},
		"behind a hot counter": {true, 2 * time.Millisecond, maxUnusedTime},
		"at a distance":        {true, 22 * time.Millisecond, maxUnusedTime + 8*20*time.Millisecond},
	} {
		runSchedule(t, name, threeGroups, func(s *scenario) {
			s.setRoundTrips(test.roundTrip)
			s.World.RunFor(time.Second)
			if test.hasHotNeighbor {
				defer s.repeatCredit(s.newCredit())()
			}
			// The deadline precedes the decision.
			credit, id := s.newCredit(), s.newName("expiring", homeGroup)
			s.Start(id, script.ProgramName, newScript(credit), time.Millisecond)
			s.runUntil("the intent is granted", func() bool { return s.hasIntent(credit) })
			s.requireEndOfIntent(credit, test.timeout)
			s.requireOutcome(id, abortcode.Deadline)
		})
	}
}

func TestHotCounterSharesItsIntentUntilItIsIdle(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		credit := s.newCredit()
		stop, requestCount := s.repeatCredit(credit), s.countEntries(payeeGroup, hasIntentRequest)
		s.World.RunFor(100 * hotInterval)
		s.require(*requestCount <= 10, "100 commits need %d requests, expected at most 10", *requestCount)
		s.runUntil("the commits have ended", s.newOutcomeCondition(stop()))
		s.requireEndOfIntent(credit, maxUnusedTime)
		s.requireNoFallback()

		s.World.RunFor(settleTime)
		isAboutIntents := func(entry *enginepb.Entry) bool {
			return len(entry.IntentRequests)+len(entry.IntentFloors)+len(entry.Chunks) > 0 || entry.ResetsIntents
		}
		homeCount, ownerCount := s.countEntries(homeGroup, isAboutIntents), s.countEntries(payeeGroup, isAboutIntents)
		s.World.RunFor(5 * time.Second)
		s.require(*homeCount+*ownerCount == 0, "the idle home logs %d entries for intents, and the owner %d", *homeCount, *ownerCount)
	})
}

func TestHotCounterIsCreditedWhileItsOwnerIsUnreachable(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		hot := s.newCredit()
		stop := s.repeatCredit(hot)
		s.World.Isolate(listIDs(s.GetGroup(payeeGroup)...)...)
		coldID := s.startScript(homeGroup, s.newCredit())
		ids := stop()

		// The intent outlasts a pause of its commits, and the timeouts of several requests.
		s.World.RunFor(3 * time.Second)
		ids = append(ids, s.repeatCredit(hot)()...)
		s.require(s.World.RunUntil(s.newOutcomeCondition(ids), settleTime), "the credits to the hot counter wait for its owner")
		s.require(s.GetOutcome(coldID) == nil, "a credit without an intent has ended")

		s.World.Heal()
		s.requireOutcome(coldID, committed)
		s.requireEndOfIntent(hot, 3*time.Second)
	})
}

func TestDecisionThatWaitsForOneOwnerPreparesAfterItsTimeout(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		s.World.Isolate(listIDs(s.GetGroup(payerGroup)...)...)
		credit := s.newCredit()
		id := s.startScript(homeGroup, credit, s.newTallyCredit(payerGroup))
		s.runUntil("the intent is granted", func() bool { return s.hasIntent(credit) })
		s.requireEndOfIntent(credit, 400*time.Millisecond+maxUnusedTime)
		s.require(s.Checker.GetEventCount("prepare instead of intents") == 1, "the transaction has not prepared")
		s.World.Heal()
		s.requireOutcome(id, committed)
	})
}

func TestSuccessorEndsTheIntentsOfADeadLeader(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		// The step never commits, so nothing in the home's log tells of its request.
		leader, credit := s.FindLeader(homeGroup), s.newCredit()
		s.World.Partition(listIDs(leader), listIDs(s.listPeers(leader)...))
		s.startAtLeader(credit)
		s.runUntil("the intent is granted", func() bool { return s.hasIntent(credit) })
		stopNodes(leader)
		s.waitForSuccessor(leader)
		s.requireEndOfIntent(credit, settleTime)
	})
}

func TestRequestIsRepeatedToTheOwnersNextLeader(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		leader := s.FindLeader(payeeGroup)
		id := s.startScript(homeGroup, s.newCredit())
		s.injectAtEntry(&s.Hooks.OnProposal, payeeGroup, hasIntentRequest, func(*simulator.Node) { stopNodes(leader) })
		s.World.ReportUnreachable(leader.ID)
		s.requireOutcome(id, committed)
		s.requireNoFallback()
	})
}

// The read arrives while the intent is in the owner's slow log, so it does not ask the home, whose clock is behind.
func TestCommitFollowsAReadThatHasMissedItsIntent(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.createTransferAccounts()
		s.World.SetTiming(simulation.Timing{})
		for slot := range platform.GroupSize {
			s.GetGroup(payeeGroup)[slot].SetLogDelay(30 * time.Millisecond)
			s.GetGroup(homeGroup)[slot].SetClockOffset(-300 * time.Millisecond)
		}
		s.World.RunFor(2 * time.Second)
		id := s.newName("deposit", homeGroup)
		s.Start(id, settlement.DepositProgram, settlement.Deposit{Account: accounts[1], Amount: 1}, 0)
		s.injectAtEntry(&s.Hooks.OnProposal, payeeGroup, hasIntentRequest, func(*simulator.Node) {})
		s.World.RunFor(10 * time.Millisecond)
		s.dropChunks(homeGroup, payeeGroup)
		racing := s.waitForRead(s.readOnce(s.FindLeader(payeeGroup), accounts...))
		s.require(slices.Equal(racing.balances, []int64{100, 5}), "the read ends with %+v, expected the balances before the deposit", racing)
		s.requireOutcome(id, committed)
	})
}

func TestLargeCreditEndsTheIntentOfAHotCounter(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		credit := s.newCredit()
		defer s.repeatCredit(credit)()
		credit.Amount = 1 << 62
		id := s.startScript(payerGroup, credit)
		s.require(s.World.RunUntil(s.newOutcomeCondition([]string{id}), 2*settleTime), "the large credit waits for the intent")
		s.requireOutcome(id, committed)
	})
}

func TestReservationWaitsForAReportedCredit(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.createTransferAccounts()
		s.dropChunks(homeGroup, payeeGroup)
		s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 30)), committed)
		id := s.startScript(payeeGroup, newTransfer(accounts[1], accounts[0], 35))
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, committed)
		s.requireBalances(accounts, 105, 0)
	})
}

func TestHotCounterMovesBetweenItsCommits(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		credit := s.newCredit()
		// Some transactions are finished and undecided in every phase.
		s.delayAttestations(3*hotInterval, s.listPeers(s.FindLeader(homeGroup))...)
		stop := s.repeatCredit(credit)
		s.beginMove(payerGroup, credit.Key)
		s.waitForMove(payerGroup, credit.Key)
		s.World.RunFor(settleTime)
		s.require(s.Checker.GetState(payeeGroup).GetIntentCount() == 0 && s.Checker.GetState(payerGroup).GetIntentCount() > 0,
			"the intent has not followed its counter")
		for _, id := range stop() {
			s.Start(id, script.ProgramName, newScript(credit), 0) // The move may have refused it.
			s.requireOutcome(id, committed)
		}
	})
}

// The request to the home is late, so the answer alone must make it cut before the decision.
func TestAnswerFromALaterEpochMakesItsHomeCut(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		backup := s.BeginBackup(func(group int) time.Duration { return time.Duration(payeeGroup-group) * time.Second })
		s.runUntil("the owner has cut", func() bool { return backup.Cuts[payeeGroup] != nil })
		s.requireOutcome(s.startScript(homeGroup, s.newCredit()), committed)
		s.require(backup.Cuts[homeGroup] == nil, "the home has got its request")
		s.waitForCheckpoints(backup)
	})
}

// A prepare after the timeout would add its own rounds to that wait.
func TestSlowOrDistantOwnerCausesNoLastingPrepares(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, logDelay time.Duration
		maxFallbackCount    int
	}{"distant": {250 * time.Millisecond, 0, 0}, "slow": {0, 450 * time.Millisecond, 1}} {
		runSchedule(t, name, threeGroups, func(s *scenario) {
			s.setRoundTrips(test.roundTrip)
			for _, node := range s.GetGroup(payeeGroup) {
				node.SetLogDelay(test.logDelay)
			}
			s.World.RunFor(3 * time.Second)
			for range 5 {
				s.requireOutcome(s.startAtLeader(s.newCredit()), committed)
			}
			count := s.Checker.GetEventCount("prepare instead of intents")
			s.require(count <= test.maxFallbackCount, "%d of 5 transactions have prepared, expected at most %d", count, test.maxFallbackCount)
			s.setLogDelays(0)
		})
	}
}
