package engine

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

var intentSeedCount = flag.Int("intent-seeds", 24, "number of seeds of TestRandomCounterStepsUnderIntents")

// counterSteps generates steps that are mostly eligible for intents, and checks the answers to their operations. The digest of an
// operation, which its choice repeats, has what that check needs.
type counterSteps struct {
	*rand.Rand
	cluster *cluster
	// counters has the sum of the reported commits of each address.
	counters map[string]int64
	// A ticket is a counter with one credit of 1. The first usedTicketCount have had their only reservation.
	ticketCount, usedTicketCount int
	hasLargeCredits              bool
}

const (
	accountCount = 4
	ticketDigest = math.MaxUint64
	// totalKey is that of a counter without debits.
	totalKey = "total"
)

func getCounterAddress(key ...any) []byte {
	return keyspace.NewAddress(keyspace.Counter, "name", fmt.Sprint(key...))
}

func (g *counterSteps) listKeys() []string {
	keys := []string{totalKey, fmt.Sprint("ticket", g.usedTicketCount), fmt.Sprint("ticket", g.ticketCount)}
	for account := range accountCount {
		keys = append(keys, fmt.Sprint("account", account))
	}
	return keys
}

// checkRecord returns the amount that was granted on each account, also if it has been released since.
func (g *counterSteps) checkRecord(t *home.Transaction) (grants [accountCount]int64) {
	var record programpb.Record
	tables.DecodeMessage(t.Record, &record)
	for _, choice := range record.Choices {
		switch isOK := choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK; {
		case choice.Kind == progress.OperationRead && choice.Number < int64(choice.Digest):
			g.cluster.Fatalf("transaction %q has read %d after commits of %d were reported", t.Id, choice.Number, choice.Digest)
		case choice.Kind != progress.OperationReserve:
		case choice.Digest == ticketDigest && !isOK:
			g.cluster.Fatalf("transaction %q was refused a credit whose commit had been reported", t.Id)
		case choice.Digest != ticketDigest && isOK:
			grants[choice.Digest%accountCount] += int64(choice.Digest / accountCount)
		}
	}
	return grants
}

func (g *counterSteps) drawOperation(id uint32) *programpb.Operation {
	switch kind := g.IntN(20); {
	case kind == 0:
		return &programpb.Operation{Id: id, Kind: progress.OperationLock, Address: keyspace.NewAddress(keyspace.Map, "name", totalKey)}
	case kind < 5:
		address := getCounterAddress(totalKey)
		return &programpb.Operation{Id: id, Kind: progress.OperationRead, Address: address, Digest: uint64(g.counters[string(address)])}
	case kind < 8:
		return &programpb.Operation{Id: id, Kind: progress.OperationSelect, Timeout: 1 + g.Int64N(500_000)}
	}
	for ticket := g.usedTicketCount; ticket < g.ticketCount; ticket++ {
		if address := getCounterAddress("ticket", ticket); g.counters[string(address)] == 1 {
			g.usedTicketCount = ticket + 1
			return &programpb.Operation{Id: id, Kind: progress.OperationReserve, Address: address, Amount: 1, Digest: ticketDigest}
		}
	}
	account, amount := g.IntN(accountCount), g.IntN(60)
	if account == 0 && g.hasLargeCredits && g.IntN(2) == 0 {
		amount = intents.CounterLimit / 2
	}
	return &programpb.Operation{
		Id: id, Kind: progress.OperationReserve, Address: getCounterAddress("account", account), Amount: int64(amount), Digest: uint64(amount)*accountCount + uint64(account),
	}
}

func (g *counterSteps) drawEffects(grants [accountCount]int64) (effects []*programpb.Effect) {
	addEffect := func(address []byte, delta int64) {
		effects = append(effects, &programpb.Effect{Kind: progress.EffectAdd, Address: address, Delta: delta})
	}
	for account, amount := range grants {
		switch address, kind := getCounterAddress("account", account), g.IntN(20); {
		case amount > 0 && kind < 15:
			addEffect(address, -amount-int64(g.IntN(20)/19))
		case account == 0 && kind == 19 && g.hasLargeCredits:
			addEffect(address, math.MaxInt64-g.counters[string(address)]-g.Int64N(2)*g.Int64N(30))
		case kind >= 15:
			addEffect(address, g.Int64N(30))
		}
	}
	if g.IntN(2) == 0 {
		addEffect(getCounterAddress(totalKey), 1)
	}
	if g.IntN(3) == 0 {
		addEffect(getCounterAddress("ticket", g.ticketCount), 1)
		g.ticketCount++
	}
	if g.IntN(20) == 0 {
		effects = append(effects, &programpb.Effect{Kind: progress.EffectMessage, Address: keyspace.NewAddress(keyspace.Channel, "name", totalKey), Duration: 1})
	}
	return effects
}

func (g *counterSteps) drawStep(t *home.Transaction) []byte {
	step, grants := &programpb.Step{}, g.checkRecord(t)
	if t.OperationCount > 0 && g.IntN(10) == 0 {
		step.CancelledOperations = []uint32{g.Uint32N(t.OperationCount)}
	}
	if g.IntN(2) == 0 {
		step.Completion = wire.Encode(&programpb.Completion{Result: []byte("r"), Effects: g.drawEffects(grants)})
		return wire.Encode(step)
	}
	for index := range 1 + g.Uint32N(2) {
		step.Operations = append(step.Operations, g.drawOperation(t.OperationCount+index))
	}
	return wire.Encode(step)
}

// addRandomCommands fills the next entries with starts, terminations, changes of leader and skewed clocks.
func (g *counterSteps) addRandomCommands(round int, roundDuration int64) {
	c := g.cluster
	for index := range g.IntN(6) {
		id := fmt.Sprint("id-", round, "-", index)
		entry := c.next[c.getShardMap().GetHome(id)]
		entry.Starts = append(entry.Starts, &enginepb.Start{
			Id: id, Deployment: 1, Duration: (1 + g.Int64N(100)) * roundDuration, Step: &enginepb.Step{Progress: g.drawStep(&home.Transaction{})},
		})
	}
	if id := fmt.Sprint("id-", round-g.IntN(5), "-0"); g.IntN(5) == 0 {
		entry := c.next[c.getShardMap().GetHome(id)]
		entry.Terminations = append(entry.Terminations, id)
	}
	for group, entry := range c.next {
		entry.ElapsedTime, entry.ResetsIntents = roundDuration, entry.ResetsIntents || g.IntN(60) == 0
		if g.IntN(10) == 0 {
			entry.MinimumClock = c.time + g.Int64N(10*roundDuration)
		}
		if g.IntN(2) == 0 {
			c.isCutOff[group] = g.IntN(6) == 0
		}
	}
}

func TestRandomCounterStepsUnderIntents(t *testing.T) {
	const roundCount, roundDuration = 150, 25_000
	for seed := range uint64(*intentSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := &counterSteps{Rand: rand.New(rand.NewPCG(seed, 9)), counters: map[string]int64{}, hasLargeCredits: seed%5 < 2}
			c := newCluster(t, 2+g.IntN(3))
			g.cluster, c.checksInvariants, c.executeStep = c, true, g.drawStep
			c.observeResult = func(result *Result) { addCommittedChanges(g.counters, &result.Block) }
			l := c.enableIntents(seed)
			for _, state := range c.states {
				state.SetAddressHashBits([]int{2, 64}[seed/6%2])
				if seed%3 == 2 {
					state.shared.WorkLimit, state.shared.Loads.Limit = 1, 1
					c.randomizeAllowances(seed)
				}
			}
			hasMoves, isConverted := seed%2 == 0, false
			for round := range roundCount {
				c.time += roundDuration
				g.addRandomCommands(round, roundDuration)
				if hasMoves && g.IntN(8) == 0 {
					c.requestRandomMoves(g.Rand, g.listKeys())
				}
				c.runRound()
				if seed%4 == 1 && g.IntN(40) == 0 {
					c.convertStates(func(*exportpb.Batch) {})
					l.restartLeaders()
					isConverted = true
				}
			}
			clear(c.isCutOff)
			c.finishMoves()
			c.runUntilIdle()
			c.requireMatchingHolds()
			if !isConverted {
				c.requireCacheIndependence(t, g.Rand)
			}
			c.requireNoLeak()
			c.requireCounters(g.counters)
			t.Logf("%d outcomes, %d direct commits, %d fallbacks, %d refusals", len(c.outcomes), l.directCommitCount, l.fallbackCount, l.refusalCount)
			if l.directCommitCount == 0 || l.fallbackCount == 0 {
				t.Errorf("there are %d direct commits and %d fallbacks, expected some of each", l.directCommitCount, l.fallbackCount)
			}
		})
	}
}

// startCredits queues count transactions of home that add amount to each of addresses.
func (c *cluster) startCredits(home, count int, amount int64, addresses ...[]byte) {
	completion := &programpb.Completion{Result: []byte("r")}
	for _, address := range addresses {
		completion.Effects = append(completion.Effects, &programpb.Effect{Kind: progress.EffectAdd, Address: address, Delta: amount})
	}
	step := &enginepb.Step{Progress: wire.Encode(&programpb.Step{Completion: wire.Encode(completion)})}
	for index := range count {
		id := c.findKey(fmt.Sprint("credit-", len(c.logs[home]), "-", index), home)
		c.next[home].Starts = append(c.next[home].Starts, &enginepb.Start{Id: id, Deployment: 1, Step: step})
	}
}

// runUnderIntents grants group 0 an intent on each of addresses in group 1, and then certifies its queued starts in one entry.
func (c *cluster) runUnderIntents(addresses ...[]byte) (result *Result) {
	c.withholdDecisions, c.next[0].ResetsIntents = true, !c.states[0].shared.Root.UsesIntents
	id := c.states[0].GetStream(1).IntentFloor
	c.next[1].IntentRequests = []*enginepb.IntentRequest{{Group: 0, Id: id, Addresses: addresses}}
	c.runUntilIdle()
	for _, number := range c.states[0].intentTracker.ListAwaiting() {
		c.next[0].Decisions = append(c.next[0].Decisions, &enginepb.Decision{
			Transaction: number, Attesters: 0b111, IntentGroups: []uint32{1}, IntentIds: []uint64{id}, IntentSequences: []uint64{c.states[1].shared.Root.Sequence},
		})
	}
	c.observeResult = func(applied *Result) {
		if applied.DirectCommitCount > 0 {
			result = &Result{TransactionReport: applied.TransactionReport}
		}
		if applied.UncoveredEffectCount > 0 {
			c.Fatalf("%d effects had no intent", applied.UncoveredEffectCount)
		}
	}
	c.runUntilIdle()
	return result
}

// The owner has room for the credits of a stream only up to its quota, so the home ends its intents there.
func TestCreditQuotaOfAStreamResetsItsIntents(t *testing.T) {
	const maxCredit, quotaCount, excessCount = 1 << 36, 1 << 10, 5
	c := newCluster(t, 2)
	address := getCounterAddress(c.findKey("carrier", 1))
	for round := range int64(2) {
		c.startCredits(0, quotaCount+excessCount, maxCredit, address)
		if result := c.runUnderIntents(address); result.DirectCommitCount != quotaCount || result.IntentFallbackCount != excessCount {
			t.Fatalf("there are %d direct commits and %d fallbacks, expected %d and %d", result.DirectCommitCount, result.IntentFallbackCount, quotaCount, excessCount)
		}
		if count := c.states[1].GetIntentCount(); count != 0 {
			t.Fatalf("the owner has %d intents, expected none", count)
		}
		c.requireCounters(map[string]int64{string(address): (round + 1) * (quotaCount + excessCount) * maxCredit})
	}
}

// The commits of one entry fill several chunks. After a request to the owner, each has a message of its own.
func TestChunksOfOneEntryPrecedeItsLaterTimestamps(t *testing.T) {
	const transactionCount, effectCount, counterCount, maxChunkBytes = 400, 30, 3000, 300 << 10
	for _, hasRequests := range []bool{false, true} {
		c, expected := newCluster(t, 2), map[string]int64{}
		var addresses [][]byte
		for index := range counterCount {
			addresses = append(addresses, getCounterAddress(c.findKey(fmt.Sprint("carrier-with-a-long-name-", index), 1)))
		}
		lastSteps := map[string][]byte{}
		for index := range transactionCount {
			credited := addresses[index*effectCount%counterCount:][:effectCount]
			c.startCredits(0, 1, 1, credited...)
			start := c.next[0].Starts[index]
			start.Id = c.findKey(index, 0)
			if hasRequests {
				read := &programpb.Operation{Kind: progress.OperationRead, Address: credited[0]}
				lastSteps[start.Id], start.Step.Progress = start.Step.Progress, wire.Encode(&programpb.Step{Operations: []*programpb.Operation{read}})
			}
			for _, address := range credited {
				expected[string(address)]++
			}
		}
		c.executeStep = func(t *home.Transaction) []byte { return lastSteps[t.Id] }
		checker := &intentLeaders{cluster: c, leaders: make([]intentLeader, 2), lastChunks: map[[2]int][2]int64{}}
		c.applyEntry = func(state *State, encoded []byte) *Result {
			result := applyEncoded(state, encoded)
			checker.checkResult(state.GetGroup(), result)
			for sequence := range state.GetStream(1).LastSent + 1 {
				if byteCount := len(state.GetChunk(1, sequence)); byteCount > maxChunkBytes {
					t.Fatalf("a chunk has %d bytes, expected at most %d", byteCount, maxChunkBytes)
				}
			}
			return result
		}
		c.runUnderIntents(addresses...)
		if checker.directCommitCount != transactionCount {
			t.Fatalf("there are %d direct commits, expected %d", checker.directCommitCount, transactionCount)
		}
		c.requireCounters(expected)
	}
}

func TestOwnerRefusesIntentsBeyondItsRowLimit(t *testing.T) {
	const maxRowCount = 1 << 16
	c := newCluster(t, 2)
	address := getCounterAddress(c.findKey("carrier", 1))
	for id := range uint64(maxRowCount + 1) {
		c.next[1].IntentRequests = append(c.next[1].IntentRequests, &enginepb.IntentRequest{Group: 0, Id: id, Addresses: [][]byte{address}})
	}
	answers := applyEncoded(c.states[1], wire.Encode(c.next[1])).IntentAnswers
	if index := slices.IndexFunc(answers, func(answer *enginepb.IntentAnswer) bool { return len(answer.RefusedIndexes) > 0 }); index != maxRowCount {
		t.Fatalf("the first refused request has the index %d, expected %d", index, maxRowCount)
	}
}

func TestSealAwaitsTheEndOfAllIntents(t *testing.T) {
	c := newCluster(t, 2)
	address := getCounterAddress(c.findKey("carrier", 1))
	c.runUnderIntents(address)
	for _, group := range []int{1, 0} {
		if c.states[1].DescribeUnsettledWork() == "" {
			t.Fatalf("the owner is settled before group %d drains, expected its intent to prevent that", group)
		}
		c.next[group].PhaseChange = &enginepb.PhaseChange{Phase: core.PhaseDraining, Attempt: 1, Timeout: second}
		c.runUntilIdle()
	}
	if work := c.states[1].DescribeUnsettledWork(); work != "" {
		t.Fatalf("the owner has %s after the drain, expected nothing", work)
	}
}

// No leader is left to raise the floors of a removed group, and a late request must not outlast it.
func TestRemovedGroupLeavesNoIntent(t *testing.T) {
	c := newCluster(t, 3)
	c.checksInvariants, c.next[2].ResetsIntents = true, true
	request := &enginepb.IntentRequest{Group: 2, Addresses: [][]byte{getCounterAddress(c.findKey("carrier", 1))}}
	targets := map[int]int{}
	for shard := 2; shard < keyspace.ShardCount; shard += 3 {
		targets[shard] = 0
	}
	c.requestMoves(targets)
	c.next[0].PlacementChange.Target.RemovedGroups = []uint32{2}
	maxCount := 0
	for range 2 {
		for c.runRound(); c.hasUnfinishedMove(); c.runRound() {
			c.time++
			c.next[1].IntentRequests, maxCount = []*enginepb.IntentRequest{request}, max(maxCount, c.states[1].GetIntentCount())
		}
		request.Id = c.states[2].GetStream(1).IntentFloor
		c.next[1].IntentRequests = []*enginepb.IntentRequest{request}
	}
	if count := c.states[1].GetIntentCount(); count != 0 || maxCount != 1 || !c.states[1].GetShardMap().IsRemoved(2) {
		t.Fatalf("the owner has %d intents of the removed group and has had %d, expected 0 and 1", count, maxCount)
	}
}

func TestArchivePointOfACommitDependsOnItsIntent(t *testing.T) {
	c := newCluster(t, 2)
	address := getCounterAddress(c.findKey("carrier", 1))
	earlier := c.states[1].NewArchivePoint(0, nil)
	c.startCredits(0, 1, 1, address)
	c.runUnderIntents(address)
	required, later := c.states[0].NewArchivePoint(0, nil).Streams[1].IntentSequence, c.states[1].NewArchivePoint(0, nil)
	if required <= earlier.Sequence || required > later.Sequence {
		t.Fatalf("the home requires the sequence %d, expected one above %d and up to %d", required, earlier.Sequence, later.Sequence)
	}
}

// The home fails after it has raised its floor, and never answers the barrier.
func TestEndOfAnIntentResumesARead(t *testing.T) {
	c := newCluster(t, 2)
	address, id := getCounterAddress(c.findKey("carrier", 1)), c.findKey("reader", 1)
	c.runUnderIntents(address)
	c.isCutOff[0], c.next[0].IntentFloors = true, []*enginepb.IntentFloor{{Group: 1, Floor: 1}}
	c.startWithOperations(id, &programpb.Operation{Kind: progress.OperationRead, Address: address})
	c.runUntilIdle()
	number, _ := c.states[1].FindTransactionNumber(id)
	if homes := c.states[1].CopyParticipation(TransactionReference{Home: 1, Number: number}).Holds[0].IntentHomes; !slices.Equal(homes, []uint32{0}) {
		t.Fatalf("the read awaits the homes %v, expected [0]", homes)
	}
	for expected := range 2 {
		if isAnswered := len(c.states[1].FindTransaction(number).Record) > 0; isAnswered != (expected == 1) {
			t.Fatalf("the read has isAnswered=%t after %d floors", isAnswered, expected)
		}
		c.next[1].Chunks = []*enginepb.Chunk{{Group: 0, Sequence: 1, Content: slices.Clone(c.states[0].GetChunk(1, 1))}}
		c.applyNext(1)
		c.next[1].Reset()
	}
}
