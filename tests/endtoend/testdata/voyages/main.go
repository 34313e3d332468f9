// Command voyages has a contract with two stages, and a program that writes one hot key. An executable with the suffix
// "patched" or "unguarded" has a hotfix before an existing wait.
package main

import (
	"bytes"
	"os"

	"github.com/gendry-freight/reprise"
)

var (
	approvals = reprise.NewChannel[struct{}]("approvals")
	counts    = reprise.NewCounter("counts")
	positions = reprise.NewUnlockedMap[string, string]("positions")

	isPatched, isUnguarded bool
)

// sail returns whether it has run the hotfix.
func sail(tx *reprise.Tx, _ struct{}) (hasFix bool, _ error) {
	approvals.Key(tx.ID(), "departure").Receive(tx)
	if isUnguarded || isPatched && tx.IsPatched("inspection") {
		hasFix = !tx.Now().IsZero()
	}
	_ = counts.Get(tx, "voyages")
	approvals.Key(tx.ID(), "arrival").Receive(tx)
	return hasFix, counts.Add(tx, "voyages", 1)
}

func book(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "refund"})
	return 0, tx.Continue("sail", nil)
}

func refund(tx *reprise.Tx, _ struct{}) (int, error) {
	abort, _ := tx.GetParentAbort()
	return abort.Stage, nil
}

// reportPosition writes the transaction's ID to each of keys.
func reportPosition(tx *reprise.Tx, keys []string) (int, error) {
	for _, key := range keys {
		positions.Set(tx, key, tx.ID())
	}
	return 0, nil
}

func main() {
	content, _ := os.ReadFile("/proc/self/exe")
	isPatched, isUnguarded = bytes.HasSuffix(content, []byte("patched")), bytes.HasSuffix(content, []byte("unguarded"))
	reprise.Serve(reprise.NewProgram("sail", sail), reprise.NewProgram("book", book), reprise.NewProgram("refund", refund),
		reprise.NewProgram("report", reportPosition))
}
