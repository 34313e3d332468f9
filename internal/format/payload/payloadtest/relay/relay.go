// Package relay has programs that pass a value along every path of the SDK.
package relay

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest"
)

// The declarations of the programs. Each key is the ID of the transaction of the program "store".
var (
	Stored      = reprise.NewMap[string, payloadtest.Sample]("relay-stored")
	FromProgram = reprise.NewTopic[payloadtest.Sample]("relay-from-program")
	FromClient  = reprise.NewChannel[payloadtest.Sample]("relay-from-client")
	Echo        = reprise.NewEndpoint[payloadtest.Sample, payloadtest.Sample]("relay-echo")
)

// ReportSuffix follows the ID of a transaction of "store" in the ID of the transaction of "report" that it starts.
const ReportSuffix = "-report"

// Programs lists "store" and "report".
var Programs = []reprise.Program{reprise.NewProgram("store", storeValue), reprise.NewProgram("report", reportValues)}

// Report is the result of the program "report".
type Report struct {
	// Texts has the JSON of the value that the program has got on each path.
	Texts  map[string]string
	Result payloadtest.Sample
}

func storeValue(tx *reprise.Tx, input payloadtest.Sample) (any, error) {
	FromProgram.Key(tx.ID()).Publish(tx, input)
	tx.Start(reprise.StartRequest{ID: tx.ID() + ReportSuffix, Program: "report", Input: input})
	return nil, Stored.Set(tx, tx.ID(), input)
}

func reportValues(tx *reprise.Tx, input payloadtest.Sample) (Report, error) {
	key := tx.ID()[:len(tx.ID())-len(ReportSuffix)]
	stored, _, storedErr := Stored.Get(tx, key)
	reply, replyErr := Echo.Fetch(tx, input)
	return Report{Result: input, Texts: map[string]string{
		"start":       FormatSample(input),
		"map value":   FormatSample(stored),
		"fetch":       FormatSample(reply),
		"publication": FormatSample(FromProgram.Key(key).Receive(tx).Value),
		"message":     FormatSample(FromClient.Key(key).Receive(tx).Value),
	}}, errors.Join(storedErr, replyErr)
}

// FormatSample returns the result of json.Marshal.
func FormatSample(value payloadtest.Sample) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// CheckValues returns an error unless expected has arrived on every path.
func (r Report) CheckValues(expected payloadtest.Sample) error {
	if len(r.Texts) != 5 {
		return fmt.Errorf("the report has %d paths, expected 5", len(r.Texts))
	}
	r.Texts["result"] = FormatSample(r.Result)
	for path, text := range r.Texts {
		if text != FormatSample(expected) {
			return fmt.Errorf("the %s is\n%s, expected\n%s", path, text, FormatSample(expected))
		}
	}
	return nil
}
