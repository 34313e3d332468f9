package reprisetest_test

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/reprisetest"
)

func Example() {
	var t *testing.T // The parameter of a test function.
	c := reprisetest.New(t, settlement.Programs...)
	c.SetCounter(settlement.Accounts, "shipper", 160_000)
	reprisetest.MockEndpoint(c, settlement.FuelPrice, func(settlement.QuoteRequest) (settlement.Quote, error) {
		return settlement.Quote{Price: 150}, nil
	})

	x := c.Start("c-1", "settle", settlement.Contract{Shipper: "shipper", Carrier: "carrier", Base: 90_000, FuelLitres: 300, Escrow: 160_000})
	c.SkipTime(6 * time.Hour)
	x.RequireOpen()
	reprisetest.Send(c, settlement.Proofs.Key("c-1"), settlement.Proof{}, reprise.WithSender("carrier"))
	x.RequireCommit(settlement.Receipt{Payout: 135_000})
	c.RequireCounter(settlement.Accounts, "carrier", 135_000)
}
