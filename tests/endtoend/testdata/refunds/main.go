// Command refunds serves a program whose message selects how it pays.
package main

import (
	"errors"
	"time"

	"github.com/gendry-freight/reprise"
)

type payout struct {
	Job string `json:"job"`
}

var (
	bank    = reprise.NewEndpoint[payout, int64]("bank")
	wire    = reprise.NewEndpoint[payout, int64]("wire")
	methods = reprise.NewChannel[string]("methods")
	ledger  = reprise.NewCounter("ledger")

	uncheckedBank = reprise.NewEndpoint[payout, struct{}]("bank")
)

// settleJob credits the ledger's key job once for each message. After "stage" it awaits another.
func settleJob(tx *reprise.Tx, job string) (result struct{}, err error) {
	switch methods.Key(tx.ID()).Receive(tx).Value {
	case "bank":
		_, err = bank.Fetch(tx, payout{job})
	case "wire":
		_, err = wire.Fetch(tx, payout{job})
	case "advance":
		_, err = bank.Fetch(tx, payout{job})
		methods.Key(tx.ID()).Receive(tx)
	case "retry":
		named := bank.WithRequestID(job)
		if _, err = named.WithTimeout(3*time.Second).Fetch(tx, payout{"throttled"}); errors.Is(err, reprise.ErrFetchFailed) {
			_, err = named.Fetch(tx, payout{job})
		}
	case "child":
		tx.Start(reprise.StartRequest{ID: job + "-child", Program: "wire", Input: job})
	case "stage":
		if err := ledger.Add(tx, job, 1); err != nil {
			return result, err
		}
		return result, tx.Continue("settle", job)
	}
	if err != nil {
		return result, err
	}
	return result, ledger.Add(tx, job, 1)
}

func wireJob(tx *reprise.Tx, job string) (int64, error) { return wire.Fetch(tx, payout{job}) }

// getRefusalBody ignores the body of a successful reply.
func getRefusalBody(tx *reprise.Tx, job string) ([]byte, error) {
	_, err := uncheckedBank.Fetch(tx, payout{job})
	if refusal, isRefused := errors.AsType[*reprise.StatusError](err); isRefused {
		return refusal.Body, nil
	}
	return nil, err
}

func main() {
	reprise.Serve(reprise.NewProgram("settle", settleJob), reprise.NewProgram("wire", wireJob), reprise.NewProgram("refusal", getRefusalBody))
}
