package schedules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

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

// BenchmarkStandardReads reports the latency of reads beside the load of BenchmarkFreightLoad, and then how many of them stall
// while one ordinary group is unreachable. Use it with -benchtime 1x.
func BenchmarkStandardReads(b *testing.B) {
	options := simulator.Options{GroupCount: *loadGroupCount, Seed: *loadSeed, SegmentBytes: 1 << 20, OmitsFinish: true}
	result := simulator.Run(options, func(c *simulator.Cluster) {
		l := &readLoad{freightLoad: (&scenario{Cluster: c}).newFreightLoad()}
		l.shippers = rand.NewZipf(l.random, loadZipfExponent, 1, loadShipperCount-1)
		l.carriers = rand.NewZipf(l.random, loadZipfExponent, 1, loadCarrierCount-1)
		l.pauseMachines()
		failedGroup := l.drawOrdinaryGroup()
		var latencies []time.Duration
		l.playUntil(l.endTime+getProofDelay(), &latencies)
		reportPercentiles(b, "read", latencies, 50, 90)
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
