// Command documents serves programs with large inputs, messages and results.
package main

import (
	"strings"

	"github.com/gendry-freight/reprise"
)

var (
	readings = reprise.NewChannel[[]int]("readings")
	visits   = reprise.NewCounter("visits")
)

// await stays open unless document is empty or begins with zero.
func await(tx *reprise.Tx, document []int) (int, error) {
	if len(document) > 0 && document[0] != 0 {
		readings.Key(tx.ID()).Receive(tx)
	}
	return len(document), nil
}

// report commits a stage with a result of byteCount bytes, and stays open.
func report(tx *reprise.Tx, byteCount int) (string, error) {
	return strings.Repeat("x", byteCount), tx.Continue("await", []int{1})
}

// refuse aborts without a message, as an expired transaction seems to.
func refuse(*reprise.Tx, []int) (int, error) { return 0, reprise.Errorf("refused", "") }

func startChild(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.Start(reprise.StartRequest{ID: tx.ID() + "/child", Program: "await"})
	return 0, visits.Add(tx, tx.ID(), 1)
}

func main() {
	reprise.Serve(reprise.NewProgram("await", await), reprise.NewProgram("report", report), reprise.NewProgram("parent", startChild),
		reprise.NewProgram("refuse", refuse))
}
