package endtoend

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/auction/capacity"
	"github.com/gendry-freight/reprise/examples/shipment/multileg"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runShipments settles shipmentCount shipments with fees of 100, 500 and 200 and a duty of 50. Of every ten,
// customs rejects one and holds one, and one has its second leg halved by a ruling. afterStarts may be nil.
func runShipments(c *programCluster, prefix string, shipmentCount int, window time.Duration, afterStarts func()) time.Duration {
	accounts := listShipmentAccounts(prefix)
	funds := int64(1000 * shipmentCount)
	c.runTransaction(prefix+"deposit", "deposit", multileg.Deposit{Account: accounts[0], Amount: funds}, "")
	shipment := multileg.Shipment{
		Shipper: accounts[0], Bond: 200, DisputeWindowMs: window.Milliseconds(),
		Legs: []multileg.Leg{{Carrier: accounts[1], Fee: 100}, {Carrier: accounts[2], Fee: 500}, {Carrier: accounts[3], Fee: 200}},
	}
	var starts []client.StartRequest
	var messages, finalDecisions []client.Message
	for index := range shipmentCount {
		id := fmt.Sprint(prefix, index)
		starts = append(starts, client.StartRequest{ID: id, Program: "ship", Input: shipment})
		for legIndex, leg := range shipment.Legs {
			messages = append(messages, client.Message{ID: "m", Name: "deliveries", Key: []string{id, strconv.Itoa(legIndex)}, Sender: leg.Carrier})
		}
		decision := multileg.Decision{Status: multileg.StatusCleared, Duty: 50}
		switch index % 10 {
		case 0:
			decision.Status = multileg.StatusRejected
		case 1:
			messages = append(messages, client.Message{ID: "hold", Name: "decisions", Key: []string{id}, Sender: multileg.Customs, Payload: multileg.Decision{Status: multileg.StatusHeld}})
		case 2:
			messages = append(messages, client.Message{ID: "m", Name: "disputes", Key: []string{id, "1"}, Sender: shipment.Shipper},
				client.Message{ID: "m", Name: "rulings", Key: []string{id, "1"}, Sender: multileg.Arbiter, Payload: multileg.Ruling{CarrierPercent: 50}})
		}
		finalDecisions = append(finalDecisions, client.Message{ID: "m", Name: "decisions", Key: []string{id}, Sender: multileg.Customs, Payload: decision})
	}

	startTime := time.Now()
	c.startAll(starts...)
	if afterStarts != nil {
		afterStarts()
	}
	c.sendAll(messages...)
	c.sendAll(finalDecisions...)
	outcomes := c.waitForAll(starts...)
	duration := time.Since(startTime)

	expected := []int64{funds, 0, 0, 0}
	for index, outcome := range outcomes {
		if index%10 == 0 {
			c.requireCode(outcome, multileg.CodeCustomsRejected)
			continue
		}
		c.requireCode(outcome, "")
		var invoice multileg.Invoice
		testkit.RequireNoError(c, outcome.Result.Decode(&invoice))
		// A dispute in another group can lose against the window's timer, so the invoice decides.
		if second := invoice.Payouts[1]; second != 500 && (second != 250 || index%10 != 2) {
			c.Fatalf("%s has the invoice %+v", outcome.ID, invoice)
		}
		expected = []int64{expected[0] - 350 - invoice.Payouts[1], expected[1] + 100, expected[2] + invoice.Payouts[1], expected[3] + 200}
	}
	c.requireAccounts(accounts, expected...)
	return duration
}

func listShipmentAccounts(prefix string) []string {
	return []string{prefix + "shipper", prefix + "truck", prefix + "ship", prefix + "rail"}
}

func TestShipmentsPayAllCarriersAtomicallyAcrossFailover(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, "../../examples/shipment", localcluster.Config{GroupCount: 2})
	const shipmentCount = 200
	var reader errgroup.Group
	ended := make(chan struct{})
	runShipments(c, "", shipmentCount, 200*time.Millisecond, func() {
		c.killLeader(0)
		reader.Go(func() error {
			for {
				balances, err := c.readAccounts(append(listShipmentAccounts(""), multileg.Customs)...)
				if err != nil {
					return err
				}
				shipper, truck, ship, rail, customs := balances[0], balances[1], balances[2], balances[3], balances[4]
				if shipper+truck+ship+rail+customs != 1000*shipmentCount || rail != 2*truck || truck != 2*customs {
					return fmt.Errorf("the snapshot %v shows a part of a shipment", balances)
				}
				select {
				case <-ended:
					return nil
				case <-time.After(time.Millisecond):
				}
			}
		})
	})
	close(ended)
	testkit.RequireNoError(t, reader.Wait())
}

func BenchmarkShipments(b *testing.B) {
	c := startProgramCluster(b, "../../examples/shipment", localcluster.Config{GroupCount: 2})
	c.runSizes(b, "shipment", []int{1, 100, 10_000}, func(c *programCluster, prefix string, size int) time.Duration {
		return runShipments(c, prefix, size, 10*time.Millisecond, nil)
	})
}

// runAuction lets bookingCount bookings compete in the first round for one slot per hundred of them. It returns
// the time from the first booking until the last outcome. afterOpening may be nil.
func runAuction(c *programCluster, prefix string, bookingCount int, afterOpening func()) time.Duration {
	const price = 1000
	accounts := []string{prefix + "shipper", prefix + "carrier"}
	terms := capacity.Terms{
		Voyage: prefix + "voyage", Carrier: accounts[1], SlotCount: int64(max(1, bookingCount/100)),
		StartPrice: price, PriceStep: 1, RoundCount: capacity.MaxRounds, RoundDurationMs: 50,
	}
	funds := int64(price * bookingCount)
	c.runTransaction(prefix+"deposit", "deposit", capacity.Deposit{Account: accounts[0], Amount: funds}, "")
	c.runTransaction(prefix+"announcement", "announce", terms, "")
	var starts []client.StartRequest
	for index := range bookingCount {
		starts = append(starts, client.StartRequest{
			ID: fmt.Sprint(prefix, index), Program: "book", Input: capacity.Booking{Voyage: terms.Voyage, Shipper: accounts[0], Limit: price},
		})
	}

	startTime := time.Now()
	c.startAll(starts...)
	c.sendAll(client.Message{ID: "m", Name: "openings", Key: []string{terms.Voyage}, Sender: terms.Carrier})
	if afterOpening != nil {
		afterOpening()
	}
	outcomes := c.waitForAll(starts...)
	duration := time.Since(startTime)

	winners := map[int64]capacity.Allocation{}
	for _, outcome := range outcomes {
		if outcome.ErrorCode == capacity.CodeNoSlot {
			continue
		}
		c.requireCode(outcome, "")
		var allocation, stored capacity.Allocation
		testkit.RequireNoError(c, outcome.Result.Decode(&allocation))
		snapshot, err := c.client.Read(c.ctx, client.ReadKey{Map: "allocations", Key: capacity.FormatSlotKey(terms.Voyage, allocation.Slot)})
		testkit.RequireNoError(c, err)
		testkit.RequireNoError(c, snapshot.Values[0].Value.Decode(&stored))
		if other, isTaken := winners[allocation.Slot]; isTaken || stored != allocation {
			c.Fatalf("the slot of %+v is stored as %+v, and was also sold as %+v", allocation, stored, other)
		}
		winners[allocation.Slot] = allocation
	}
	if int64(len(winners)) != terms.SlotCount {
		c.Fatalf("%d slots were sold, expected %d", len(winners), terms.SlotCount)
	}
	c.requireAccounts(accounts, funds-price*terms.SlotCount, price*terms.SlotCount)
	return duration
}

func TestAuctionSellsEachSlotOnceAcrossFailover(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, "../../examples/auction", localcluster.Config{GroupCount: 2})
	runAuction(c, "", 1000, func() { c.killLeader(c.client.GetHomeGroup("voyage")) })
}

func BenchmarkAuction(b *testing.B) {
	c := startProgramCluster(b, "../../examples/auction", localcluster.Config{GroupCount: 2})
	c.runSizes(b, "booking", []int{100, 2000, 20_000}, func(c *programCluster, prefix string, size int) time.Duration {
		return runAuction(c, prefix, size, nil)
	})
}
