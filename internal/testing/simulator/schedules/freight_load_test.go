package schedules

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

var (
	loadGroupCount = flag.Int("load.groups", 48, "number of groups of BenchmarkFreightLoad")
	loadRate       = flag.Int("load.rate", 625, "its contracts per second and group")
	loadRoundTrip  = flag.Duration("load.round-trip", 2*time.Millisecond, "its round trip between any two nodes, and to the feed")
	loadDuration   = flag.Duration("load.duration", 400*time.Millisecond, "its virtual time during which proofs are measured")
	loadSeed       = flag.Uint64("load.seed", 1, "its seed")
)

// The accounts follow a Zipf distribution in which topCarrier gets 19% of the payments.
const (
	loadShipperCount = 3000
	loadCarrierCount = 100_000
	loadZipfExponent = 1.205
	topCarrier       = "carrier-0"
	contractsPerRead = 100
)

// freightLoad plays contracts in virtual time, so that its figures depend on no machine.
type freightLoad struct {
	*scenario
	random  *rand.Rand
	leaders []*simulator.Node
	// The proofs, reads, entries and frames from startTime to endTime are measured.
	startTime, endTime time.Duration
	proofTimes         map[string]time.Duration

	commitLatencies, hotReadLatencies, coldReadLatencies []time.Duration
	entryCount, localFrameCount, remoteFrameCount        int
}

func (s *scenario) newFreightLoad() *freightLoad {
	l := &freightLoad{scenario: s, random: rand.New(rand.NewPCG(*loadSeed, 0)), proofTimes: map[string]time.Duration{}}
	for index := range loadShipperCount {
		s.Start(fmt.Sprint("deposit-", index), settlement.DepositProgram, settlement.Deposit{Account: fmt.Sprint("shipper-", index), Amount: 1 << 32}, 0)
	}
	s.World.RunFor(500 * time.Millisecond)
	const stageDelay = 100 * time.Microsecond
	s.World.SetTiming(simulation.Timing{MaxJobDelay: 3 * stageDelay, MaxCompletionDelay: stageDelay, MaxPostDelay: stageDelay, MaxFlushDelay: stageDelay})
	s.World.SetNetworkConditions(simulation.NetworkConditions{MaxDelay: 2 * stageDelay})
	s.setRoundTrips(*loadRoundTrip)
	s.setLogDelays(700 * time.Microsecond)
	s.FetchFaults.FixedLatency, s.FetchFaults.AddedConcurrency = 5*time.Millisecond+*loadRoundTrip, 64
	s.World.RunFor(2 * time.Second)
	for group := range s.GetGroupCount() {
		leader := s.WaitForLeader(group)
		l.leaders = append(l.leaders, leader)
		leader.Post(0, func() {
			leader.GetReplica().Outcomes.SubscribeBlocks(outcomeSubscriber(l.recordOutcome), func(uint64, *request.Error) {})
		})
	}
	l.startTime = s.World.Now() + 2*getProofDelay() + 50*time.Millisecond
	l.endTime = l.startTime + *loadDuration
	s.Hooks.OnProposal = func(*simulator.Node, *enginepb.Entry) { l.countEvent(&l.entryCount) }
	s.World.SetMessageFilter(l.countFrame)
	return l
}

// getProofDelay returns a time after which a contract is suspended.
func getProofDelay() time.Duration { return 60*time.Millisecond + 10**loadRoundTrip }

func (l *freightLoad) isMeasuring() bool {
	return l.startTime <= l.World.Now() && l.World.Now() < l.endTime
}

func (l *freightLoad) countEvent(count *int) {
	if l.isMeasuring() {
		*count++
	}
}

func (l *freightLoad) countFrame(message simulation.Message) (isDelivered bool) {
	switch {
	case message.From != l.leaders[message.From.Group].ID:
	case message.From.Group == message.To.Group:
		l.countEvent(&l.localFrameCount)
	default:
		l.countEvent(&l.remoteFrameCount)
	}
	return true
}

func (l *freightLoad) recordOutcome(id string) {
	if proofTime, isMeasured := l.proofTimes[id]; isMeasured {
		l.commitLatencies = append(l.commitLatencies, l.World.Now()-proofTime)
	}
}

// repeatPauses pauses node for pausedShare of the time, like a hypervisor. A pause lasts 3 ms on average.
func (l *freightLoad) repeatPauses(node *simulator.Node, random *rand.Rand, pausedShare float64) {
	drawPause := func() float64 { return random.ExpFloat64() * float64(3*time.Millisecond) }
	l.World.After(time.Duration(drawPause()*(1-pausedShare)/pausedShare), func() {
		node.Pause()
		l.World.After(time.Duration(drawPause()), func() {
			node.Resume()
			l.repeatPauses(node, random, pausedShare)
		})
	})
}

// pauseMachines pauses each leader for 4% of the time, and the median follower for 7%.
func (l *freightLoad) pauseMachines() {
	for _, node := range l.ListNodes() {
		pausedShare := min(0.4, 0.07*math.Exp(l.random.NormFloat64()))
		if slices.Contains(l.leaders, node) {
			pausedShare = 0.04
		}
		l.repeatPauses(node, rand.New(rand.NewPCG(l.random.Uint64(), 0)), pausedShare)
	}
}

func (l *freightLoad) getHotGroup() []*simulator.Node {
	return l.GetGroup(l.Checker.GetShardMap().GetHome(topCarrier))
}

func (l *freightLoad) startContract(id string, contract settlement.Contract) {
	leader := l.leaders[l.Checker.GetShardMap().GetHome(id)]
	start := &reprisev1.StartRequest{Id: id, Program: settlement.SettleProgram, Input: simulator.NewPayload(contract)}
	l.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
	l.World.After(getProofDelay(), func() {
		if l.isMeasuring() {
			l.proofTimes[id] = l.World.Now()
		}
		proof := &reprisev1.MessageRequest{Id: id, Name: settlement.ProofsChannel, Key: []string{id}, Sender: contract.Carrier}
		l.submitOnce(leader, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{proof}})
	})
}

func (l *freightLoad) measureRead(latencies *[]time.Duration, accounts ...string) {
	startTime := l.World.Now()
	l.ReadAt(l.leaders[l.random.IntN(len(l.leaders))], newReadKeys(accounts...), func(_ *reprisev1.ReadResponse, err *reprisev1.Error) {
		if err == nil {
			*latencies = append(*latencies, l.World.Now()-startTime)
		}
	})
}

// playContracts returns once every measured contract has had the time to end.
func (l *freightLoad) playContracts() {
	shippers := rand.NewZipf(l.random, loadZipfExponent, 1, loadShipperCount-1)
	carriers := rand.NewZipf(l.random, loadZipfExponent, 1, loadCarrierCount-1)
	for index := 0; l.World.Now() < l.endTime; index++ {
		shipper, carrier := fmt.Sprint("shipper-", shippers.Uint64()), fmt.Sprint("carrier-", carriers.Uint64())
		l.startContract(fmt.Sprint("contract-", index), settlement.Contract{Shipper: shipper, Carrier: carrier, Base: 700, FuelLitres: 1, Escrow: 2000})
		switch {
		case !l.isMeasuring():
		case index%(2*contractsPerRead) == 0:
			l.measureRead(&l.hotReadLatencies, topCarrier, shipper)
		case index%contractsPerRead == 0:
			l.measureRead(&l.coldReadLatencies, fmt.Sprint("carrier-", 1000+l.random.IntN(1000)), fmt.Sprint("shipper-", 1000+l.random.IntN(1000)))
		}
		l.World.RunFor(time.Duration(l.random.ExpFloat64() * float64(time.Second) / float64(*loadRate*len(l.leaders))))
	}
	l.World.RunFor(getProofDelay() + 100*time.Millisecond)
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration, percents ...int) {
	slices.Sort(latencies)
	for _, percent := range percents {
		if len(latencies) > 0 {
			b.ReportMetric(latencies[len(latencies)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
		}
	}
}

func (l *freightLoad) reportMetrics(b *testing.B) {
	reportPercentiles(b, "commit", l.commitLatencies, 50, 99)
	reportPercentiles(b, "hot-read", l.hotReadLatencies, 50)
	reportPercentiles(b, "cold-read", l.coldReadLatencies, 50)
	b.ReportMetric(100-100*float64(len(l.commitLatencies))/float64(len(l.proofTimes)), "waiting-%")
	leaderSeconds := loadDuration.Seconds() * float64(len(l.leaders))
	b.ReportMetric(float64(l.entryCount)/leaderSeconds, "entries/leader-s")
	b.ReportMetric(float64(l.localFrameCount)/leaderSeconds, "local-frames/leader-s")
	b.ReportMetric(float64(l.remoteFrameCount)/leaderSeconds, "remote-frames/leader-s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFreightLoad reports the virtual time from a proof to its streamed outcome, that of reads, and the work of a leader.
// It charges no CPU time. The checks run throughout, except the final ones. Use it with -benchtime 1x.
func BenchmarkFreightLoad(b *testing.B) {
	for _, variant := range []struct {
		name string
		// affectNode is called for each node of the group of topCarrier when the measurement begins.
		affectNode func(*freightLoad, *simulator.Node)
	}{
		{"healthy", func(*freightLoad, *simulator.Node) {}},
		{"slow-owner", func(_ *freightLoad, node *simulator.Node) { node.SetLogDelay(10 * time.Millisecond) }},
		{"isolated-owner", func(l *freightLoad, node *simulator.Node) { l.World.Isolate(node.ID) }},
	} {
		b.Run(variant.name, func(b *testing.B) {
			options := simulator.Options{GroupCount: *loadGroupCount, Seed: *loadSeed, SegmentBytes: 1 << 20, OmitsFinish: true}
			result := simulator.Run(options, func(c *simulator.Cluster) {
				l := (&scenario{Cluster: c}).newFreightLoad()
				l.pauseMachines()
				for _, node := range l.getHotGroup() {
					l.World.After(l.startTime-l.World.Now(), func() { variant.affectNode(l, node) })
				}
				l.playContracts()
				l.reportMetrics(b)
			})
			if result.Violation != nil {
				b.Fatalf("at %v: %v", result.Duration, result.Violation)
			}
		})
	}
}
