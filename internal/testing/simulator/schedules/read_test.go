package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// isCommitForPayee reports whether message has a chunk with a commit for payeeGroup.
func isCommitForPayee(message simulation.Message) bool {
	entry := &enginepb.Entry{Chunks: decodeFrame(message).Chunks}
	return message.To.Group == payeeGroup && (hasCommit(entry) || hasDirectCommit(entry))
}

func hasCommitQuery(message simulation.Message) bool {
	return len(decodeFrame(message).CommitQueries) > 0
}

// dropMessages drops those that satisfy any of conditions, until the next call of SetMessageFilter.
func (s *scenario) dropMessages(conditions ...func(simulation.Message) bool) {
	s.World.SetMessageFilter(func(message simulation.Message) bool {
		return !slices.ContainsFunc(conditions, func(isDropped func(simulation.Message) bool) bool { return isDropped(message) })
	})
}

// commitWithoutPayee returns the accounts of an acknowledged transfer of 30, whose commit does not reach payeeGroup.
func (s *scenario) commitWithoutPayee() (accounts []string) {
	accounts = s.createTransferAccounts()
	s.dropMessages(isCommitForPayee)
	s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 30)), committed)
	return accounts
}

func (s *scenario) setClockOffsets(group int, offset time.Duration) {
	for _, node := range s.GetGroup(group) {
		node.SetClockOffset(offset)
	}
}

func (s *scenario) requireRead(r *read, expected ...int64) {
	s.t.Helper()
	s.require(slices.Equal(s.waitForRead(r).balances, expected), "the read ends with %+v, expected %v", r, expected)
}

func TestReadIncludesCommitThatOneGroupHasNotApplied(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts, coordinator := s.commitWithoutPayee(), s.GetGroup(payerGroup)[0]
		s.requireRead(s.readOnce(coordinator, accounts[1]), 35)
		s.requireRead(s.readOnce(coordinator, accounts...), 70, 35)
		s.dropMessages()
	})
}

func TestReadWaitsForSilentHome(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts, coordinator := s.commitWithoutPayee(), s.GetGroup(payerGroup)[0]
		s.World.RunFor(settleTime)
		s.dropMessages(isCommitForPayee, hasCommitQuery)
		s.requireBalances(accounts[:1], 70)
		failed := s.waitForRead(s.readOnce(coordinator, accounts[1]))
		s.require(failed.err.GetCode() == reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE && strings.Contains(failed.err.Message, "verdict of group 0"),
			"a read of the payee ends with %+v", failed)

		waiting := s.readOnce(coordinator, accounts...)
		s.World.RunFor(2 * settleTime)
		s.require(!waiting.isDone, "the read does not wait: %+v", waiting)
		s.dropMessages(hasCommitQuery)
		s.requireRead(waiting, 70, 35)
		s.dropMessages()
	})
}

func TestReadEndsSoonAfterItsHomeHasANewLeader(t *testing.T) {
	const maxDelay = 50 * time.Millisecond
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.commitWithoutPayee()
		stopped := s.failGroup(homeGroup, false)
		waiting := s.readOnce(s.WaitForLeader(payeeGroup), accounts[1])
		s.runUntil("the home has a leader", func() bool { return s.FindLeader(homeGroup) != nil })
		electionTime := s.World.Now()
		s.requireRead(waiting, 35)
		delay := s.World.Now() - electionTime
		s.require(delay <= maxDelay, "the read ends %v after the election, expected at most %v", delay, maxDelay)
		s.dropMessages()
		restartNodes(stopped...)
	})
}

// The clocks of the payee's group are ahead, so the home would otherwise commit at the timestamp of that prepare, below the read's.
func TestReadAsksTheHomeOfAPrepareThatIsInFlight(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts, source := s.createTransferAccounts(), s.createAccount(homeGroup, 30)
		s.setClockOffsets(payeeGroup, 300*time.Millisecond)
		for _, node := range s.GetGroup(payeeGroup) {
			node.SetLogDelay(50 * time.Millisecond)
		}
		write := script.Instruction{Kind: script.KindSetLatest, Key: s.newName("key", payeeGroup), Amount: 1}
		id := s.startScript(homeGroup, newTransfer(source, accounts[1], 30), write)
		s.injectAtEntry(&s.Hooks.OnProposal, payeeGroup, hasPrepare, func(*simulator.Node) {})
		racing := s.waitForRead(s.readOnce(s.FindLeader(payeeGroup), accounts...))
		s.require(racing.err == nil, "the read fails with %v", racing.err)
		s.requireOutcome(id, committed)
	})
}

func TestCommitBetweenSamplesOfOneRead(t *testing.T) {
	for name, test := range map[string]struct {
		// payerOffset is the error of the clocks of the payer's group.
		payerOffset time.Duration
		isOpening   bool
		expected    []int64
	}{
		// The payer's group samples before the transfer, and the payee's afterwards and with the higher clock.
		"second sample is late": {0, true, []int64{70, 35}},
		// Both have sampled, and the payee's group learns the payer's higher timestamp only after the transfer.
		"second pass is late": {100 * time.Millisecond, false, []int64{100, 5}},
	} {
		runSchedule(t, name, threeGroups, func(s *scenario) {
			accounts, coordinator := s.createTransferAccounts(), s.listPeers(s.WaitForLeader(homeGroup))[0]
			s.setClockOffsets(payerGroup, test.payerOffset)
			s.createAccount(payerGroup, 1)
			s.dropMessages(func(message simulation.Message) bool {
				requests := decodeFrame(message).ReadRequests
				return message.To.Group == payeeGroup && len(requests) > 0 && (len(requests[0].Addresses) > 0) == test.isOpening
			})
			racing := s.readOnce(coordinator, accounts...)
			s.World.RunFor(settleTime)
			s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 30)), committed)
			s.World.RunFor(settleTime)
			s.require(!racing.isDone, "the read has ended with %+v, expected a dropped request", racing)
			s.dropMessages() // The relay layer repeats the request.
			s.requireRead(racing, test.expected...)
		})
	}
}

func TestFastClockOfCoordinatorRaisesNoLoggedClock(t *testing.T) {
	const maxLead = 20 * time.Millisecond
	for _, offset := range []time.Duration{400 * time.Millisecond, time.Hour} {
		runSchedule(t, offset.String(), threeGroups, func(s *scenario) {
			accounts, coordinator := s.createTransferAccounts(), s.listPeers(s.WaitForLeader(homeGroup))[0]
			coordinator.SetClockOffset(offset)
			for range 10 {
				s.requireRead(s.readOnce(coordinator, accounts...), 100, 5)
			}
			for group := range s.GetGroupCount() {
				lead := time.UnixMicro(s.Checker.GetState(group).GetClock()).Sub(s.WaitForLeader(group).GetWallTime())
				s.require(lead <= maxLead, "the clock of group %d is %v ahead, expected at most %v", group, lead, maxLead)
			}
		})
	}
}

// readRace has an account and a map entry in each group, which transactions of all groups change while reads follow each other.
type readRace struct {
	*scenario
	accounts, mapKeys []string
	// delays has the present delay of each kind of traffic between two groups.
	delays        map[readRaceLink]time.Duration
	snapshotCount int
}

type readRaceLink struct {
	from, to int
	channel  platform.Channel
}

func (r *readRace) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.World.Random().Int64N(int64(limit)))
}

func (r *readRace) drawGroup() int { return r.World.Random().IntN(r.GetGroupCount()) }

// delayMessage lets queries overtake chunks, and chunks queries.
func (r *readRace) delayMessage(message simulation.Message) (isDelivered bool) {
	delay := r.delays[readRaceLink{message.From.Group, message.To.Group, message.Channel}]
	if delay > 0 {
		r.World.After(delay, func() { r.World.Deliver(message) })
	}
	return delay == 0
}

// changeConditions delays some links, and gives the groups different clocks.
func (r *readRace) changeConditions() {
	clear(r.delays)
	for range r.GetGroupCount() {
		from, to := r.drawGroup(), r.drawGroup()
		channel := []platform.Channel{platform.ChannelReplica, platform.ChannelScheduling}[r.World.Random().IntN(2)]
		if from != to {
			r.delays[readRaceLink{from, to, channel}] = r.drawDuration(150 * time.Millisecond)
		}
	}
	for group := range r.GetGroupCount() {
		r.setClockOffsets(group, r.drawDuration(100*time.Millisecond))
	}
}

func (r *readRace) startTransaction() {
	var instructions []script.Instruction
	payer, payee := r.accounts[r.drawGroup()], r.accounts[r.drawGroup()]
	switch r.World.Random().IntN(6) { // The others commit under intents.
	case 0:
		instructions = append(instructions, r.newPreparedCredit(r.drawGroup()))
	case 1:
		instructions = append(instructions, script.Instruction{Kind: script.KindSetLatest, Key: r.mapKeys[r.drawGroup()], Amount: 1})
	}
	r.startScript(r.drawGroup(), append(instructions, newTransfer(payer, payee, 1))...)
}

func (r *readRace) startRead() {
	keys := newReadKeys(r.accounts[r.drawGroup()], r.accounts[r.drawGroup()])
	if r.World.Random().IntN(3) == 0 {
		keys = append(keys, &reprisev1.ReadKey{Map: script.LatestMap, Key: r.mapKeys[r.drawGroup()]})
	}
	r.ReadAt(r.GetGroup(r.drawGroup())[r.World.Random().IntN(platform.GroupSize)], keys, func(_ *reprisev1.ReadResponse, err *reprisev1.Error) {
		r.require(err == nil, "a read fails with %v", err)
		r.snapshotCount++
	})
}

// The checker compares each read with the committed logs.
func TestReadsRaceWithCommits(t *testing.T) {
	const roundCount, readsPerRound = 12, 60
	for _, test := range []struct {
		transactionsPerRound int
		movesShards          bool
	}{{3, false}, {20, false}, {10, true}} {
		runSchedule(t, fmt.Sprintf("%+v", test), threeGroups, func(s *scenario) {
			r := &readRace{scenario: s, delays: map[readRaceLink]time.Duration{}}
			for group := range s.GetGroupCount() {
				r.accounts, r.mapKeys = append(r.accounts, s.createAccount(group, 1<<20)), append(r.mapKeys, s.newName("key", group))
			}
			s.World.SetMessageFilter(r.delayMessage)
			for round := range roundCount {
				const roundDuration = 200 * time.Millisecond
				r.changeConditions()
				if test.movesShards && round == 1 {
					s.beginMove(1, r.accounts[0], r.mapKeys[2])
				}
				for range test.transactionsPerRound {
					s.Schedule(r.drawDuration(roundDuration), r.startTransaction)
				}
				for range readsPerRound {
					s.Schedule(r.drawDuration(roundDuration), r.startRead)
				}
				for range 4 { // The followers then apply entries before their leader.
					s.Schedule(r.drawDuration(roundDuration), func() {
						if leader := s.FindLeader(r.drawGroup()); leader != nil {
							leader.StallStage(platform.StageState, r.drawDuration(15*time.Millisecond))
						}
					})
				}
				s.World.RunFor(roundDuration)
			}
			s.dropMessages()
			s.runUntil("all reads have ended", func() bool { return r.snapshotCount == roundCount*readsPerRound })
		})
	}
}
