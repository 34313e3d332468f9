package reprise_test

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise"
)

type Purchase struct {
	Buyer  string `json:"buyer"`
	Seller string `json:"seller"`
	Price  int64  `json:"price"`
}

type Delivery struct {
	Signee string `json:"signee"`
}

var (
	Accounts   = reprise.NewCounter("accounts")
	Deliveries = reprise.NewChannel[Delivery]("deliveries")
)

// Buy pays the seller once the seller reports the delivery. Until then the price is reserved.
func Buy(tx *reprise.Tx, purchase Purchase) (string, error) {
	payment, err := Accounts.Reserve(tx, purchase.Buyer, purchase.Price)
	if err != nil {
		return "", err
	}
	delivery := Deliveries.Key(tx.ID()).From(purchase.Seller).Receive(tx)
	return delivery.Value.Signee, payment.Transfer(purchase.Seller, purchase.Price)
}

// The main function of a deployable executable.
func Example() {
	reprise.Serve(reprise.NewProgram("buy", Buy))
}

func ExampleTx_Select() {
	disputes := reprise.NewChannel[string]("disputes")

	reprise.NewProgram("release-payment", func(tx *reprise.Tx, buyer string) (string, error) {
		var dispute reprise.Message[string]
		if tx.Select(disputes.Key(tx.ID()).From(buyer).Into(&dispute), reprise.After(48*time.Hour)) == 0 {
			return "", reprise.Errorf("disputed", "the buyer objected: %s", dispute.Value)
		}
		return "released", nil
	})
}

// The requests of all branches are in flight at the same time.
func ExampleTx_Go() {
	rates := reprise.NewEndpoint[string, int64]("rates")

	reprise.NewProgram("price-route", func(tx *reprise.Tx, legs []string) (int64, error) {
		var total int64
		for _, leg := range legs {
			tx.Go(func() error {
				rate, err := rates.Fetch(tx, leg)
				total += rate
				return err
			})
		}
		err := tx.Wait()
		return total, err
	})
}

// The first offer wins. Returning cancels the other branches.
func ExamplePrivateChannel() {
	offers := reprise.NewEndpoint[string, int64]("offers")

	reprise.NewProgram("first-offer", func(tx *reprise.Tx, carriers []string) (int64, error) {
		prices := reprise.NewPrivateChannel[int64](tx)
		for _, carrier := range carriers {
			tx.Go(func() error {
				if price, err := offers.Fetch(tx, carrier); err == nil {
					prices.Send(price)
				}
				return nil
			})
		}
		var price int64
		if tx.Select(prices.Into(&price), reprise.After(time.Minute)) == 1 {
			return 0, reprise.Errorf("no_offer", "no carrier answered within a minute")
		}
		return price, nil
	})
}

func ExampleMap() {
	berths := reprise.NewMap[int, string]("berths").WithLockTimeout(5 * time.Second)

	reprise.NewProgram("book-berth", func(tx *reprise.Tx, berth int) (struct{}, error) {
		booking, found, err := berths.GetForUpdate(tx, berth)
		if err != nil {
			return struct{}{}, err
		}
		if found {
			return struct{}{}, reprise.Errorf("berth_taken", "berth %d belongs to booking %s", berth, booking)
		}
		return struct{}{}, berths.Set(tx, berth, tx.ID())
	})
}

func ExampleChannelKey_Send() {
	slots := reprise.NewChannel[time.Time]("slots")

	reprise.NewProgram("offer-slots", func(tx *reprise.Tx, port string) (struct{}, error) {
		departure := tx.Now().Add(24 * time.Hour)
		slots.Key(port).Send(tx, departure, reprise.WithConsumers(10), reprise.WithTTL(time.Hour), reprise.WithAttribute("class", "reefer"))
		return struct{}{}, nil
	})
}

func ExampleErrorf() {
	err := fmt.Errorf("leg 2: %w", reprise.Errorf("no_capacity", "booking failed: %w", reprise.ErrInsufficientFunds))
	fmt.Println(err)
	fmt.Println(reprise.GetErrorCode(err), errors.Is(err, reprise.ErrInsufficientFunds))
	// Output:
	// leg 2: booking failed: insufficient funds
	// no_capacity true
}
