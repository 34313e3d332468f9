// Command chain has a program that starts its own successor. Each version rejects the input of the others.
package main

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise"
)

var version = "1"
var proofs = reprise.NewChannel[struct{}]("proofs")

type Input struct {
	Version   string `json:"version"`
	Index     int    `json:"index"`
	LastIndex int    `json:"last_index"`
	SleepMS   int    `json:"sleep_ms"`
}

func (input Input) Validate() error {
	if input.Version != version {
		return fmt.Errorf("version is %q, expected %q", input.Version, version)
	}
	return nil
}

func runInstallment(tx *reprise.Tx, input Input) (string, error) {
	if input.Index == 0 {
		proofs.Key(tx.ID()).Receive(tx)
	}
	if input.Index > 0 && input.SleepMS > 0 {
		tx.Sleep(time.Duration(input.SleepMS) * time.Millisecond)
	}
	if input.Index < input.LastIndex {
		input.Index++
		tx.Start(reprise.StartRequest{ID: fmt.Sprint("installment-", input.Index), Program: "installment", Input: input})
	}
	return version, nil
}

func main() { reprise.Serve(reprise.NewProgram("installment", runInstallment)) }
