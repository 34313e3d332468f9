// Command results serves programs whose outcomes have each kind of result, error and diagnostic.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/gendry-freight/reprise"
)

// namePrefix lets the linker build a release that declares other names.
var namePrefix string

var (
	points = reprise.NewCounter(namePrefix + "points")
	notes  = reprise.NewMap[string, string](namePrefix + "notes")
	_      = reprise.NewCounter(namePrefix + "unused")
	_      = reprise.NewChannel[failure]("failures")
)

type award struct {
	From, To string
	Amount   int64
}

func awardPoints(tx *reprise.Tx, input award) (int64, error) {
	if input.From == "" {
		return input.Amount, errors.Join(points.Add(tx, input.To, input.Amount), notes.Set(tx, input.To, "awarded"))
	}
	reservation, err := points.Reserve(tx, input.From, input.Amount)
	if err != nil {
		return 0, err
	}
	return input.Amount, reservation.Transfer(input.To, input.Amount)
}

// confidentialText stands for the data of another customer.
const confidentialText = "confidential balance"

type failure struct{ Kind string }

func (f failure) Validate() error {
	switch f.Kind {
	case "validation_panic":
		panic(confidentialText)
	case "validation_crash":
		crashWorker()
	}
	return nil
}

func crashWorker() {
	fmt.Fprintln(os.Stderr, "fatal error:", confidentialText)
	os.Exit(2)
}

func failTransaction(tx *reprise.Tx, input failure) (struct{}, error) {
	switch input.Kind {
	case "error":
		return struct{}{}, errors.New("the lane is closed")
	case "empty_error":
		return struct{}{}, errors.New("")
	case "mismatch":
		return struct{}{}, fmt.Errorf("%s %d", confidentialText, os.Getpid())
	case "crash":
		crashWorker()
	case "hold":
		tx.HoldOnPanic()
	case "parent":
		tx.StartOnAbort(reprise.FollowUp{Program: "fail", Input: failure{Kind: "follow_up"}})
	case "follow_up":
		tx.GetParentAbort()
		return struct{}{}, nil
	}
	panic(confidentialText)
}

func main() {
	reprise.Serve(reprise.NewProgram("award", awardPoints), reprise.NewProgram("fail", failTransaction))
}
