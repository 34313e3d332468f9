package generator

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// zipfExponent gives the first of 1,000 accounts 20% of the draws.
	zipfExponent    = 1.14
	minimumLoadRate = 10_000
	pauseAfterLoad  = trace.Second
	longDeadline    = 48 * 3600 * trace.Second
	// raceWindow bounds the distance between two events that are meant to race.
	raceWindow = 40 * trace.Millisecond

	// maxEscrow is above every escrow that newContract draws.
	maxEscrow = 250_000
	// A shipper with a low balance can pay for one or two contracts.
	lowBalance             = maxEscrow
	lowBalanceShipperCount = 2
	// lowEscrowPrice is the highest price that a low escrow covers.
	lowEscrowPrice = feed.MinPrice + 20
)

var lanes = []string{"CNSHA-NLRTM", "SGSIN-DEHAM", "USLAX-JPYOK", "BRSSZ-BEANR", "INNSA-GBFXT", "KRPUS-USSEA"}

// NewSource returns the trace that options describe. They must be valid.
func NewSource(options Options) trace.Source {
	return func(consume func(*trace.Event) error) error {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		g := &generator{
			Options: options, random: random,
			schedule:     schedule{consume: consume, buckets: map[trace.Time][]trace.Event{}},
			shipperRanks: rand.NewZipf(random, zipfExponent, 1, uint64(options.Shippers-1)),
			carrierRanks: rand.NewZipf(random, zipfExponent, 1, uint64(options.Carriers-1)),
			voyages:      map[int]voyage{},
			proofDelay:   trace.NewTime(options.ProofDelay),
		}
		return g.generateTrace()
	}
}

type generator struct {
	Options
	schedule
	random                     *rand.Rand
	shipperRanks, carrierRanks *rand.Zipf
	proofDelay                 trace.Time

	shipperNames, carrierNames, lowBalanceNames []string
	// serial numbers contracts, proofs and voyages.
	serial int
	// suspended is a queue of the contracts that can be replaced, oldest first.
	suspended []suspendedContract
	// voyages holds the latest voyage of each carrier rank.
	voyages map[int]voyage
}

type suspendedContract struct{ serial, carrier int }

type voyage struct {
	name string
	// closesAt follows the arrival, so some contracts find their voyage already arrived.
	closesAt trace.Time
}

func (g *generator) generateTrace() error {
	g.shipperNames = g.newNames("shipper-", g.Shippers)
	g.carrierNames = g.newNames("carrier-", g.Carriers)
	g.lowBalanceNames = g.newNames("low-balance-shipper-", lowBalanceShipperCount)
	steadyCount := int(float64(g.Rate)*g.Duration.Seconds() + 0.5)
	// One shipper could pay for every contract, unless the sum of all balances would then overflow.
	shipperBalance := min(maxEscrow*int64(1+steadyCount+g.Suspended+g.WakeCount+g.ExpiryCount), 1<<62/int64(g.Shippers))
	for _, class := range []struct {
		names   []string
		balance int64
	}{{g.shipperNames, shipperBalance}, {g.lowBalanceNames, lowBalance}, {g.carrierNames, 0}} {
		for _, name := range class.names {
			if err := g.consume(&trace.Event{Operation: trace.OperationAccount, Account: name, Balance: class.balance}); err != nil {
				return err
			}
		}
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
	for index := range steadyCount {
		if err := g.advanceTo(steadyAt + getOffset(index, g.Rate)); err != nil {
			return err
		}
		g.addSteadyContract()
	}
	if g.SettleSuspendedAt > 0 {
		if err := g.settleSuspended(steadyAt + trace.NewTime(g.SettleSuspendedAt)); err != nil {
			return err
		}
	}
	return g.emitRemaining()
}

// settleSuspended adds a proof for each suspended contract, the first one at startAt.
func (g *generator) settleSuspended(startAt trace.Time) error {
	for index, contract := range g.suspended {
		if err := g.advanceTo(startAt + getOffset(index, g.getLoadRate())); err != nil {
			return err
		}
		g.addProof(g.now, g.formatName("c-", contract.serial), contract.carrier)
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
	wakeVoyage := g.Prefix + "v-wake"
	for index := range count {
		if err := g.advanceTo(getOffset(index, rate)); err != nil {
			return 0, err
		}
		contract, carrier := g.newContract()
		switch {
		case index < g.Suspended:
			if g.Percents.Replace > 0 || g.SettleSuspendedAt > 0 {
				g.suspended = append(g.suspended, suspendedContract{g.serial, carrier})
			}
			if g.drawPercent(g.Percents.Voyage) {
				contract.Voyage = g.Prefix + "v-at-sea"
			}
		case index < g.Suspended+g.WakeCount:
			contract.Carrier, contract.Voyage = g.carrierNames[0], wakeVoyage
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
		contract.Shipper = g.lowBalanceNames[g.random.IntN(lowBalanceShipperCount)]
	}
	if g.drawPercent(percents.EscrowExceeded) {
		contract.Escrow = contract.Base + contract.FuelLitres*lowEscrowPrice
	}
	startAt, delay := g.now, g.drawDelay()
	scenarioSample := 100 * g.random.Float64()
	selectsScenario := func(percent float64) bool {
		scenarioSample -= percent
		return scenarioSample < 0
	}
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
	case selectsScenario(percents.Replace) && isFunded && len(g.suspended) > 0:
		oldest := g.suspended[0]
		g.suspended = append(g.suspended[1:], suspendedContract{contractSerial, carrier})
		g.addProof(startAt+delay, g.formatName("c-", oldest.serial), oldest.carrier)
	default:
		g.addProof(startAt+delay, contract.Contract, carrier)
	}
	g.addEvent(startAt, contract)

	if g.drawPercent(percents.WrongCarrier) {
		otherCarrier := (carrier + 1 + g.random.IntN(g.Carriers-1)) % g.Carriers
		g.addProof(startAt+g.drawTime(delay), contract.Contract, otherCarrier)
	}
	if g.drawPercent(percents.Repeat) {
		repeated, _ := g.newContract()
		repeated.Contract = contract.Contract
		g.addEvent(startAt+g.drawTime(delay+raceWindow), repeated)
	}
	if g.drawPercent(percents.Read) {
		accounts := []string{contract.Carrier, contract.Shipper}
		if g.drawPercent(50) {
			accounts = append(accounts, g.carrierNames[0], g.shipperNames[0])
		}
		slices.Sort(accounts)
		g.addEvent(startAt+delay+g.drawTime(raceWindow), trace.Event{Operation: trace.OperationRead, Accounts: slices.Compact(accounts)})
	}
}

// newContract returns a contract whose escrow covers every price, and the rank of its carrier.
func (g *generator) newContract() (contract trace.Event, carrier int) {
	carrier = int(g.carrierRanks.Uint64())
	contract = trace.Event{
		Operation: trace.OperationContract, Contract: g.newID("c-"),
		Shipper: g.shipperNames[g.shipperRanks.Uint64()], Carrier: g.carrierNames[carrier],
		Lane: lanes[g.random.IntN(len(lanes))],
		Base: 20_000 + g.random.Int64N(100_000), FuelLitres: 50 + g.random.Int64N(450), Deadline: longDeadline,
	}
	contract.Escrow = contract.Base + contract.FuelLitres*feed.MaxPrice + g.random.Int64N(10_000)
	return contract, carrier
}

func (g *generator) getOpenVoyage(carrier int) string {
	if g.voyages[carrier].closesAt <= g.now {
		delay := g.drawDelay()
		g.voyages[carrier] = voyage{g.newID("v-"), g.now + delay + raceWindow}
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
	g.addMessage(at, trace.Event{Operation: trace.OperationProof, MessageID: g.newID("p-"), Contract: contract, Carrier: g.carrierNames[carrier]})
}

func (g *generator) addArrival(at trace.Time, voyage string, carrier int) {
	g.addMessage(at, trace.Event{Operation: trace.OperationArrival, MessageID: g.newID("a-"), Voyage: voyage, Carrier: g.carrierNames[carrier]})
}

// addMessage schedules a message and perhaps a duplicate, which has a new ID half of the time.
func (g *generator) addMessage(at trace.Time, message trace.Event) {
	g.addEvent(at, message)
	if g.drawPercent(g.Percents.Duplicate) {
		if g.drawPercent(50) {
			message.MessageID += "-again"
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

func (g *generator) newID(kind string) string {
	g.serial++
	return g.formatName(kind, g.serial)
}

func (g *generator) formatName(kind string, number int) string {
	var digits [20]byte
	return g.Prefix + kind + string(strconv.AppendInt(digits[:0], int64(number), 10))
}

func (g *generator) newNames(kind string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = g.formatName(kind, index+1)
	}
	return names
}
