// Command staged_payouts serves a program that pays through a bank, with optional stages, a child and a follow-up.
package main

import (
	"time"

	"github.com/gendry-freight/reprise"
)

type payout struct {
	Job string `json:"job"`
}

// order describes the actions of a stage, in this order. Zero values omit an action.
type order struct {
	// Refund is the order of the follow-up, which has RefundTimeout.
	Refund        *order        `json:"refund,omitempty"`
	RefundTimeout time.Duration `json:"refund_timeout,omitempty"`
	// Queue is the key of a message to wait for.
	Queue string `json:"queue,omitempty"`
	// Job is paid. The ledger gets the number of the bank's receipt.
	Job string `json:"job,omitempty"`
	// Credit is a key of the ledger that gets 1.
	Credit string `json:"credit,omitempty"`
	// Child starts with the ID of its parent and "-child". Next is the order of the next stage.
	Child *order `json:"child,omitempty"`
	Next  *order `json:"next,omitempty"`
}

var (
	bank   = reprise.NewEndpoint[payout, int64]("bank")
	jobs   = reprise.NewChannel[[]string]("jobs")
	ledger = reprise.NewCounter("ledger")
)

func runOrder(tx *reprise.Tx, input order) (struct{}, error) {
	if input.Refund != nil {
		tx.StartOnAbort(reprise.FollowUp{Program: "order", Input: *input.Refund, Timeout: input.RefundTimeout})
	}
	if input.Queue != "" {
		jobs.Key(input.Queue).Receive(tx)
	}
	if input.Job != "" {
		receipt, err := bank.Fetch(tx, payout{input.Job})
		if err == nil {
			err = ledger.Add(tx, input.Job, receipt)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	if input.Credit != "" {
		if err := ledger.Add(tx, input.Credit, 1); err != nil {
			return struct{}{}, err
		}
	}
	if input.Child != nil {
		tx.Start(reprise.StartRequest{ID: tx.ID() + "-child", Program: "order", Input: *input.Child})
	}
	if input.Next != nil {
		return struct{}{}, tx.ContinueWithFollowUp("order", *input.Next, nil)
	}
	return struct{}{}, nil
}

func main() { reprise.Serve(reprise.NewProgram("order", runOrder)) }
