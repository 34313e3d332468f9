package engine

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var benchmarkSuspendedCount = flag.Int("suspended", 3_000_000, "the number of suspended contracts in BenchmarkApply")

var benchmarkPrepares = flag.Bool("prepares", false, "BenchmarkApply uses no intents")

// The parameters of the standard profile; see docs/performance.md.
const (
	shipperCount, carrierCount = 900_000, 100_000
	zipfExponent               = 1.205
	contractsPerVoyage         = 20
	contractsPerRound          = 250
)

// tableData is a data store with an incremental hash, whose values are all in memory.
type tableData struct{ memory.Table }

func (d *tableData) Get(address []byte) []byte {
	value, _ := d.Table.Get(address)
	return value
}

func (d *tableData) ViewHashed(address memory.HashedKey) []byte { return d.Get(address.Bytes) }

func (d *tableData) Replace(address memory.HashedKey, _, value []byte) { d.Put(address.Bytes, value) }

func (d *tableData) Err() error { return nil }

func (d *tableData) ListAddresses(*keyspace.ShardSet) [][]byte { panic("the benchmark moves no shard") }

func (d *tableData) Prefetch(addresses []memory.HashedKey) {
	for _, address := range addresses {
		d.AddPrefetch(address.Bytes)
	}
	d.Table.Prefetch()
}

type benchmarkContract struct{ seed, carrier uint64 }

func (c benchmarkContract) getID() string {
	return fmt.Sprintf("%016x-%016x-id", c.seed, c.seed*0x9e3779b97f4a7c15)
}

func (c benchmarkContract) getCarrier() string { return fmt.Sprint("carrier-", c.carrier) }

// standardWorkload adds the commands of the standard profile to the entries of a cluster.
type standardWorkload struct {
	cluster            *cluster
	random             *rand.Rand
	shippers, carriers *rand.Zipf
	suspended          []benchmarkContract
	// voyage names the present voyage by its first contract.
	voyage      benchmarkContract
	voyageCount int
}

func newStandardWorkload(tb testing.TB, groupCount, suspendedCount int) *standardWorkload {
	c, random := newCluster(tb, groupCount), rand.New(rand.NewPCG(1, 2))
	for _, state := range c.states {
		state.AttachData(&tableData{})
	}
	c.declareReadOnlyFeed()
	if !*benchmarkPrepares {
		grantIntentsAtOnce(c)
	}
	fundedCount := min(shipperCount, suspendedCount*3/10)
	w := &standardWorkload{
		cluster: c, random: random,
		shippers: rand.NewZipf(random, zipfExponent, 1, uint64(fundedCount-1)),
		carriers: rand.NewZipf(random, zipfExponent, 1, carrierCount-1),
	}
	w.runRounds(fundedCount, func(index int) {
		deposit := settlement.Deposit{Account: fmt.Sprint("shipper-", index), Amount: 1 << 50}
		c.startTransaction(deposit.Account, settlement.DepositProgram, deposit, 0)
	})
	w.runRounds(suspendedCount, func(int) {
		w.suspended = append(w.suspended, w.startContract(w.drawContract(), "", 2*time.Hour))
	})
	c.runUntilIdle()
	return w
}

// grantIntentsAtOnce lets each decision of c name intents that reach their owners before its commit. A home reuses an intent for
// up to entriesPerID entries, and then raises its floors.
func grantIntentsAtOnce(c *cluster) {
	const entriesPerID = 12
	entryCounts, requested := make([]uint64, len(c.states)), make([]map[string]bool, len(c.states))
	for group, entry := range c.next {
		entry.ResetsIntents, requested[group] = true, map[string]bool{}
	}
	c.manageIntents = func(home int, _ *enginepb.Entry, result *Result) {
		id, requests := entryCounts[home]/entriesPerID, map[int]*enginepb.IntentRequest{}
		for _, t := range result.Replays {
			decision := &enginepb.Decision{Transaction: t.Number, Attesters: 0b111, IntentClock: c.time}
			for _, address := range c.states[home].AppendIntentAddresses(nil, t) {
				owner := c.getShardMap().GetOwner(address)
				if !slices.Contains(decision.IntentGroups, uint32(owner)) {
					decision.IntentGroups = append(decision.IntentGroups, uint32(owner))
					decision.IntentIds, decision.IntentSequences = append(decision.IntentIds, id), append(decision.IntentSequences, id)
				}
				if requested[home][string(address)] {
					continue
				}
				if requests[owner] == nil {
					requests[owner] = &enginepb.IntentRequest{Group: uint32(home), Id: id}
					c.next[owner].IntentRequests = append(c.next[owner].IntentRequests, requests[owner])
				}
				requested[home][string(address)], requests[owner].Addresses = true, append(requests[owner].Addresses, bytes.Clone(address))
			}
			if t.Ending.GetAwaitsIntents() {
				c.next[home].Decisions = append(c.next[home].Decisions, decision)
			}
		}
		entryCounts[home]++
		if entryCounts[home]%entriesPerID == 0 && len(requested[home]) > 0 {
			clear(requested[home])
			for owner := range c.states {
				c.next[home].IntentFloors = append(c.next[home].IntentFloors, &enginepb.IntentFloor{Group: uint32(owner), Floor: id + 1})
			}
		}
	}
}

func (w *standardWorkload) runRounds(eventCount int, addEvent func(index int)) {
	for index := range eventCount {
		addEvent(index)
		if index%contractsPerRound != 0 {
			continue
		}
		w.cluster.time += 4000
		w.cluster.runRound()
		clear(w.cluster.outcomes)
		clear(w.cluster.logs)
		for _, state := range w.cluster.states {
			state.shared.Data.(*tableData).ReclaimRecords()
		}
	}
}

func (w *standardWorkload) drawContract() benchmarkContract {
	return benchmarkContract{w.random.Uint64(), w.carriers.Uint64()}
}

func (w *standardWorkload) startContract(c benchmarkContract, voyage string, deadline time.Duration) benchmarkContract {
	w.cluster.startTransaction(c.getID(), settlement.SettleProgram, settlement.Contract{
		Shipper: fmt.Sprint("shipper-", w.shippers.Uint64()), Carrier: c.getCarrier(), Lane: "CNSHA-NLRTM",
		Base: 90_000, FuelLitres: 300, Escrow: 160_000, Voyage: voyage,
	}, deadline.Microseconds())
	// Without the leader's digest, Apply would compute it.
	starts := w.cluster.next[keyspace.GetHome(c.getID(), len(w.cluster.next))].Starts
	start := starts[len(starts)-1]
	start.StartDigest = deduplication.HashStart(start.Program, start.Input)
	return c
}

func (w *standardWorkload) addContract(int) {
	c, contract := w.cluster, w.drawContract()
	switch percent := 100 * w.random.Float64(); {
	case percent < 2:
		c.sendProof(contract.getID(), contract.getCarrier())
		w.startContract(contract, "", 2*time.Hour)
	case percent < 7:
		w.addVoyageContract(contract)
	case percent < 7.5:
		entry := c.next[keyspace.GetHome(contract.getID(), len(c.next))]
		entry.Cancellations = append(entry.Cancellations, w.startContract(contract, "", 2*time.Hour).getID())
	case percent < 8:
		w.startContract(contract, "", 100*time.Millisecond)
	default:
		resumed := &w.suspended[w.random.IntN(len(w.suspended))]
		c.sendProof(resumed.getID(), resumed.getCarrier())
		*resumed = w.startContract(contract, "", 2*time.Hour)
	}
	if w.random.IntN(100) == 0 {
		c.sendProof(contract.getID(), "other")
	}
}

func (w *standardWorkload) addVoyageContract(contract benchmarkContract) {
	if w.voyageCount%contractsPerVoyage == 0 {
		w.voyage = contract
	}
	w.voyageCount++
	contract.carrier = w.voyage.carrier
	w.startContract(contract, w.voyage.getID(), 2*time.Hour)
	if w.voyageCount%contractsPerVoyage == 0 {
		w.sendArrival(w.voyage)
	}
}

func (w *standardWorkload) sendArrival(voyage benchmarkContract) {
	address := keyspace.NewAddress(keyspace.Topic, settlement.ArrivalsTopic, voyage.getCarrier(), voyage.getID())
	w.cluster.sendMessage(address, voyage.getCarrier(), 0)
}

// applyMeter measures the decoding, Apply and the attested hash of each entry.
type applyMeter struct {
	entry                     enginepb.Entry
	hasFullAudits             bool
	duration, longestDuration time.Duration
	allocatedBytes            uint64
	// evictionBuffer is written before each entry. In a cluster, other threads use the processor's cache meanwhile.
	evictionBuffer []byte
}

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func (m *applyMeter) measureEntry(state *State, encoded []byte) *Result {
	for i := 0; i < len(m.evictionBuffer); i += 64 {
		m.evictionBuffer[i]++
	}
	startBytes, startTime := getAllocatedBytes(), time.Now()
	result := m.applyEntry(state, encoded)
	duration := time.Since(startTime)
	m.duration, m.longestDuration = m.duration+duration, max(m.longestDuration, duration)
	m.allocatedBytes += getAllocatedBytes() - startBytes
	return result
}

func (m *applyMeter) applyEntry(state *State, encoded []byte) *Result {
	if err := DecodeEntry(&m.entry, encoded); err != nil {
		panic(err)
	}
	m.entry.FullAudit = m.hasFullAudits
	result := state.Apply(&m.entry)
	state.GetAttestedHash()
	return result
}

// BenchmarkApply reports what one replica of every group together spend per contract of the standard profile. To
// profile it, focus on applyEntry.
func BenchmarkApply(b *testing.B) {
	for _, groupCount := range []int{1, 3} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			w := newStandardWorkload(b, groupCount, *benchmarkSuspendedCount)
			for _, hasFullAudits := range []bool{false, true} {
				b.Run(fmt.Sprint("audits=", hasFullAudits), func(b *testing.B) {
					meter := &applyMeter{hasFullAudits: hasFullAudits, evictionBuffer: make([]byte, 4<<20)}
					w.cluster.applyEntry = meter.measureEntry
					w.runRounds(b.N, w.addContract)
					b.ReportMetric(float64(meter.duration)/float64(b.N), "ns/op")
					b.ReportMetric(float64(meter.allocatedBytes)/float64(b.N), "allocated-B/op")
					b.ReportMetric(meter.longestDuration.Seconds()*1000, "longest-entry-ms")
				})
			}
		})
	}
}

// BenchmarkSnapshot reports the pause for a snapshot, and the times to write and to load it.
func BenchmarkSnapshot(b *testing.B) {
	state := newStandardWorkload(b, 1, *benchmarkSuspendedCount).cluster.states[0]
	measurePhase := func(unit string, runPhase func()) {
		startTime := time.Now()
		runPhase()
		b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
	}
	for b.Loop() {
		var snapshot *Snapshot
		var dump bytes.Buffer
		loaded := New(0, 1)
		loaded.AttachData(state.shared.Data)
		dump.Grow(state.GetUsage().RecordBytes)
		runtime.GC() // The buffer would otherwise start a collection during the first phase.
		measurePhase("freeze-ms", func() { snapshot = state.Freeze() })
		measurePhase("dump-ms", func() { testkit.RequireNoError(b, snapshot.Dump(&dump)) })
		snapshot.Release()
		b.ReportMetric(float64(dump.Len())/float64(*benchmarkSuspendedCount), "dump-B/contract")
		measurePhase("load-ms", func() { testkit.RequireNoError(b, loaded.Load(&dump)) })
	}
	b.ReportMetric(float64(state.GetUsage().RecordBytes)/float64(*benchmarkSuspendedCount), "cell-B/contract")
}
