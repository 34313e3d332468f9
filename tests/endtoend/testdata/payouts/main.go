// Command payouts serves a program that pays jobs through a bank, and books them in a ledger.
package main

import "github.com/gendry-freight/reprise"

type payout struct {
	Job string `json:"job"`
}

var (
	bank   = reprise.NewEndpoint[payout, int64]("bank")
	rates  = reprise.NewEndpoint[payout, int64]("rates")
	jobs   = reprise.NewChannel[[]string]("jobs")
	ledger = reprise.NewCounter("ledger")
)

// payJobs takes one message from queue. The ledger gets the number of the bank's receipt for each of its jobs.
func payJobs(tx *reprise.Tx, queue string) (struct{}, error) {
	for _, job := range jobs.Key(queue).Receive(tx).Value {
		if _, err := rates.Fetch(tx, payout{job}); err != nil {
			return struct{}{}, err
		}
		endpoint := bank
		if job == "second" || job == "shared" {
			endpoint = bank.WithMethod("PUT").WithPath("payouts", job).WithHeader("X-Job", job)
		}
		receipt, err := endpoint.Fetch(tx, payout{job})
		if err == nil {
			err = ledger.Add(tx, job, receipt)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

func main() { reprise.Serve(reprise.NewProgram("pay", payJobs)) }
