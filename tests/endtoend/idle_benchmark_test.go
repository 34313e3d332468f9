package endtoend

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// idlePause precedes each measured step, so that every batch has left and every thread sleeps.
const idlePause = 10 * time.Millisecond

// BenchmarkIdleContract reports the median latency of the steps of one contract at a time, through the Go client and
// with a feed that answers at once.
func BenchmarkIdleContract(b *testing.B) {
	for _, groupCount := range []int{1, 2} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			c := startProgramCluster(b, "../../examples/freight", localcluster.Config{
				GroupCount: groupCount,
				Endpoints:  map[string]topology.Endpoint{settlement.FuelPriceEndpoint: startQuoteFeed(b)},
			})
			c.runTransaction("deposit", settlement.DepositProgram, settlement.Deposit{Account: "s", Amount: 1e15}, "")
			latenciesByStep := map[string][]time.Duration{}
			for b.Loop() {
				runContractSteps(c, func(name string, runStep func()) {
					time.Sleep(idlePause)
					startTime := time.Now()
					runStep()
					latenciesByStep[name] = append(latenciesByStep[name], time.Since(startTime))
				})
			}
			b.ReportMetric(0, "ns/op")
			for name, latencies := range latenciesByStep {
				slices.Sort(latencies)
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, name+"-ms")
			}
		})
	}
}

func runContractSteps(c *programCluster, measureStep func(name string, runStep func())) {
	id, contract := rand.Text(), settlement.Contract{Shipper: "s", Carrier: "k", Lane: "l", Base: 100, Escrow: 100}
	measureStep("start", func() {
		c.startAll(client.StartRequest{ID: id, Program: settlement.SettleProgram, Input: contract})
	})
	measureStep("proof-to-commit", func() {
		c.sendAll(client.Message{ID: id, Name: settlement.ProofsChannel, Key: []string{id}, Sender: contract.Carrier})
		outcome, err := c.client.Wait(c.ctx, id)
		testkit.RequireNoError(c, err)
		c.requireCode(outcome, "")
	})
	measureStep("read", func() {
		_, err := c.readAccounts(contract.Shipper, contract.Carrier)
		testkit.RequireNoError(c, err)
	})
}
