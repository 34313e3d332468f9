// Command payments serves programs whose requests have a method MarshalJSON with a pointer receiver.
package main

import (
	"math/big"

	"github.com/gendry-freight/reprise"
)

type payment struct {
	Payee string  `json:"payee"`
	Units big.Int `json:"units"`
}

var (
	bank   = reprise.NewEndpoint[payment, string]("bank")
	proofs = reprise.NewChannel[struct{}]("proofs")
)

// payOnProof pays each payee in its own branch, and returns the replies after a message to the transaction's ID.
func payOnProof(tx *reprise.Tx, payees []string) ([]string, error) {
	replies := make([]string, len(payees))
	for index, payee := range payees {
		tx.Go(func() (err error) {
			proofs.Key(payee).Receive(tx)
			replies[index], err = bank.Fetch(tx, payment{payee, *big.NewInt(5000)})
			return err
		})
	}
	err := tx.Wait()
	proofs.Key(tx.ID()).Receive(tx)
	return replies, err
}

func main() { reprise.Serve(reprise.NewProgram("pay", payOnProof)) }
