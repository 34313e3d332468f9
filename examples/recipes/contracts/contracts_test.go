package contracts

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

type mockBank struct {
	isRefusing  bool
	paidAmounts map[string]int64
}

func (b *mockBank) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var p Posting
	if json.NewDecoder(request.Body).Decode(&p) != nil || b.isRefusing {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	b.paidAmounts[p.Account] += p.Amount
	fmt.Fprint(response, `{"id":"payment"}`)
}

func newCluster(t *testing.T) (*reprisetest.Cluster, *mockBank) {
	c, bank := reprisetest.New(t, Programs...), &mockBank{paidAmounts: map[string]int64{}}
	reprisetest.MockService(c, "bank", bank)
	c.Start("deposit", "deposit", Posting{"acme", 1000}).RequireCommit(nil)
	return c, bank
}

var shipment = Shipment{Shipper: "acme", Escrow: 1000, Legs: []Leg{{"truck", 300}, {"vessel", 600}}}

func sendProof(c *reprisetest.Cluster, carrier, legNumber string) {
	reprisetest.Send(c, Proofs.Key("s"), struct{}{}, reprise.WithSender(carrier), reprise.WithAttribute("leg", legNumber))
}

func TestRefusedPayoutKeepsTheBalance(t *testing.T) {
	c, bank := newCluster(t)
	c.Start("paid", "payout", Posting{"acme", 100}).RequireCommit(Payment{"payment"})
	bank.isRefusing = true
	c.Start("refused", "payout", Posting{"acme", 200}).RequireAbort("fetch_failed")
	c.RequireCounter(Accounts, "acme", 900)
}

func TestEachLegIsPaidOut(t *testing.T) {
	c, bank := newCluster(t)
	x := c.Start("s", "ship", shipment)
	sendProof(c, "vessel", "2")
	c.SkipTime(30 * 24 * time.Hour)
	sendProof(c, "truck", "1")
	x.RequireCommit(0)
	c.RequireCounter(Accounts, "acme", 100)
	if expected := map[string]int64{"truck": 300, "vessel": 600}; !maps.Equal(bank.paidAmounts, expected) {
		t.Errorf("the bank has paid %v, expected %v", bank.paidAmounts, expected)
	}
}

func TestOnlyCancellationCostsAFee(t *testing.T) {
	for code, expectedFee := range map[string]int64{abortcode.Cancelled: 70, abortcode.Deadline: 0} {
		c, _ := newCluster(t)
		x := c.Start("s", "ship", shipment, reprisetest.WithDeadline(time.Hour))
		sendProof(c, "truck", "1")
		if code == abortcode.Cancelled {
			x.Cancel()
		}
		x.RequireAbort(code).FollowUp.RequireCommit(expectedFee)
		c.Start("rest", "payout", Posting{"acme", 700 - expectedFee}).RequireCommit(nil)
		c.RequireCounter(Accounts, "acme", 0)
	}
}

func TestNightlyJobSurvivesAnAbort(t *testing.T) {
	c, bank := newCluster(t)
	c.SetCounter(Accounts, "fees", 50)
	schedule := c.Start("sweeps", "nightly", c.Now().Add(24*time.Hour))
	for _, expectedCode := range []string{"fetch_failed", "", ""} {
		bank.isRefusing = expectedCode != ""
		c.SkipTime(24 * time.Hour)
		if outcome := c.GetTransaction("sweeps/" + c.Now().Format(time.DateOnly)).Wait(); outcome.ErrorCode != expectedCode {
			t.Errorf("the sweep %v, expected the code %q", outcome, expectedCode)
		}
	}
	schedule.Cancel()
	if paid := bank.paidAmounts["fees"]; paid != 50 {
		t.Errorf("the bank has paid %d, expected 50", paid)
	}
}
