// Command program serves the freight programs, and programs that break the rules on purpose.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

type payment struct {
	From, To string
	Amount   int64
	// FaultyNode is a part of the data directory's path on the node where the program takes another path.
	// Spaces separate those of several nodes.
	FaultyNode string
	// Fault is "request" for a different reservation, and "effect" for a different transfer.
	Fault string
}

func (p payment) isOnFaultyNode() bool {
	path, _ := os.Executable()
	isInPath := func(part string) bool { return strings.Contains(path, part) }
	return slices.ContainsFunc(strings.Fields(p.FaultyNode), isInPath)
}

// requestPayout sends the amount to an endpoint, and another amount on a faulty node.
func requestPayout(tx *reprise.Tx, p payment) (int64, error) {
	amount := p.Amount
	if p.isOnFaultyNode() {
		amount++
	}
	_, err := settlement.FuelPrice.Fetch(tx, settlement.QuoteRequest{Contract: tx.ID(), Lane: fmt.Sprint(amount)})
	return p.Amount, err
}

func pay(tx *reprise.Tx, p payment) (int64, error) {
	reserved, transferred := p.Amount, p.Amount
	if p.isOnFaultyNode() {
		if p.Fault == "request" {
			reserved++
		}
		transferred--
	}
	reservation, err := settlement.Accounts.Reserve(tx, p.From, reserved)
	if err != nil {
		return 0, err
	}
	return p.Amount, reservation.Transfer(p.To, transferred)
}

var retained [][]byte

func recurse(depth int) int { return recurse(depth+1) + 1 }

// misbehave holds a reservation and then fails in the named way.
func misbehave(tx *reprise.Tx, p payment) (int, error) {
	if _, err := settlement.Accounts.Reserve(tx, p.From, p.Amount); err != nil {
		return 0, err
	}
	switch p.Fault {
	case "loop":
		for {
		}
	case "recurse":
		return recurse(0), nil
	case "allocate":
		for {
			retained = append(retained, make([]byte, 16<<20))
		}
	case "exit":
		os.Exit(3)
	}
	panic(fmt.Sprint("fault ", p.Fault))
}

func main() {
	reprise.Serve(append(settlement.Programs, reprise.NewProgram("pay", pay),
		reprise.NewProgram("request-payout", requestPayout), reprise.NewProgram("misbehave", misbehave))...)
}
