package generator

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	minimumLoadRate = 10_000
	pauseAfterLoad  = trace.Second
	// raceWindow bounds the distance between two events that are meant to race.
	raceWindow = 40 * trace.Millisecond

	// The shipper of rank N starts with topShipperBalance/N, which covers its share of several billion contracts.
	// The sum of all balances stays below 2^53, so it is exact in any JSON parser.
	topShipperBalance = 400_000_000_000_000
	// A shipper with a low balance can pay for one or two contracts.
	lowBalance             = maxEscrow
	lowBalanceShipperCount = 2
	// lowEscrowPrice is the highest price that a low escrow covers.
	lowEscrowPrice = feed.MinPrice + 20
)

// NewSource returns the trace that options describe. They must be valid.
func NewSource(options Options) trace.Source {
	return new(Sequence).NewSource(options)
}

type generator struct {
	Options
	schedule
	checkpoint
	population      *population
	random          *rand.Rand
	proofDelay      trace.Time
	lowBalanceNames compact.StringList
	// voyages holds the latest voyage of each carrier rank.
	voyages map[int]voyage
	// playerCount is the stride at which this player takes the contracts and the hot reads of the schedule.
	playerCount int
	// hotAccounts are the accounts of each hot read, and nextHotRead is the index of this player's next one.
	hotAccounts []string
	nextHotRead int
}

func newGenerator(options Options, start checkpoint, consume func(*trace.Event) error) *generator {
	start.suspended = slices.Clone(start.suspended)
	population := newPopulation(&options)
	return &generator{
		Options: options, checkpoint: start, population: population, hotAccounts: population.listHotAccounts(),
		schedule:        schedule{consume: consume, buckets: map[trace.Time][]trace.Event{}},
		random:          rand.New(rand.NewPCG(options.Seed, start.serial)),
		proofDelay:      trace.NewTime(options.ProofDelay),
		lowBalanceNames: newNames(options.Prefix+"low-balance-shipper-", lowBalanceShipperCount),
		voyages:         map[int]voyage{},
		playerCount:     max(1, options.Shard.Count), nextHotRead: options.Shard.Index,
	}
}

type voyage struct {
	name string
	// closesAt follows the arrival, so some contracts find their voyage already arrived.
	closesAt trace.Time
}

func (g *generator) generateTrace() error {
	err := g.emitAccounts()
	if err != nil {
		return err
	}
	err = g.emitInheritedContracts()
	if err != nil {
		return err
	}
	g.addEvent(0, trace.Event{
		Operation: trace.OperationFeed,
		Feed:      &trace.FeedChange{Latency: new(trace.NewTime(g.FeedLatency)), ErrorPercent: new(0.0)},
	})
	steadyAt, err := g.generateLoadPhase()
	if err != nil {
		return err
	}
	for _, event := range g.Events {
		g.addEvent(steadyAt+event.At, event)
	}
	steadyCount := int(float64(g.Rate)*g.Duration.Seconds() + 0.5)
	for index := g.Shard.Index; index < steadyCount; index += g.playerCount {
		offset := getOffset(index, g.Rate)
		g.addHotReads(steadyAt, offset)
		if err := g.advanceTo(steadyAt + offset); err != nil {
			return err
		}
		g.addSteadyContract()
	}
	g.addHotReads(steadyAt, trace.NewTime(g.Duration))
	if g.SettlesSuspended {
		if err := g.settleSuspended(steadyAt + trace.NewTime(g.Duration)); err != nil {
			return err
		}
	}
	return g.emitRemaining()
}

func (g *generator) emitAccounts() error {
	account := trace.Event{Operation: trace.OperationAccount, IsInherited: g.traceCount > 0}
	for _, class := range []struct {
		names      compact.StringList
		getBalance func(rank int) int64
	}{
		{g.population.shipperNames, func(rank int) int64 { return topShipperBalance / int64(rank+1) }},
		{g.lowBalanceNames, func(int) int64 { return lowBalance }},
		{g.population.carrierNames, func(int) int64 { return 0 }},
	} {
		for rank := range class.names.Len() {
			account.Account, account.Balance = class.names.Get(rank), class.getBalance(rank)
			err := g.consume(&account)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *generator) emitInheritedContracts() error {
	var contract trace.Event
	for _, serial := range g.suspended {
		contract, _ = g.population.deriveContract(serial)
		contract.IsInherited = true
		err := g.consume(&contract)
		if err != nil {
			return err
		}
	}
	return nil
}

// settleSuspended adds a proof for each suspended contract, the first one at startAt.
func (g *generator) settleSuspended(startAt trace.Time) error {
	for index, serial := range g.suspended {
		if err := g.advanceTo(startAt + getOffset(index*g.playerCount, g.getLoadRate())); err != nil {
			return err
		}
		contract, carrier := g.population.deriveContract(serial)
		g.addProof(g.now, contract.Contract, carrier)
	}
	return nil
}

func getOffset(index, rate int) trace.Time {
	return trace.Time(index) * trace.Second / trace.Time(rate)
}

// generateLoadPhase returns the start of the steady phase.
func (g *generator) generateLoadPhase() (steadyAt trace.Time, err error) {
	count, rate := g.Suspended+g.WakeCount+g.ExpiryCount, g.getLoadRate()
	steadyAt = trace.NewTime(g.GetLoadDuration())
	burstOffset := g.BurstAt
	if burstOffset == 0 {
		burstOffset = g.Duration / 2
	}
	burstAt := steadyAt + trace.Time(burstOffset.Milliseconds())*trace.Millisecond
	wakeVoyage := fmt.Sprintf("%sv-wake-%d", g.Prefix, g.serial) // The arrival of an earlier trace is still retained.
	if g.playerCount > 1 {
		wakeVoyage = fmt.Sprintf("%sv-wake-%d", g.Prefix, g.traceCount) // All players have it, and its owner sends the arrival.
	}
	for index := g.Shard.Index; index < count; index += g.playerCount {
		if err := g.advanceTo(getOffset(index, rate)); err != nil {
			return 0, err
		}
		contract, _ := g.newContract()
		switch {
		case index < g.Suspended:
			g.suspended = append(g.suspended, g.serial)
		case index < g.Suspended+g.WakeCount:
			contract.Carrier, contract.Voyage = g.population.carrierNames.Get(0), wakeVoyage
		default:
			contract.Deadline = burstAt - g.now
		}
		g.addEvent(g.now, contract)
	}
	if g.WakeCount > 0 {
		g.addArrival(burstAt, wakeVoyage, 0)
	}
	return steadyAt, nil
}

func (g *generator) addSteadyContract() {
	contract, carrier := g.newContract()
	contractSerial, percents := g.serial, &g.Percents
	isFunded := !g.drawPercent(percents.InsufficientFunds)
	if !isFunded {
		contract.Shipper = g.lowBalanceNames.Get(g.random.IntN(lowBalanceShipperCount))
	}
	hasLowEscrow := g.drawPercent(percents.EscrowExceeded)
	if hasLowEscrow {
		contract.Escrow = contract.Base + contract.FuelLitres*lowEscrowPrice
	}
	startAt, delay := g.now, g.drawDelay()
	scenarioSample := 100 * g.random.Float64()
	selectsScenario := func(percent float64) bool {
		scenarioSample -= percent
		return scenarioSample < 0
	}
	// resumed is the contract that this step settles: the new one, or the suspended one that it replaces.
	resumed, resumedCarrier := contract, carrier
	switch {
	case selectsScenario(percents.EarlyProof):
		g.addProof(g.now, contract.Contract, carrier)
		startAt += g.drawTime(raceWindow)
	case selectsScenario(percents.Voyage):
		contract.Voyage = g.getOpenVoyage(carrier)
	case selectsScenario(percents.Cancel):
		// The cancel is added after the contract, which it may follow in the same millisecond.
		cancelAt := startAt + g.drawTime(g.proofDelay)
		defer g.addEvent(cancelAt, trace.Event{Operation: trace.OperationCancel, Contract: contract.Contract})
		g.maybeAddRacingProof(cancelAt, contract.Contract, carrier)
	case selectsScenario(percents.Expiry):
		contract.Deadline = max(delay-delay%trace.Millisecond, trace.Millisecond)
		g.maybeAddRacingProof(startAt+delay, contract.Contract, carrier)
	default:
		// A contract that may abort gets its own proof, so that every suspended contract can commit.
		if isFunded && !hasLowEscrow && len(g.suspended) > 0 {
			index := g.random.IntN(len(g.suspended))
			resumed, resumedCarrier = g.population.deriveContract(g.suspended[index])
			g.suspended[index] = contractSerial
		}
		g.addProof(startAt+delay, resumed.Contract, resumedCarrier)
	}
	g.addEvent(startAt, contract)

	if g.drawPercent(percents.WrongCarrier) {
		otherCarrier := (resumedCarrier + 1 + g.random.IntN(g.Carriers-1)) % g.Carriers
		g.addProof(startAt+g.drawTime(delay), resumed.Contract, otherCarrier)
	}
	if g.drawPercent(percents.Repeat) {
		repeated, _ := g.newContract()
		repeated.Contract = contract.Contract
		g.addEvent(startAt+g.drawTime(delay+raceWindow), repeated)
	}
	if g.drawPercent(percents.Read) {
		accounts := []string{resumed.Carrier, resumed.Shipper}
		if g.drawPercent(50) {
			accounts = append(accounts, g.population.carrierNames.Get(0), g.population.shipperNames.Get(0))
		}
		slices.Sort(accounts)
		g.addEvent(startAt+delay+g.drawTime(raceWindow), trace.Event{Operation: trace.OperationRead, Accounts: slices.Compact(accounts)})
	}
}

// addHotReads schedules the hot reads that precede endOffset in the steady phase.
func (g *generator) addHotReads(steadyAt, endOffset trace.Time) {
	for ; g.HotReadRate > 0 && getOffset(g.nextHotRead, g.HotReadRate) < endOffset; g.nextHotRead += g.playerCount {
		read := trace.Event{Operation: trace.OperationRead, Accounts: g.hotAccounts}
		g.addEvent(steadyAt+getOffset(g.nextHotRead, g.HotReadRate), read)
	}
}

func (g *generator) newContract() (contract trace.Event, carrier int) {
	g.serial++
	return g.population.deriveContract(g.serial)
}

func (g *generator) getOpenVoyage(carrier int) string {
	if g.voyages[carrier].closesAt <= g.now {
		delay := g.drawDelay()
		g.voyages[carrier] = voyage{g.newVoyageName(), g.now + delay + raceWindow}
		g.addArrival(g.now+delay, g.voyages[carrier].name, carrier)
	}
	return g.voyages[carrier].name
}

func (g *generator) maybeAddRacingProof(at trace.Time, contract string, carrier int) {
	if g.drawPercent(50) {
		g.addProof(at-raceWindow*3/4+g.drawTime(raceWindow), contract, carrier)
	}
}

func (g *generator) addProof(at trace.Time, contract string, carrier int) {
	g.addMessage(at, trace.Event{
		Operation: trace.OperationProof, MessageID: g.newID("p-"),
		Contract: contract, Carrier: g.population.carrierNames.Get(carrier),
		Document: drawDocument(g.random, g.DocumentBytes),
	})
}

func (g *generator) addArrival(at trace.Time, voyage string, carrier int) {
	g.addMessage(at, trace.Event{
		Operation: trace.OperationArrival, MessageID: g.newID("a-"),
		Voyage: voyage, Carrier: g.population.carrierNames.Get(carrier),
	})
}

// addMessage schedules a message and perhaps a duplicate, which has a new ID half of the time.
func (g *generator) addMessage(at trace.Time, message trace.Event) {
	g.addEvent(at, message)
	if g.drawPercent(g.Percents.Duplicate) {
		if g.drawPercent(50) {
			message.MessageID = g.newID("d-")
		}
		g.addEvent(at+g.drawTime(raceWindow), message)
	}
}

func (g *generator) drawPercent(percent float64) bool { return 100*g.random.Float64() < percent }

// drawTime returns a time from 0 to limit.
func (g *generator) drawTime(limit trace.Time) trace.Time {
	return trace.Time(g.random.Int64N(int64(limit) + 1))
}

// drawDelay returns a time from half of the proof delay to all of it.
func (g *generator) drawDelay() trace.Time { return g.proofDelay - g.drawTime(g.proofDelay/2) }

func (g *generator) newVoyageName() string {
	g.serial++
	return g.population.formatOwnedID("v-", g.serial)
}

func (g *generator) newID(kind string) string {
	g.serial++
	return g.population.formatID(kind, g.serial)
}
