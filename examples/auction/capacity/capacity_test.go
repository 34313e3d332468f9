package capacity

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

// The prices are 100, 90, 80, 70 and 60, an hour apart.
var terms = Terms{Voyage: "v", Carrier: "carrier", SlotCount: 3, StartPrice: 100, PriceStep: 10, RoundCount: 5, RoundDurationMs: time.Hour.Milliseconds()}

func announceAuction(t *testing.T) *reprisetest.Cluster {
	c := reprisetest.New(t, Programs...)
	c.SetCounter(Accounts, "shipper", 100_000)
	c.Start("announcement", "announce", terms).RequireCommit(nil)
	return c
}

func startBooking(c *reprisetest.Cluster, id string, limit int64) *reprisetest.Transaction {
	return c.Start(id, "book", Booking{Voyage: "v", Shipper: "shipper", Limit: limit})
}

func openAuction(c *reprisetest.Cluster) {
	reprisetest.Send(c, Openings.Key("v"), struct{}{}, reprise.WithSender("carrier"))
}

func TestHighestLimitsWinAndTiesGoToTheEarlierBooking(t *testing.T) {
	c := announceAuction(t)
	low, early, late := startBooking(c, "low", 60), startBooking(c, "early", 80), startBooking(c, "late", 89)
	high, middle, withdrawn := startBooking(c, "high", 500), startBooking(c, "middle", 95), startBooking(c, "withdrawn", 100)
	withdrawn.Cancel()
	openAuction(c)
	openingTime := c.Now()
	high.RequireCommit(Allocation{Booking: "high", Slot: 0, Price: 100})
	middle.RequireCommit(Allocation{Booking: "middle", Slot: 1, Price: 90})
	early.RequireCommit(Allocation{Booking: "early", Slot: 2, Price: 80})
	late.RequireAbort(CodeNoSlot)
	if duration := low.RequireAbort(CodeNoSlot).Time.Sub(openingTime); duration != 3*time.Hour {
		t.Errorf("the auction closed after %v, expected 3h, the round after the last sale", duration)
	}
	c.RequireCounter(Accounts, "carrier", 270)
	c.RequireCounter(Accounts, "shipper", 100_000-270)
}

func TestManyBookingsGetEachSlotOnce(t *testing.T) {
	c := announceAuction(t)
	c.SetReplayCount(4)
	openAuction(c)
	var bookings []*reprisetest.Transaction
	c.RunConcurrently(func() {
		for index := range 500 {
			bookings = append(bookings, startBooking(c, fmt.Sprint("b-", index), 100))
		}
	})
	winnerCount := int64(0)
	for _, booking := range bookings {
		var allocation Allocation
		if booking.Wait().DecodeResult(&allocation) != nil {
			booking.RequireAbort(CodeNoSlot)
			continue
		}
		winnerCount++
		if stored, _ := reprisetest.GetMapValue(c, Allocations, FormatSlotKey("v", allocation.Slot)); stored != allocation {
			t.Errorf("the slot of %+v is stored as %+v", allocation, stored)
		}
	}
	if winnerCount != terms.SlotCount {
		t.Errorf("%d bookings won, expected %d", winnerCount, terms.SlotCount)
	}
	c.RequireCounter(Accounts, "carrier", 300)
	c.SetCounter(Accounts, "shipper", 0) // It fails if a reservation remains.
}

func TestUnsoldSlotsEndWithTheAuction(t *testing.T) {
	c := announceAuction(t)
	openAuction(c)
	c.SkipTime(5*time.Hour - time.Second)
	startBooking(c, "last", 60).RequireCommit(Allocation{Booking: "last", Price: 60})
	c.SkipTime(time.Second)
	startBooking(c, "after", 100).RequireAbort(CodeNoSlot)
	c.RequireCounter(SoldCounts, "v", 1)
}

func TestInvalidRequestsAbort(t *testing.T) {
	c := announceAuction(t)
	c.Start("repetition", "announce", terms).RequireAbort(CodeAuctionExists)
	startBooking(c, "low", 59).RequireAbort(CodeLimitTooLow)
	c.Start("unknown", "book", Booking{Voyage: "w", Shipper: "shipper"}).RequireAbort(CodeUnknownAuction)
	c.Start("unfunded", "book", Booking{Voyage: "v", Shipper: "other", Limit: 100}).RequireAbort("insufficient_funds")
	negative := terms
	negative.RoundCount = 12
	if _, err := c.TryStart("negative", "announce", negative); err == nil {
		t.Error("terms with a negative last price were accepted")
	}
}
