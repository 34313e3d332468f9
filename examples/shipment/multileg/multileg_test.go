package multileg

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

const disputeWindow = 24 * time.Hour

var shipment = Shipment{
	Shipper: "shipper", Legs: []Leg{{"truck", 100}, {"ship", 500}, {"rail", 200}}, Bond: 200, DisputeWindowMs: disputeWindow.Milliseconds(),
}

func startShipment(t *testing.T) (*reprisetest.Cluster, *reprisetest.Transaction) {
	c := reprisetest.New(t, Programs...)
	c.Start("deposit", "deposit", Deposit{Account: "shipper", Amount: 1000}).RequireCommit(nil)
	return c, c.Start("s-1", "ship", shipment)
}

func deliverLegs(c *reprisetest.Cluster, legIndexes ...int) {
	for _, index := range legIndexes {
		reprisetest.Send(c, Deliveries.Key("s-1", strconv.Itoa(index)), struct{}{}, reprise.WithSender(shipment.Legs[index].Carrier))
	}
}

func sendDecision(c *reprisetest.Cluster, status string, duty int64) {
	reprisetest.Send(c, Decisions.Key("s-1"), Decision{Status: status, Duty: duty}, reprise.WithSender(Customs))
}

func requireBalances(t *testing.T, c *reprisetest.Cluster, expected ...int64) {
	t.Helper()
	for index, account := range []string{"shipper", "truck", "ship", "rail", Customs} {
		c.RequireCounter(Accounts, account, expected[index])
	}
}

func TestEveryoneIsPaidAtTheEndOfTheDisputeWindow(t *testing.T) {
	c, x := startShipment(t)
	sendDecision(c, StatusHeld, 0)
	deliverLegs(c, 2, 0, 1)
	c.SkipTime(MaxHoldDuration - time.Second)
	sendDecision(c, StatusCleared, 50)
	c.SkipTime(disputeWindow - time.Second)
	x.RequireOpen()
	requireBalances(t, c, 1000, 0, 0, 0, 0)
	c.SkipTime(time.Second)
	requireBalances(t, c, 150, 100, 500, 200, 50)
	x.RequireCommit(Invoice{Payouts: []int64{100, 500, 200}, Duty: 50})
}

func TestRulingReducesOnlyTheDisputedLeg(t *testing.T) {
	c, x := startShipment(t)
	deliverLegs(c, 0, 1, 2)
	sendDecision(c, StatusCleared, 0)
	reprisetest.Send(c, Disputes.Key("s-1", "1"), struct{}{}, reprise.WithSender("shipper"))
	reprisetest.Send(c, Disputes.Key("s-1", "2"), struct{}{}, reprise.WithSender("shipper")) // It gets no ruling.
	c.SkipTime(disputeWindow)
	reprisetest.Send(c, Disputes.Key("s-1", "0"), struct{}{}, reprise.WithSender("shipper")) // It is too late.
	reprisetest.Send(c, Rulings.Key("s-1", "0"), Ruling{}, reprise.WithSender(Arbiter))
	reprisetest.Send(c, Rulings.Key("s-1", "1"), Ruling{CarrierPercent: 40}, reprise.WithSender(Arbiter))
	x.RequireCommit(Invoice{Payouts: []int64{100, 200, 200}})
	requireBalances(t, c, 500, 100, 200, 200, 0)
}

func TestAbortPaysNobodyAndReleasesTheEscrow(t *testing.T) {
	for code, causeAbort := range map[string]func(*reprisetest.Cluster){
		CodeCustomsRejected: func(c *reprisetest.Cluster) { sendDecision(c, StatusRejected, 0) },
		CodeBondExceeded:    func(c *reprisetest.Cluster) { sendDecision(c, StatusCleared, 201) },
		CodeCustomsTimeout: func(c *reprisetest.Cluster) {
			for range 2 {
				sendDecision(c, StatusHeld, 0)
				c.SkipTime(MaxHoldDuration / 2)
			}
			sendDecision(c, StatusCleared, 0)
		},
		"deadline": func(c *reprisetest.Cluster) {
			sendDecision(c, StatusCleared, 0)
			reprisetest.Send(c, Deliveries.Key("s-1", "2"), struct{}{}, reprise.WithSender("truck")) // The wrong carrier.
		},
	} {
		t.Run(code, func(t *testing.T) {
			c, x := startShipment(t)
			c.Start("s-2", "ship", shipment).RequireAbort("insufficient_funds")
			deliverLegs(c, 0, 1)
			causeAbort(c)
			x.RequireAbort(code)
			requireBalances(t, c, 1000, 0, 0, 0, 0)
			c.Start("s-3", "ship", shipment).RequireOpen()
		})
	}
}

func TestFirstDeliveryDisablesCancellation(t *testing.T) {
	c, x := startShipment(t)
	deliverLegs(c, 0)
	if x.TryCancel() == nil {
		t.Fatal("the shipment was cancelled after a delivery")
	}
	_, x = startShipment(t)
	x.Cancel()
	x.RequireAbort("cancelled")
}

func TestInvalidInputIsRefused(t *testing.T) {
	c, _ := startShipment(t)
	if _, err := c.TryStart("s-2", "ship", Shipment{Shipper: "shipper", Legs: []Leg{{"truck", -1}}}); err == nil || !strings.Contains(err.Error(), "legs[0].fee") {
		t.Errorf("error is %v, expected it to name legs[0].fee", err)
	}
	if reprisetest.TrySend(c, Rulings.Key("s-1", "0"), Ruling{CarrierPercent: 101}) == nil {
		t.Error("a ruling of 101 percent was accepted")
	}
}
