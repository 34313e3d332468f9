package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	snapshotread "github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

var (
	loadClockSkew   = flag.Duration("load.clock-skew", 0, "largest offset of the clock of a node in BenchmarkStandardReads, in either direction")
	loadPausedShare = flag.Float64("load.paused-share", 0, "share of its time for which the leader of the top carrier is additionally paused")
)

// skewClocks gives each node an offset between -maxOffset and maxOffset.
func skewClocks(c *simulator.Cluster, maxOffset time.Duration) {
	random := rand.New(rand.NewPCG(*loadSeed, 1))
	for group := range c.GetGroupCount() {
		for _, node := range c.GetGroup(group) {
			node.SetClockOffset(time.Duration(random.Int64N(int64(2*maxOffset+1))) - maxOffset)
		}
	}
}

// readLoad is a freightLoad with the reads of the standard profile: the accounts of a contract, and in half of them also the
// top carrier and the top shipper.
type readLoad struct {
	*freightLoad
	shippers, carriers *rand.Zipf
	contractCount      int
}

func (l *readLoad) drawContract() settlement.Contract {
	return settlement.Contract{
		Shipper: fmt.Sprint("shipper-", l.shippers.Uint64()), Carrier: fmt.Sprint("carrier-", l.carriers.Uint64()), Base: 700, FuelLitres: 1, Escrow: 2000,
	}
}

func (l *readLoad) drawAccounts(includesTopAccounts bool) []string {
	contract := l.drawContract()
	if includesTopAccounts {
		return []string{contract.Carrier, contract.Shipper, topCarrier, "shipper-0"}
	}
	return []string{contract.Carrier, contract.Shipper}
}

// playUntil starts contracts and reads until endTime, and appends the latency of each measured read.
func (l *readLoad) playUntil(endTime time.Duration, latencies *[]time.Duration) {
	for ; l.World.Now() < endTime; l.contractCount++ {
		l.startContract(fmt.Sprint("contract-", l.contractCount), l.drawContract())
		if l.isMeasuring() && l.random.IntN(contractsPerRead) == 0 {
			l.measureRead(latencies, l.drawAccounts(l.random.IntN(2) == 0)...)
		}
		l.World.RunFor(time.Duration(l.random.ExpFloat64() * float64(time.Second) / float64(*loadRate*len(l.leaders))))
	}
}

// drawOrdinaryGroup returns one that owns none of the largest accounts.
func (l *readLoad) drawOrdinaryGroup() int {
	var owners []int
	for rank := range min(5, len(l.leaders)/3) {
		for _, prefix := range []string{"carrier-", "shipper-"} {
			owners = append(owners, l.Checker.GetShardMap().GetHome(fmt.Sprint(prefix, rank)))
		}
	}
	for {
		if group := l.random.IntN(len(l.leaders)); !slices.Contains(owners, group) {
			return group
		}
	}
}

// measureStalls reports the share of the reads that a coordinator outside failedGroup does not answer.
func (l *readLoad) measureStalls(b *testing.B, failedGroup int) {
	const readCount, readInterval, timeout = 1000, 50 * time.Microsecond, 400 * time.Millisecond
	var answerCounts [2]int
	for index := range 2 * readCount {
		coordinator := l.leaders[(failedGroup+1+l.random.IntN(len(l.leaders)-1))%len(l.leaders)]
		l.ReadAt(coordinator, newReadKeys(l.drawAccounts(index%2 == 1)...), func(_ *reprisev1.ReadResponse, err *reprisev1.Error) {
			if err == nil {
				answerCounts[index%2]++
			}
		})
		l.World.RunFor(readInterval)
	}
	l.World.RunFor(timeout)
	b.ReportMetric(100-100*float64(answerCounts[0])/readCount, "stalled-contract-reads-%")
	b.ReportMetric(100-100*float64(answerCounts[1])/readCount, "stalled-top-reads-%")
}

func TestReadsNeedOnePassDespiteClockSkew(t *testing.T) {
	const readCount = 10
	for _, coordinatorOffset := range []time.Duration{-60 * time.Millisecond, 60 * time.Millisecond} {
		runSchedule(t, coordinatorOffset.String(), simulator.Options{GroupCount: 3, CollectsStatistics: true}, func(s *scenario) {
			s.WaitForLeader(homeGroup).SetClockOffset(30 * time.Millisecond)
			s.WaitForLeader(payerGroup).SetClockOffset(-30 * time.Millisecond)
			coordinator := s.listPeers(s.WaitForLeader(homeGroup))[0]
			coordinator.SetClockOffset(coordinatorOffset)
			accounts := s.createTransferAccounts()
			transferAndRead := func() {
				s.requireOutcome(s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 1)), committed)
				s.waitForRead(s.readOnce(coordinator, accounts...))
			}
			transferAndRead() // The coordinator learns the time from the replies.
			s.World.RunFor(settleTime)
			before := s.GetStatistics().GetCounts().ReadEventCounts[snapshotread.ReadRepeated]
			for range readCount {
				transferAndRead()
			}
			repeatCount := s.GetStatistics().GetCounts().ReadEventCounts[snapshotread.ReadRepeated] - before
			s.require(repeatCount <= readCount/5, "%d of %d reads were repeated", repeatCount, readCount)
		})
	}
}

// BenchmarkStandardReads reports the latency of reads beside the load of BenchmarkFreightLoad, and then how many of them stall
// while one ordinary group is unreachable. Use it with -benchtime 1x.
func BenchmarkStandardReads(b *testing.B) {
	options := simulator.Options{GroupCount: *loadGroupCount, Seed: *loadSeed, SegmentBytes: 1 << 20, OmitsFinish: true, CollectsStatistics: true}
	result := simulator.Run(options, func(c *simulator.Cluster) {
		skewClocks(c, *loadClockSkew)
		l := &readLoad{freightLoad: (&scenario{Cluster: c}).newFreightLoad()}
		l.shippers = rand.NewZipf(l.random, loadZipfExponent, 1, loadShipperCount-1)
		l.carriers = rand.NewZipf(l.random, loadZipfExponent, 1, loadCarrierCount-1)
		l.pauseMachines()
		if *loadPausedShare > 0 {
			l.repeatPauses(l.leaders[l.Checker.GetShardMap().GetHome(topCarrier)], rand.New(rand.NewPCG(*loadSeed, 2)), *loadPausedShare)
		}
		failedGroup := l.drawOrdinaryGroup()
		var latencies []time.Duration
		l.playUntil(l.endTime+getProofDelay(), &latencies)
		reportPercentiles(b, "read", latencies, 50, 90)
		counts := c.GetStatistics().GetCounts().ReadEventCounts
		for event := snapshotread.ReadRepeated; event < snapshotread.EventCount; event++ {
			b.ReportMetric(float64(counts[event])/float64(counts[snapshotread.ReadStarted]), event.String()+"/read")
		}
		l.reportMetrics(b)
		for _, node := range l.GetGroup(failedGroup) {
			l.World.Isolate(node.ID)
		}
		l.World.RunFor(2 * getProofDelay())
		l.measureStalls(b, failedGroup)
	})
	if result.Violation != nil {
		b.Fatalf("at %v: %v", result.Duration, result.Violation)
	}
}
