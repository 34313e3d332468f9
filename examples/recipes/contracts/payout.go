package contracts

import "github.com/gendry-freight/reprise"

// Payment is the bank's reply.
type Payment struct {
	ID string `json:"id"`
}

// CreatePayment is POST /payments.
var CreatePayment = reprise.NewEndpoint[Posting, Payment]("bank").WithPath("payments")

// PayOut debits an account if and only if the bank pays.
func PayOut(tx *reprise.Tx, p Posting) (Payment, error) {
	funds, err := Accounts.Reserve(tx, p.Account, p.Amount)
	if err != nil {
		return Payment{}, err
	}
	payment, err := CreatePayment.Fetch(tx, p)
	if err != nil {
		return Payment{}, err // The bank has refused it.
	}
	return payment, funds.Withdraw(p.Amount)
}
