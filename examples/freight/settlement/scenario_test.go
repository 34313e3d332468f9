package settlement_test

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/reprisetest"
)

// newCluster has funds for two contracts, and a feed that quotes 150 or fails with feedError.
func newCluster(t *testing.T, feedError error) (*reprisetest.Cluster, *reprisetest.Mock[settlement.QuoteRequest]) {
	c := reprisetest.New(t, settlement.Programs...)
	c.SetCounter(settlement.Accounts, "shipper-1", 320_000)
	return c, reprisetest.MockReadOnlyEndpoint(c, settlement.FuelPrice, func(settlement.QuoteRequest) (settlement.Quote, error) {
		return settlement.Quote{Price: 150}, feedError
	})
}

func TestOnlyTheCarriersProofSettles(t *testing.T) {
	c, feed := newCluster(t, nil)
	contract := c.Start("c-1", settlement.SettleProgram, newContract())
	reprisetest.Send(c, settlement.Proofs.Key("c-1"), settlement.Proof{}, reprise.WithSender("carrier-8"))
	c.SkipTime(6 * time.Hour)
	contract.RequireOpen()
	c.RequireCounter(settlement.Accounts, "shipper-1", 320_000)

	reprisetest.Send(c, settlement.Proofs.Key("c-1"), settlement.Proof{}, reprise.WithSender("carrier-7"))
	contract.RequireCommit(settlement.Receipt{Payout: 135_000})
	c.RequireCounter(settlement.Accounts, "shipper-1", 185_000)
	c.RequireCounter(settlement.Accounts, "carrier-7", 135_000)
	requireEqual(t, len(feed.Requests), 1)
}

func TestArrivalSettlesEveryFundedContract(t *testing.T) {
	c, _ := newCluster(t, nil)
	first, second := c.Start("c-1", settlement.SettleProgram, newContract()), c.Start("c-2", settlement.SettleProgram, newContract())
	c.Start("c-3", settlement.SettleProgram, newContract()).RequireAbort(settlement.CodeInsufficientFunds)
	reprisetest.Publish(c, settlement.Arrivals.Key("carrier-7", "v-12"), settlement.Arrival{}, reprise.WithSender("carrier-7"))
	first.RequireCommit(nil)
	second.RequireCommit(nil)
	c.RequireCounter(settlement.Accounts, "carrier-7", 270_000)
}

func TestLostQuoteAndDeadlineReleaseTheEscrow(t *testing.T) {
	c, _ := newCluster(t, reprise.ErrOutcomeUnknown)
	lost := c.Start("c-1", settlement.SettleProgram, newContract())
	undelivered := c.Start("c-2", settlement.SettleProgram, newContract(), reprisetest.WithDeadline(time.Hour))
	reprisetest.Send(c, settlement.Proofs.Key("c-1"), settlement.Proof{}, reprise.WithSender("carrier-7"))
	lost.RequireAbort(settlement.CodeQuoteFailed)
	undelivered.RequireAbort("deadline")
	c.Start("c-3", settlement.SettleProgram, newContract()).RequireOpen()
	c.Start("c-4", settlement.SettleProgram, newContract()).RequireOpen()
}
