// Command customers has a map whose value type is chosen by a suffix of the executable's file.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/gendry-freight/reprise"
)

type visit struct {
	// Update is decoded into the stored customer after an approval.
	Update json.RawMessage
	// Hours is the timeout of the approval. The release "blocking" doubles it.
	Hours time.Duration
}

var approvals = reprise.NewChannel[struct{ Rank int }]("approvals")

func serveVisits[Customer any](timeoutUnit time.Duration, programNames []string) {
	customers := reprise.NewMap[string, Customer]("customers")
	updateCustomer := func(tx *reprise.Tx, input visit) (Customer, error) {
		tx.Select(approvals.Key(tx.ID()), reprise.After(time.Hour+input.Hours*timeoutUnit))
		customer, _, err := customers.GetForUpdate(tx, "c")
		err = errors.Join(err, json.Unmarshal(input.Update, &customer))
		return customer, errors.Join(err, customers.Set(tx, "c", customer))
	}
	var programs []reprise.Program
	for _, name := range programNames {
		programs = append(programs, reprise.NewProgram(name, updateCustomer))
	}
	reprise.Serve(programs...)
}

func main() {
	content, _ := os.ReadFile("/proc/self/exe")
	programNames := []string{"visit"}
	content, hasCalls := bytes.CutSuffix(content, []byte("call"))
	if hasCalls {
		programNames = append(programNames, "call")
	}
	switch {
	case bytes.HasSuffix(content, []byte("blocking")):
		serveVisits[struct {
			Count     int
			IsBlocked bool
		}](2*time.Hour, programNames)
	case bytes.HasSuffix(content, []byte("keeping")):
		serveVisits[struct {
			Count int
			reprise.UnknownFields
		}](time.Hour, programNames)
	default:
		serveVisits[struct{ Count int }](time.Hour, programNames)
	}
}
