// Command versioned is a program whose version is chosen at link time.
package main

import (
	"bytes"
	"errors"
	"os"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

// version is "1", "2" or "protocol".
var version string

type approval struct{ Note string }

// Validate is stricter in version 1.
func (a approval) Validate() error {
	if version == "1" && a.Note != "" {
		return errors.New("version 1 accepts no note")
	}
	return nil
}

var approvals = reprise.NewChannel[approval]("approvals")

// order waits for an approval unless kind is "immediate". Version 2 reserves another amount for the kind "changed",
// and fixes the panic of the kind "faulty".
func order(tx *reprise.Tx, kind string) (string, error) {
	tx.HoldOnPanic()
	amount := int64(1)
	if kind == "changed" && version == "2" {
		amount = 2
	}
	if _, err := settlement.Accounts.Reserve(tx, "account", amount); err != nil {
		return "", err
	}
	if kind == "faulty" && version == "1" {
		panic("the bug of version 1")
	}
	if kind != "immediate" {
		approvals.Key(tx.ID()).Receive(tx)
	}
	return version, nil
}

type invoice struct{ Version string }

// Validate accepts only the input that the same version writes.
func (i invoice) Validate() error {
	if i.Version != version {
		return errors.New("the input has another version")
	}
	return nil
}

// startInvoice starts an invoice after an approval. Its input is invalid if suffix is not empty.
func startInvoice(tx *reprise.Tx, suffix string) (string, error) {
	approvals.Key(tx.ID()).Receive(tx)
	tx.Start(reprise.StartRequest{ID: "invoice-" + tx.ID(), Program: "invoice", Input: invoice{version + suffix}})
	return version, nil
}

func getVersion(*reprise.Tx, invoice) (string, error) { return version, nil }

func main() {
	if version == "protocol" {
		// The header of an empty frame of worker protocol version 99.
		_, _ = os.NewFile(4, "responses").Write([]byte{0, 0, 0, 0, 99, 1})
		return
	}
	// A suffix of the file gives the parent or its child an executable of its own, without another build.
	content, _ := os.ReadFile("/proc/self/exe")
	if bytes.HasSuffix(content, []byte("parent")) {
		reprise.Serve(reprise.NewProgram("parent", startInvoice))
		return
	}
	if bytes.HasSuffix(content, []byte("invoice")) {
		reprise.Serve(reprise.NewProgram("invoice", getVersion))
		return
	}
	reprise.Serve(append(settlement.Programs, reprise.NewProgram("order", order),
		reprise.NewProgram("parent", startInvoice), reprise.NewProgram("invoice", getVersion))...)
}
